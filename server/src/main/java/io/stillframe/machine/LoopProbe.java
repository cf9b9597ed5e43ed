package io.stillframe.machine;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Tells whether the loops that serve requests keep up, by giving them an empty task now and then. That may have to wake
 * a loop, which is dear, so all of a process's {@link BackgroundThread}s share one.
 */
final class LoopProbe {
    /** How often it asks at most, and how long a loop may take. */
    static final long PERIOD_NANOS = 500_000;

    private final Executor servingLoops;
    private final AtomicBoolean unanswered = new AtomicBoolean();
    private volatile long askedAtNanos = System.nanoTime() - PERIOD_NANOS;

    LoopProbe(Executor servingLoops) {
        this.servingLoops = servingLoops;
    }

    boolean isOverdue() {
        return unanswered.get() && hasPeriodPassed();
    }

    void askIfDue() {
        if (hasPeriodPassed() && unanswered.compareAndSet(false, true)) {
            askedAtNanos = System.nanoTime();
            servingLoops.execute(() -> unanswered.set(false));
        }
    }

    private boolean hasPeriodPassed() {
        return System.nanoTime() - askedAtNanos >= PERIOD_NANOS;
    }
}
