package io.stillframe.machine;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * What NTP, chrony or systemd-timesyncd has told the kernel of the wall clock's error. The kernel assumes 16 s at a boot and
 * whenever the clock is set by hand. The flag {@code STA_UNSYNC} is no guide, since a service may leave it set to keep the
 * kernel from writing the hardware clock.
 */
final class TimeService {
    private static final long ERROR_MICROS_MAX = 5_000_000;

    // The layout of struct timex on 64-bit Linux. With its modes all zero, the call only reads.
    private static final int TIMEX_BYTES = 208;
    private static final int MAX_ERROR_OFFSET = 24;

    private static final @Nullable MethodHandle ADJTIMEX =
            System.getProperty("os.name").equals("Linux")
                    ? TimeSlice.function("adjtimex", FunctionDescriptor.of(JAVA_INT, ADDRESS))
                    : null;

    private TimeService() {}

    /** False too if a sandbox refuses the call. */
    static boolean isSynchronised() {
        if (ADJTIMEX == null) {
            return false;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment timex = arena.allocate(TIMEX_BYTES, Long.BYTES);
            return (int) ADJTIMEX.invokeExact(timex) >= 0 && timex.get(JAVA_LONG, MAX_ERROR_OFFSET) < ERROR_MICROS_MAX;
        } catch (Throwable failure) {
            throw new IllegalStateException("could not call adjtimex", failure);
        }
    }
}
