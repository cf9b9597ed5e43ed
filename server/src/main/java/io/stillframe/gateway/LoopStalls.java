package io.stillframe.gateway;

import java.time.Duration;
import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * How long a loop's input may have been waiting because the loop stood still, as it does while its node is frozen. A
 * command carries no time, and its client may have given up on it meanwhile.
 */
final class LoopStalls {
    static final Duration TICK = Duration.ofMillis(250);

    private static final long STALL_NANOS = Duration.ofSeconds(1).toNanos();

    /** Enough running time to read what waited, also in a client's own kernel behind a full socket. */
    private static final int CATCH_UP_TICKS = 8;

    private final LongSupplier clock;

    /** When the last ticks were, as a ring. */
    private final long[] ticksNanos = new long[CATCH_UP_TICKS + 1];

    private int oldest;

    /** The start of the earliest stall that the loop has not caught up with, or else the last tick. */
    private volatile long currentNanos;

    LoopStalls(LongSupplier clock) {
        this.clock = clock;
        currentNanos = clock.getAsLong();
        Arrays.fill(ticksNanos, currentNanos);
    }

    /** For the loop, every {@link #TICK}. */
    void tick() {
        ticksNanos[oldest] = clock.getAsLong();
        oldest = (oldest + 1) % ticksNanos.length;
        int ticks = 0;
        while (ticks < CATCH_UP_TICKS && tickAt(ticks + 1) - tickAt(ticks) < STALL_NANOS) {
            ticks++;
        }
        currentNanos = tickAt(ticks);
    }

    /** Any thread may ask. The loop may read its input before it ticks again. */
    long waitedNanos() {
        long current = currentNanos;
        long nanos = clock.getAsLong() - current;
        return nanos >= STALL_NANOS ? nanos : 0;
    }

    private long tickAt(int fromOldest) {
        return ticksNanos[(oldest + fromOldest) % ticksNanos.length];
    }
}
