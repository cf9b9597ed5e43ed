package io.stillframe.machine;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToLongFunction;

/**
 * Linux's raw clock, plus the time that the machine has spent suspended.
 *
 * <p>No single clock of Linux will do for a lease. {@code CLOCK_MONOTONIC}, which is {@link System#nanoTime}, stops
 * during a suspension. {@code CLOCK_BOOTTIME} goes on, but both are slewed with the wall clock, which chrony does by up
 * to 8%. {@code CLOCK_MONOTONIC_RAW} is never slewed, and stops. The first two differ by exactly the time suspended.
 * See journal/cluster-clock.md.
 */
final class SteadyClock {
    static final int CLOCK_MONOTONIC = 1;
    static final int CLOCK_MONOTONIC_RAW = 4;
    static final int CLOCK_BOOTTIME = 7;

    /** Where Linux does not name the boot, no other process gets this name. */
    static final String BOOT = readBoot();

    private static final boolean ON_LINUX = System.getProperty("os.name").equals("Linux");

    private final IntToLongFunction readClock;
    private final AtomicLong suspendedNanos = new AtomicLong(Long.MIN_VALUE);

    SteadyClock(IntToLongFunction readClock) {
        this.readClock = readClock;
    }

    /** Other systems are for development only, and get Java's clock. No native code is linked until it is read. */
    static SteadyClock ofThisMachine() {
        return new SteadyClock(ON_LINUX ? clock -> Libc.read(clock) : _ -> System.nanoTime());
    }

    long nanos() {
        // In this order, a delay between the readings only makes the difference too small, so the largest is right.
        long suspended = readClock.applyAsLong(CLOCK_BOOTTIME) - readClock.applyAsLong(CLOCK_MONOTONIC);
        if (suspended > suspendedNanos.get()) {
            suspendedNanos.accumulateAndGet(suspended, Math::max);
        }
        return suspendedNanos.get() + readClock.applyAsLong(CLOCK_MONOTONIC_RAW);
    }

    private static String readBoot() {
        Path offsets = Path.of("/proc/self/timens_offsets");
        try {
            String id = Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
            // A time namespace moves the clocks' origins.
            return (id + (Files.exists(offsets) ? Files.readString(offsets) : ""))
                    .strip()
                    .replaceAll("\\s+", " ");
        } catch (IOException _) {
            return UUID.randomUUID().toString();
        }
    }

    private static final class Libc {
        private static final MethodHandle CLOCK_GETTIME = Linker.nativeLinker()
                .downcallHandle(
                        Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
                        FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
                        Linker.Option.critical(false));

        private static final ThreadLocal<MemorySegment> TIMESPEC =
                ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(JAVA_LONG, 2));

        static long read(int clock) {
            MemorySegment timespec = TIMESPEC.get();
            int status;
            try {
                status = (int) CLOCK_GETTIME.invokeExact(clock, timespec);
            } catch (Throwable failure) {
                throw new IllegalStateException("could not call clock_gettime", failure);
            }
            if (status != 0) {
                throw new IllegalStateException("this kernel has no clock number " + clock);
            }
            return TimeUnit.SECONDS.toNanos(timespec.getAtIndex(JAVA_LONG, 0)) + timespec.getAtIndex(JAVA_LONG, 1);
        }
    }
}
