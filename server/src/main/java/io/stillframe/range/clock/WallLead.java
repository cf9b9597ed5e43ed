package io.stillframe.range.clock;

import java.time.Duration;

/** How far the wall clocks are ahead of cluster time, and whether that is to be believed. */
public final class WallLead {
    /** Cluster time is steered through any smaller difference. A larger one may be a mistake that will pass. */
    public static final Duration TOLERANCE = Duration.ofSeconds(1);

    /** A larger difference is believed once it has stayed the same for this long. */
    public static final Duration PROBATION = Duration.ofMinutes(10);

    /** Clocks that are each within the tolerance can differ by this much, so no smaller lead is taken for an outage. */
    public static final Duration LAG_MIN = TOLERANCE.multipliedBy(2);

    private long nanos;
    private long sinceNanos;
    private long notedNanos;

    void note(long leadNanos, long nowNanos) {
        if (!isLarge() || Math.abs(leadNanos - nanos) > TOLERANCE.toNanos()) {
            sinceNanos = nowNanos;
        }
        nanos = leadNanos;
        notedNanos = nowNanos;
    }

    /** Negative if they are behind. */
    long nanos() {
        return nanos;
    }

    boolean isBelieved() {
        return !isLarge() || notedNanos - sinceNanos > PROBATION.toNanos();
    }

    /** How far cluster time is now due to jump, or 0. It never jumps back. */
    long dueJumpNanos() {
        return isLarge() && isBelieved() ? Math.max(0, nanos) : 0;
    }

    private boolean isLarge() {
        return Math.abs(nanos) > TOLERANCE.toNanos();
    }
}
