package io.stillframe.machine;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How long a thread asks to run at a time. Linux lets a running thread finish its slice of some milliseconds, however
 * nice it is, unless the thread that wakes has a shorter one. Shares of the processor stay the same, so nothing starves.
 * Kernels before 6.12 ignore the request. A new thread inherits the slice of the one that starts it.
 */
public final class TimeSlice {
    private static final Logger LOG = LoggerFactory.getLogger(TimeSlice.class);
    private static final long SHORT_NANOS = 400_000;
    private static final long SYSTEM_DEFAULT = 0;

    /** The C library has no function for this call before glibc 2.41. */
    private static final Map<String, Long> SCHED_SETATTR = Map.of("Linux amd64", 314L, "Linux aarch64", 274L);

    // The layout of struct sched_attr.
    private static final int ATTR_BYTES = 48;
    private static final int FLAGS_OFFSET = 8;
    private static final int NICE_OFFSET = 16;
    private static final int RUNTIME_OFFSET = 24;
    private static final long SCHED_FLAG_KEEP_POLICY = 0x08;

    private TimeSlice() {}

    /** For threads that serve requests. */
    public static void shortenForThisThread() {
        request(SHORT_NANOS);
    }

    static void resetForThisThread() {
        request(SYSTEM_DEFAULT);
    }

    /** Only advice, so a refusal changes nothing. */
    private static void request(long nanos) {
        Long call = SCHED_SETATTR.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
        if (call == null) {
            return;
        }
        MethodHandle getPriority = function("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
        MethodHandle syscall = function(
                "syscall",
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTR_BYTES, Long.BYTES);
            attributes.set(JAVA_INT, 0, ATTR_BYTES);
            attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_KEEP_POLICY);
            attributes.set(JAVA_INT, NICE_OFFSET, (int) getPriority.invoke(0, 0));
            attributes.set(JAVA_LONG, RUNTIME_OFFSET, nanos);
            syscall.invoke((long) call, 0L, attributes, 0L);
        } catch (Throwable failure) {
            LOG.warn("Could not set the time slice of a thread", failure);
        }
    }

    static MethodHandle function(String name, FunctionDescriptor signature, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
    }
}
