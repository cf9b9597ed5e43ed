package io.stillframe.client;

import io.stillframe.protocol.Limits;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Limits one kind of request that a client has in flight to one node: to about what the node answers in one period,
 * and after a refusal to what it has accepted. The rest wait here, oldest first, where they cost the node nothing and
 * can still be refused for certain. Only a range that takes more than its share is passed: see {@link RangeShares}.
 *
 * <p>A burst is ridden out for a tenth of the timeout. If the node is still behind or refusing by then, and new work
 * keeps coming, the overload is a lasting one. Until it ends, operations are refused after a short wait, so there is
 * little left to work off afterwards. A refusal comes early or never: an operation that has outlived its time for one,
 * as in a failover or a large batch, is seen through. See journal/overload.md.
 */
final class NodeWindow {
    /** How long an operation may wait in a lasting overload. One that has waited less counts as new work. */
    static final long SHORT_WAIT_NANOS = Duration.ofMillis(250).toNanos();

    private static final long PERIOD_NANOS = Duration.ofMillis(500).toNanos();

    /** Room beyond what the node has lately answered. Being equal for all clients, it evens out their shares. */
    private static final int SPARE = 256;

    /** A node has many clients, and once it has been behind for a while their spare room is its backlog. */
    private static final int SPARE_WHILE_BEHIND = 32;

    private static final int BEHIND_AFTER_PERIODS = 3;

    /** The retry budget: a node that stays full refuses one request for every four that it serves. */
    private static final double GROWTH_PER_ANSWER = 0.25;

    private static final Duration PAUSE_AFTER_REFUSAL = Duration.ofMillis(20);
    private static final int PATIENCES_PER_TIMEOUT = 10;

    /**
     * A node that serves nothing for this long is not slow but stalled, and its backlog awaits its return or a failover.
     * It is above the gaps in a busy node's answers, but always below the patience, or a stall alone could use that up.
     */
    private static final long STALL_NANOS_MAX = Duration.ofMillis(1500).toNanos();

    /** An overload in which nothing has been refused for this long is over. */
    private static final long QUIET_NANOS = Duration.ofSeconds(2).toNanos();

    final int node;

    private final Dispatcher dispatcher;
    private final Loop loop;
    private final long patienceNanos;
    private final long stallNanos;
    private final RangeShares shares = new RangeShares();
    private final NavigableMap<Long, Operation<?>> queuedBySerial = new TreeMap<>();
    private int inFlight;
    private double acceptedMax = Double.POSITIVE_INFINITY;
    private boolean paused;
    private int answersInPeriod;
    private int answersInLastPeriod;
    private int periodsBehind;
    private long periodStartNanos;
    private long answeredNanos;
    private long refusedNanos;
    private long turnedAwayNanos;
    private long shedNanos;
    private long newWorkNanos;

    /** When an operation last got through without waiting, or the node came back from a stall or from idleness, or was catching up. */
    private long keptUpNanos;

    /** The fewest operations that the client has had unfinished since the node last came back from a stall. */
    private int leastSinceStall;

    NodeWindow(Dispatcher dispatcher, int node) {
        this.dispatcher = dispatcher;
        this.node = node;
        loop = dispatcher.loop;
        patienceNanos = patienceNanos(dispatcher.timeout);
        stallNanos = Math.min(STALL_NANOS_MAX, patienceNanos / 4 * 3);
        periodStartNanos = loop.nanoTime();
        answeredNanos = periodStartNanos;
        keptUpNanos = periodStartNanos;
        refusedNanos = periodStartNanos - QUIET_NANOS;
        turnedAwayNanos = refusedNanos;
        shedNanos = refusedNanos;
        newWorkNanos = refusedNanos;
    }

    /** How long a burst is ridden out. */
    static long patienceNanos(Duration timeout) {
        return timeout.toNanos() / PATIENCES_PER_TIMEOUT;
    }

    /** An operation that has waited longer is never refused. */
    static long lastRefusalNanos(long patienceNanos) {
        return patienceNanos + PERIOD_NANOS;
    }

    /** A write that may have been applied never queues, since it could not be refused there. */
    boolean admits(Operation<?> operation) {
        boolean first = queuedBySerial.isEmpty() || operation.serial < queuedBySerial.firstKey();
        return (first && hasRoomBeside(inFlight))
                || (shares.wouldBeFirst(operation) && hasRoomBeside(shares.inFlightWithinShares()))
                || operation.isUrgent();
    }

    void enqueue(Operation<?> operation) {
        queuedBySerial.put(operation.serial, operation);
        shares.onQueued(operation);
        operation.queuedIn = this;
        onWaiting(operation);
    }

    /** The operation waits for this node, in the queue or behind an earlier write of its key. */
    void onWaiting(Operation<?> operation) {
        if (operation.startNanos - newWorkNanos > 0) {
            newWorkNanos = operation.startNanos;
        }
    }

