package io.stillframe.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Calls on files that Java lacks. */
final class LibC {
    static final boolean LINUX = System.getProperty("os.name").equals("Linux");
    static final int O_RDONLY = 0;
    static final int O_WRONLY = 1;
    static final int O_DIRECT = System.getProperty("os.arch").equals("aarch64") ? 0x10000 : 0x4000;
    static final int EINTR = 4;

    private static final MethodHandle OPEN = function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle CLOSE = function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle STRERROR = function("strerror", FunctionDescriptor.of(ADDRESS, JAVA_INT));

    /** Gives 0 if it succeeds. */
    interface OnDescriptor {
        int call(int descriptor) throws Throwable;
    }

    private LibC() {}

    static MethodHandle function(String name, FunctionDescriptor signature, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
    }

    /** Whether the file could be opened, and the call succeeded. */
    static boolean withFile(Path file, int flags, OnDescriptor action) {
        int descriptor = open(file, flags);
        if (descriptor < 0) {
            return false;
        }
        try {
            int result = action.call(descriptor);
            close(descriptor);
            return result == 0;
        } catch (Throwable e) {
            throw unusable(e);
        }
    }

    /** Gives a descriptor, or a negative number. */
    static int open(Path file, int flags) {
        try (Arena arena = Arena.ofConfined()) {
            return (int) OPEN.invoke(arena.allocateFrom(file.toString()), flags);
        } catch (Throwable e) {
            throw unusable(e);
        }
    }

    static void close(int descriptor) {
        try {
            CLOSE.invoke(descriptor);
        } catch (Throwable e) {
            throw unusable(e);
        }
    }

    static String describe(int errno) {
        try {
            MemorySegment text = (MemorySegment) STRERROR.invokeExact(errno);
            return text.reinterpret(Integer.MAX_VALUE).getString(0);
        } catch (Throwable e) {
            throw unusable(e);
        }
    }

    static IllegalStateException unusable(Throwable cause) {
        return new IllegalStateException("cannot call the C library", cause);
    }
}
