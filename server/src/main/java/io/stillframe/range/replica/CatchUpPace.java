package io.stillframe.range.replica;

import io.stillframe.governor.ByteRate;
import io.stillframe.governor.Flow;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;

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

    private static final Duration BETWEEN_CALLS = Duration.ofMillis(10);
    private static final int CALLED_AT_ONCE = 16;

    private final Loop loop;

    /** They need no ticks meanwhile, which for thousands of ranges would cost more than the entries do. */
    private final SequencedSet<Replica> waiting = new LinkedHashSet<>();

    private final Set<Replica> called = new HashSet<>();
    private boolean calling;
    private final BitSet peersBehind = new BitSet();
    private volatile Flow flow = Flow.unlimited();
    private volatile boolean governed;
    private final LongAdder proposedBytes = new LongAdder();
    private double risingBytesPerSecond = BYTES_PER_SECOND_MIN;

    public CatchUpPace(Loop loop) {
        this.loop = loop;
    }

    /** Until this is called there is no limit. Any thread may call it. */
    public void follow(Flow governedFlow) {
        flow = governedFlow;
        governed = true;
    }

    public void endPeriod() {
        long needed = TIMES_NEW_ENTRIES
                * proposedBytes.sumThenReset()
                * Math.max(1, peersBehind.cardinality())
                / PERIOD.toSeconds();
        risingBytesPerSecond = peersBehind.isEmpty() ? BYTES_PER_SECOND_MIN : risingBytesPerSecond * RISE_PER_PERIOD;
        if (governed) {
            flow.setLimits(Math.max((long) risingBytesPerSecond, needed), ByteRate.UNLIMITED);
        }
        if (waiting.isEmpty()) {
            peersBehind.clear();
        }
    }

    void onProposed(long bytes) {
        proposedBytes.add(bytes);
    }

    /** If not, the replica is woken when it is its turn. Any range loop may ask. */
    synchronized boolean allows(Replica replica, int peer, boolean hasBegun) {
        peersBehind.set(peer);
        boolean first = hasBegun || waiting.isEmpty() || called.contains(replica);
        if (first && flow.delay().isZero()) {
            return true;
        }
        if (first) {
            waiting.addFirst(replica);
        } else {
            waiting.add(replica);
        }
        callSoon();
        return false;
    }

    private void callSoon() {
        if (!calling && !waiting.isEmpty()) {
            calling = true;
            loop.schedule(BETWEEN_CALLS, this::callNext);
        }
    }

    private void callNext() {
        calling = false;
        called.clear();
        while (!waiting.isEmpty()
                && called.size() < CALLED_AT_ONCE
                && flow.delay().isZero()) {
            Replica next = waiting.removeFirst();
            called.add(next);
            next.wake();
        }
        callSoon();
    }

    void charge(long bytes) {
        flow.charge(bytes);
    }
}
