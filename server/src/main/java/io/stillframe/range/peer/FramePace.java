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

    /** The least of these counts, so that a pause of either node is not taken for a slow path. */
    private final long[] roundTripNanos = new long[3];

    private int nextSample;
    private long gapNanos;
    private long sentNanos;

    void onRoundTrip(long nanos) {
        roundTripNanos[nextSample] = nanos;
        nextSample = (nextSample + 1) % roundTripNanos.length;
        long share = roundTripNanos() / FRAMES_PER_ROUND_TRIP;
        gapNanos = share < GAP_NANOS_MIN ? 0 : Math.min(share, GAP_NANOS_MAX);
    }

    long roundTripNanos() {
        return Arrays.stream(roundTripNanos).min().orElseThrow();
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