    void dequeue(Operation<?> operation) {
        queuedBySerial.remove(operation.serial);
        shares.onDequeued(operation);
        operation.queuedIn = null;
    }

    boolean waitsForItsOwnRange(Operation<?> operation) {
        return shares.isShareTaken(operation);
    }

    /** The oldest operation in the queue for which there is room. */
    @Nullable
    Operation<?> next() {
        if (!queuedBySerial.isEmpty() && hasRoomBeside(inFlight)) {
            return queuedBySerial.firstEntry().getValue();
        }
        Long entitled = shares.firstEntitled();
        return entitled != null && hasRoomBeside(shares.inFlightWithinShares()) ? queuedBySerial.get(entitled) : null;
    }

    void onSent(Operation<?> operation) {
        if (queuedBySerial.isEmpty()) {
            long sinceNanos = inFlight == 0 ? loop.nanoTime() : operation.readyNanos;
            keptUpNanos += Math.max(0, sinceNanos - keptUpNanos);
        }
        inFlight += weightOf(operation);
        shares.addInFlight(operation, weightOf(operation));
    }

    void onAttemptEnded(Operation<?> operation) {
        inFlight -= weightOf(operation);
        shares.addInFlight(operation, -weightOf(operation));
    }

    void onServed(Operation<?> operation) {
        long nowNanos = loop.nanoTime();
        // What a stall has left is no overload while it shrinks, unless it does so by refusals.
        boolean catchingUp = dispatcher.unfinished() < leastSinceStall && nowNanos - shedNanos >= QUIET_NANOS;
        if (catchingUp || nowNanos - answeredNanos >= stallNanos) {
            leastSinceStall = dispatcher.unfinished();
            keptUpNanos = nowNanos;
        }
        answeredNanos = nowNanos;
        if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
            periodStartNanos = nowNanos;
            periodsBehind = inFlight > answersInPeriod ? periodsBehind + 1 : 0;
            answersInLastPeriod = answersInPeriod;
            answersInPeriod = 0;
        }
        answersInPeriod += weightOf(operation);
        acceptedMax += GROWTH_PER_ANSWER * weightOf(operation);
    }

    /** Slows down after the node has refused something for overload. */
    void onOverloaded() {
        refusedNanos = loop.nanoTime();
        acceptedMax = Math.max(1, inFlight);
        if (!paused) {
            paused = true;
            loop.schedule(PAUSE_AFTER_REFUSAL, this::resume);
        }
    }

    /** New work was refused before it got here, so the overload is a lasting one though none is seen to come. */
    void onTurnedAway() {
        turnedAwayNanos = loop.nanoTime();
        shedNanos = turnedAwayNanos;
    }

    /** Whether an operation that the node has not taken is to be refused now. */
    boolean sheds(Operation<?> operation) {
        long nowNanos = loop.nanoTime();
        long limitNanos =
                nowNanos - shedNanos < QUIET_NANOS ? Math.min(patienceNanos, SHORT_WAIT_NANOS) : patienceNanos;
        long waitedNanos = nowNanos - operation.startNanos;
        if (waitedNanos < limitNanos
                || waitedNanos > lastRefusalNanos(patienceNanos)
                || operation.isUnsettled()
                || dispatcher.pause.isRecent(nowNanos)) {
            return false;
        }
        boolean waitedForNode = !operation.awaitsKeys() && nowNanos - operation.readyNanos >= limitNanos;
        if (operation.hasBusyKey && !waitedForNode) {
            return false;
        }
        boolean refusing = nowNanos - refusedNanos < PERIOD_NANOS || nowNanos - turnedAwayNanos < PERIOD_NANOS;
        // Only new work pushes old work out, so a large batch is left to finish.
        boolean behind = nowNanos - keptUpNanos >= limitNanos
                && waitedForNode
                && !operation.hasBusyKey
                && nowNanos - newWorkNanos < SHORT_WAIT_NANOS
                && nowNanos - answeredNanos < stallNanos;
        if (refusing || behind) {
            shedNanos = nowNanos;
        }
        return refusing || behind;
    }

    /** Whether the node has served or refused anything in this time. */
    boolean hasMovedWithin(long nanos) {
        long nowNanos = loop.nanoTime();
        return nowNanos - answeredNanos < nanos || nowNanos - refusedNanos < nanos;
    }

    private void resume() {
        paused = false;
        dispatcher.refill(this);
    }

    private boolean hasRoomBeside(int taken) {
        int spare = periodsBehind < BEHIND_AFTER_PERIODS ? SPARE : SPARE_WHILE_BEHIND;
        return !paused && taken < acceptedMax && taken < Math.max(answersInPeriod, answersInLastPeriod) + spare;
    }

    /** A large request counts as several small ones. */
    private static int weightOf(Operation<?> operation) {
        return 1 + operation.bytes / Limits.SMALL_REQUEST_BYTES_MAX;
    }
}
