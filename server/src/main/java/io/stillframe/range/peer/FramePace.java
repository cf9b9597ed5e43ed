package io.stillframe.range.peer;

import java.time.Duration;
import java.util.Arrays;

/**
 * Spaces the frames to one peer, so that only a few are on their way at once. On a slow path more would not arrive
 * sooner, and where packets are what makes it slow they would only queue. A quick path is not paced at all.
 */
final class FramePace {
    private static final int FRAMES_PER_ROUND_TRIP = 3;
    private static final long GAP_NANOS_MIN = Duration.ofMillis(1).toNanos();
    private static final long GAP_NANOS_MAX = Duration.ofMillis(6).toNanos();
    private static final long BUSY_NANOS = Duration.ofMillis(2).toNanos();
    private static final int SHORT_QUEUE_BYTES = 32 << 10;

    /** The least of these counts, so that a pause of either node is not taken for a slow path. */
    private final long[] roundTripNanos = new long[3];

    private int nextSample;
    private long gapNanos;
    private long sentNanos;
    private long busyUntilNanos = Long.MIN_VALUE;

    void onRoundTrip(long nanos) {
        roundTripNanos[nextSample] = nanos;
        nextSample = (nextSample + 1) % roundTripNanos.length;
        long share = roundTripNanos() / FRAMES_PER_ROUND_TRIP;
        gapNanos = share < GAP_NANOS_MIN ? 0 : Math.min(share, GAP_NANOS_MAX);
    }

    long roundTripNanos() {
        return Arrays.stream(roundTripNanos).min().orElseThrow();
    }

    void onSent(long steadyNanos) {
        busyUntilNanos = steadyNanos + BUSY_NANOS;
    }

    /**
     * Whether a small, urgent frame had better go the same way. Under load most turns send a peer a question, an answer and
     * entries, which can then share a packet. On a connection that is idle or behind, it would only wait longer. See
     * {@code journal/serving-path.md}.
     */
    boolean takesRider(long steadyNanos, long unconfirmedBytes) {
        return steadyNanos < busyUntilNanos && unconfirmedBytes <= SHORT_QUEUE_BYTES;
    }

    /** Whether a frame may go now. If so, the next must wait. */
    boolean tryTake(long nowNanos) {
        if (Math.abs(nowNanos - sentNanos) < gapNanos) {
            return false;
        }
        sentNanos = nowNanos;
        return true;
    }
}
