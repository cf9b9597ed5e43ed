package io.stillframe.environment;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Native memory that a disk can read from directly, in huge pages where Linux has some. A direct write from those takes
 * under half of the CPU, since the kernel pins one page and not 512. Java's own allocation touches every page too early for that.
 */
final class AlignedMemory {
    static final int PAGE_BYTES = 4096;

    private static final int HUGE_PAGE_BYTES = 2 << 20;
    private static final int MADV_HUGEPAGE = 14;
    private static final boolean LINUX = System.getProperty("os.name").equals("Linux");

    private static final MethodHandle ALLOCATE =
            function("aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle ADVISE =
            function("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
    private static final MethodHandle FREE = function("free", FunctionDescriptor.ofVoid(ADDRESS));

    private AlignedMemory() {}

    /** The size is a power of two, and at least a page. The collector frees it. Null if the system has no memory left. */
    static @Nullable ByteBuffer allocate(long bytes, Runnable onFreed) {
        boolean huge = LINUX && bytes >= HUGE_PAGE_BYTES;
        try {
            MemorySegment address = (MemorySegment) ALLOCATE.invoke(huge ? HUGE_PAGE_BYTES : PAGE_BYTES, bytes);
            if (address.equals(MemorySegment.NULL)) {
                return null;
            }
            if (huge) {
                ADVISE.invoke(address, bytes, MADV_HUGEPAGE);
            }
            return address.reinterpret(bytes, Arena.ofAuto(), garbage -> free(garbage, onFreed))
                    .asByteBuffer();
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the C library", e);
        }
    }

    private static MethodHandle function(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }

    private static void free(MemorySegment address, Runnable then) {
        try {
            FREE.invoke(address);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the C library", e);
        }
        then.run();
    }
}
