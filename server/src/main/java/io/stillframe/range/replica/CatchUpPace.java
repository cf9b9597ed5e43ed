package io.stillframe.range.replica;

import io.stillframe.governor.ByteRate;
import io.stillframe.governor.Flow;
import java.time.Duration;
import java.util.BitSet;

/**
 * How fast this node's leaders send old entries to members that their ranges can do without.
 *
 * <p>Unpaced, a node that comes back is sent all that it missed at once. That takes the CPU of the leaders, which are
 * still doing its share of the work, and floods it with more than it can apply or keep in memory. So this is background
 * work under the governor. Its least rate is twice that of new entries, so a member always gains. For the
 * backlog of a burst that is over, it also rises for as long as anyone is behind. See {@code journal/lease-moves.md}.
 */
public final class CatchUpPace {
    public static final Duration PERIOD = Duration.ofSeconds(1);

    private static final int TIMES_NEW_ENTRIES = 2;

    private static final long BYTES_PER_SECOND_MIN = 1 << 20;

    /** This sends a whole log of 1 GiB within 40 s. */
    private static final double RISE_PER_PERIOD = 1.15;

    private final BitSet peersBehind = new BitSet();
    private volatile Flow flow = Flow.unlimited();
    private volatile boolean governed;
    private long proposedBytes;
    private double risingBytesPerSecond = BYTES_PER_SECOND_MIN;

    /** Until this is called there is no limit. Any thread may call it. */
    public void follow(Flow governedFlow) {
        flow = governedFlow;
        governed = true;
    }

    public void endPeriod() {
        long needed = TIMES_NEW_ENTRIES * proposedBytes * Math.max(1, peersBehind.cardinality()) / PERIOD.toSeconds();
        risingBytesPerSecond = peersBehind.isEmpty() ? BYTES_PER_SECOND_MIN : risingBytesPerSecond * RISE_PER_PERIOD;
        if (governed) {
            flow.setLimits(Math.max((long) risingBytesPerSecond, needed), ByteRate.UNLIMITED);
        }
        proposedBytes = 0;
        peersBehind.clear();
    }

    void onProposed(long bytes) {
        proposedBytes += bytes;
    }

    boolean allows(int peer) {
        peersBehind.set(peer);
        return flow.delay().isZero();
    }

    void charge(long bytes) {
        flow.charge(bytes);
    }
}
