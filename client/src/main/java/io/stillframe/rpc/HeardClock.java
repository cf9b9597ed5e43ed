package io.stillframe.rpc;

import io.stillframe.protocol.Limits;
import io.stillframe.runtime.Loop;

/** A clock that runs on from the highest reading it has heard, a little slowly, so that it never gains on the cluster. */
final class HeardClock {
    private final Loop loop;
    private long reading;
    private long heardNanos;
    private long confirmedNanos;

    HeardClock(Loop loop) {
        this.loop = loop;
        heardNanos = loop.nanoTime();
        confirmedNanos = heardNanos;
    }

    void hear(long heard) {
        long nowNanos = loop.nanoTime();
        confirmedNanos = nowNanos;
        if (heard > at(nowNanos)) {
            reading = heard;
            heardNanos = nowNanos;
        }
    }

    /** Goes by this reading even if it is lower. */
    void startOver(long heard) {
        reading = heard;
        heardNanos = loop.nanoTime();
    }

    long now() {
        return at(loop.nanoTime());
    }

    /** A time that the cluster will have reached once this long has passed here. */
    long in(long nanos) {
        return at(loop.nanoTime() + nanos);
    }

    /** What it has lost on purpose since it last heard a reading. */
    long lagNanos() {
        return (loop.nanoTime() - confirmedNanos) / Limits.CLIENT_CLOCK_LOSES_ONE_IN;
    }

    boolean hasHeardWithin(long nanos) {
        return loop.nanoTime() - confirmedNanos < nanos;
    }

    private long at(long nanos) {
        long elapsed = nanos - heardNanos;
        return reading + elapsed - elapsed / Limits.CLIENT_CLOCK_LOSES_ONE_IN;
    }
}
