package io.stillframe.rpc;

import io.stillframe.runtime.Loop;

/** A clock that runs on from the highest reading it has heard. */
final class HeardClock {
    private final Loop loop;
    private long offsetNanos;

    HeardClock(Loop loop) {
        this.loop = loop;
        offsetNanos = -loop.nanoTime();
    }

    void hear(long reading) {
        offsetNanos = Math.max(offsetNanos, reading - loop.nanoTime());
    }

    long now() {
        return offsetNanos + loop.nanoTime();
    }
}
