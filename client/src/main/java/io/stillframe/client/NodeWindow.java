package io.stillframe.client;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Limits the reads, or the writes, that a client has in flight to one node: to about what the node answers in one
 * period, and after a refusal to what it has accepted. The rest wait here, oldest first, where they cost the node
 * nothing and can still be refused for certain.
 */
final class NodeWindow {
    private static final long PERIOD_NANOS = Duration.ofMillis(500).toNanos();

    /** A node with more writes waiting makes larger batches of them, which may be enough to catch up. */
    private static final long BATCHING_PERIOD_NANOS = Duration.ofSeconds(2).toNanos();

    /** A large request counts as one more for each this many bytes. */
    private static final int BYTES_PER_REQUEST = 16 << 10;

    /** Room beyond what the node has lately answered. Being equal for all clients, it evens out their shares. */
    private static final int SPARE = 256;

    /** A node has many clients, and once it has been behind for a while their spare room is its backlog. */
    private static final int SPARE_WHILE_BEHIND = 32;

    private static final int BEHIND_AFTER_PERIODS = 3;

    /** So a node that stays full refuses one request for every four that it serves. */
    private static final double GROWTH_PER_ANSWER = 0.25;

    private static final Duration PAUSE_AFTER_REFUSAL = Duration.ofMillis(20);

    /** A node that refuses is full already, so it gets less patience than one that is slow. */
    private static final long REFUSED_PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

    /** A node that serves nothing for this long is not slow but stalled, and its backlog may only await a failover. */
    private static final long STALL_NANOS = Duration.ofSeconds(2).toNanos();

    final int node;

    private final Dispatcher dispatcher;
    private final Loop loop;
    private final boolean forWrites;
    private final Patience patience;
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
    private long standingSinceNanos;

    NodeWindow(Dispatcher dispatcher, int node, boolean forWrites, Patience patience) {
        this.forWrites = forWrites;
        this.patience = patience;
        this.dispatcher = dispatcher;
        this.node = node;
        loop = dispatcher.loop;
        periodStartNanos = loop.nanoTime();
        answeredNanos = periodStartNanos;
        refusedNanos = periodStartNanos;
    }

    /** A write that may have been applied never queues, since it could not be refused there. */
    boolean admits(Operation<?> operation) {
        boolean first = queuedBySerial.isEmpty() || operation.serial < queuedBySerial.firstKey();
        return (first && hasRoom()) || operation.isUnsettled();
    }

    void enqueue(Operation<?> operation) {
        long nowNanos = loop.nanoTime();
        if (queuedBySerial.isEmpty()) {
            standingSinceNanos = nowNanos;
        }
        queuedBySerial.put(operation.serial, operation);
        operation.queuedIn = this;
        // Only new work pushes old work out, so a large batch is left to finish.
        boolean isNew = nowNanos - operation.startNanos < Patience.SHORT_NANOS;
        if (isNew && hasAnsweredWithin(STALL_NANOS) && nowNanos - standingSinceNanos >= patience.nanos()) {
            shedOlderThan(patience.nanos());
        }
    }

    void dequeue(Operation<?> operation) {
        queuedBySerial.remove(operation.serial);
        operation.queuedIn = null;
    }

    /** The oldest operation in the queue, if there is room for it. */
    @Nullable
    Operation<?> next() {
        return queuedBySerial.isEmpty() || !hasRoom() ? null : oldest();
    }

    void onSent(Operation<?> operation) {
        inFlight += weightOf(operation);
    }

    void onAttemptEnded(Operation<?> operation) {
        inFlight -= weightOf(operation);
    }

    void onServed(Operation<?> operation) {
        long nowNanos = loop.nanoTime();
        if (nowNanos - answeredNanos >= STALL_NANOS) {
            standingSinceNanos = nowNanos;
        }
        answeredNanos = nowNanos;
        long periodNanos = forWrites && !patience.isShort() ? BATCHING_PERIOD_NANOS : PERIOD_NANOS;
        if (nowNanos - periodStartNanos >= periodNanos) {
            periodStartNanos = nowNanos;
            periodsBehind = inFlight > answersInPeriod ? periodsBehind + 1 : 0;
            answersInLastPeriod = answersInPeriod;
            answersInPeriod = 0;
        }
        answersInPeriod += weightOf(operation);
        acceptedMax += GROWTH_PER_ANSWER * weightOf(operation);
    }

    /** Slows down after a refusal for overload. Returns whether the refused operation should be tried again. */
    boolean onOverloaded(Operation<?> refused) {
        refusedNanos = loop.nanoTime();
        acceptedMax = Math.max(1, inFlight);
        if (!paused) {
            paused = true;
            loop.schedule(PAUSE_AFTER_REFUSAL, this::resume);
        }
        long patienceNanos = Math.min(patience.nanos(), REFUSED_PATIENCE_NANOS);
        if (loop.nanoTime() - refused.startNanos < patienceNanos) {
            return true;
        }
        shedOlderThan(patienceNanos);
        return false;
    }

    /** Whether the node has served or refused anything in this time. */
    boolean hasMovedWithin(long nanos) {
        return hasAnsweredWithin(nanos) || loop.nanoTime() - refusedNanos < nanos;
    }

    private boolean hasAnsweredWithin(long nanos) {
        return loop.nanoTime() - answeredNanos < nanos;
    }

    private void resume() {
        paused = false;
        dispatcher.refill(this);
    }

    private boolean hasRoom() {
        int spare = periodsBehind < BEHIND_AFTER_PERIODS ? SPARE : SPARE_WHILE_BEHIND;
        return !paused && inFlight < acceptedMax && inFlight < Math.max(answersInPeriod, answersInLastPeriod) + spare;
    }

    private void shedOlderThan(long ageNanos) {
        long nowNanos = loop.nanoTime();
        while (!queuedBySerial.isEmpty() && nowNanos - oldest().startNanos >= ageNanos) {
            patience.onRanOut();
            oldest().fail(ErrorCode.OVERLOADED, "node " + node + " cannot keep up; retry after a pause");
        }
    }

    private static int weightOf(Operation<?> operation) {
        return 1 + operation.bytes / BYTES_PER_REQUEST;
    }

    private Operation<?> oldest() {
        return queuedBySerial.firstEntry().getValue();
    }
}
