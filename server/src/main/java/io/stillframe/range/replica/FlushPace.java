package io.stillframe.range.replica;

import io.stillframe.runtime.Loop;

/** When leaders may next send. All range loops keep one pace, so that they share frames and fsyncs. */
public final class FlushPace {
    /**
     * Leaders send no more often than this. Each frame costs every replica a wake-up, an fsync and a reply, so pacing
     * the source saves them all. Answers are never held back, and nor is a write that follows a quiet moment.
     */
    private static final long FLUSH_GAP_NANOS = 500_000;

    private final Loop clock;
    private volatile long flushedNanos;

    public FlushPace(Loop clock) {
        this.clock = clock;
        this.flushedNanos = clock.nanoTime();
    }

    /** Not positive if they may send now. */
    long waitNanos() {
        return io.stillframe.runtime.Trial.gap * 1000L - (clock.nanoTime() - flushedNanos);
    }

    void onFlushed() {
        flushedNanos = clock.nanoTime();
    }
}
