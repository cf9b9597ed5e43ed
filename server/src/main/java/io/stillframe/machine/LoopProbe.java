package io.stillframe.machine;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Tells whether the loops that serve requests keep up, by giving them an empty task now and then. That may have to wake
 * a loop, which is dear, so all of a process's {@link BackgroundThread}s share one.
 */
final class LoopProbe {
    /** How often it asks at most, and how long a loop may take. */
    static final long PERIOD_NANOS = 500_000;

    /** While fewer answers than one in so many are late, the work is not what sets the requests' p99. */
    static final int PROMPT_ANSWERS_FOR_CALM = 200;

    /** How often it then asks, until an answer is late. See journal/cheaper-exports.md. */
    static final long CALM_PERIOD_NANOS = 8 * PERIOD_NANOS;

    private final Executor servingLoops;
    private final LongSupplier nanoTime;
    private final AtomicBoolean unanswered = new AtomicBoolean();
    private final AtomicLong promptAnswers = new AtomicLong();
    private volatile long askedAtNanos;

    LoopProbe(Executor servingLoops) {
        this(servingLoops, System::nanoTime);
    }

    LoopProbe(Executor servingLoops, LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        this.askedAtNanos = nanoTime.getAsLong() - PERIOD_NANOS;
        this.servingLoops = servingLoops;
    }

    boolean isOverdue() {
        return unanswered.get() && hasPeriodPassed();
    }

    void askIfDue() {
        long periodNanos = promptAnswers.get() < PROMPT_ANSWERS_FOR_CALM ? PERIOD_NANOS : CALM_PERIOD_NANOS;
        if (nanoTime.getAsLong() - askedAtNanos >= periodNanos && unanswered.compareAndSet(false, true)) {
            askedAtNanos = nanoTime.getAsLong();
            servingLoops.execute(this::answer);
        }
    }

    private void answer() {
        promptAnswers.set(hasPeriodPassed() ? 0 : promptAnswers.get() + 1);
        unanswered.set(false);
    }

    private boolean hasPeriodPassed() {
        return nanoTime.getAsLong() - askedAtNanos >= PERIOD_NANOS;
    }
}
