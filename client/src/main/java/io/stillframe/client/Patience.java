package io.stillframe.client;

import io.stillframe.runtime.Loop;
import java.time.Duration;

/**
 * How long an operation may wait for one node to take it. A burst is ridden out for a quarter of the timeout. Once that
 * has run out the overload is a lasting one, and until it ends operations are refused quickly. So there is little left
 * to work off afterwards.
 */
final class Patience {
    static final long SHORT_NANOS = Duration.ofMillis(250).toNanos();

    private static final int PATIENCES_PER_TIMEOUT = 4;
    private static final long STAYS_SHORT_NANOS = Duration.ofSeconds(2).toNanos();

    private final Loop loop;
    private final long fullNanos;
    private long ranOutNanos;

    Patience(Loop loop, Duration timeout) {
        this.loop = loop;
        fullNanos = timeout.toNanos() / PATIENCES_PER_TIMEOUT;
        ranOutNanos = loop.nanoTime() - STAYS_SHORT_NANOS;
    }

    long nanos() {
        return isShort() ? Math.min(fullNanos, SHORT_NANOS) : fullNanos;
    }

    boolean isShort() {
        return loop.nanoTime() - ranOutNanos < STAYS_SHORT_NANOS;
    }

    void onRanOut() {
        ranOutNanos = loop.nanoTime();
    }
}
