package io.stillframe.repair;

import io.stillframe.runtime.Loop;
import java.time.Duration;

/**
 * Has a repair wait for the ranges that keep a majority but have no leaseholder, since only that can name the transactions
 * which the repair will roll back there, and knows how their restores ended. The wait must end: a range that is frozen to
 * merge into a dead one serves only after the repair.
 */
final class ElectionWait {

    static final String AWAITED = "the ranges that keep a majority to elect their leaders";

    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final Loop loop;
    private boolean waiting;
    private long sinceNanos;
    private long askedNanos;

    ElectionWait(Loop loop) {
        this.loop = loop;
    }

    boolean awaitsAny(Diagnosis diagnosis) {
        long nowNanos = loop.nanoTime();
        if (!waiting || nowNanos - askedNanos > PATIENCE.toNanos()) {
            sinceNanos = nowNanos;
        }
        askedNanos = nowNanos;
        waiting = !diagnosis.unexamined().isEmpty();
        return waiting && nowNanos - sinceNanos < PATIENCE.toNanos();
    }

    /** A further plan waits anew. */
    void onPlanned() {
        waiting = false;
    }
}
