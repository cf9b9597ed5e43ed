package io.stillframe.client;

import io.stillframe.flow.MemoryBudget;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.KeyLines;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.RpcConnection;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes each operation to its range's leader, or to whatever it must wait for, until it ends or its time is up. */
final class Dispatcher {
    static final String CLOSED = "the client is closed";

    static final String MOVED = "the cluster has moved during the request";
    static final Duration DRAIN_TIME_MAX = Duration.ofNanos(Limits.RETRY_WINDOW_NANOS);

    private static final String TOO_MUCH = "the client has too much outstanding; wait for some answers";
    private static final Duration SWEEP_PERIOD = Duration.ofMillis(100);
    private static final long SPLIT_CHECK_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

    final Loop loop;
    final RpcCaller caller;
    final Nodes nodes;
    final RouteCache routes = new RouteCache();
    final Locator locator;
    final SearchPace searchPace;
    final Successors successors = new Successors(this);
    final Pause pause;
    final Session session;
    final TransactionBacklog transactionBacklog;
    final KeyLines lines = new KeyLines();

    /** What waits in those lines leaves room for other keys' requests. */
    final MemoryBudget inLines;

    final Duration timeout;
    final MemoryBudget gathered;
    final Rereads rereads;
    final EarlyDeletes earlyDeletes;

    volatile @Nullable Delays delays;

    final AtomicLong highestSeen;
    private final ClusterPin pin;
    private final Standbys standbys;
    private final MemoryBudget budget;
    private final BusyKeys busyKeys = new BusyKeys();
    private final Map<Long, Operation<?>> oldestFirst = new LinkedHashMap<>();
    private final Queue<Operation<?>> woken = new ArrayDeque<>();
    private final Map<Integer, Windows> windowsByNode = new HashMap<>();
    private final Queue<NodeWindow> toRefill = new ArrayDeque<>();
    private long lastSerial;
    private long splitCheckDueNanos;
    private boolean dispatching;
    private boolean sweeping;

    /** It takes no new operations. */
    private volatile boolean closed;

    /** It sends nothing either. */
    private volatile boolean stopped;

    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    /** Reads never wait behind writes, which wait for disks, and small requests never wait behind large ones. Nothing else waits behind {@link BusyKeys}. */
    private record Windows(NodeWindow reads, NodeWindow writes, NodeWindow large, NodeWindow contended) {}

    Dispatcher(
            Loop loop,
            RpcCaller caller,
            ClusterPin pin,
            long sessionId,
            ClientOptions options,
            AtomicLong highestSeen,
            MemoryBudget gathered,
            EarlyDeletes earlyDeletes,
            Pause.Owner owner) {
        pause = new Pause(this, owner);
        this.earlyDeletes = earlyDeletes;
        this.gathered = gathered;
        this.highestSeen = highestSeen;
        this.loop = loop;
        this.caller = caller;
        this.pin = pin;
        splitCheckDueNanos = loop.nanoTime();
        nodes = new Nodes(loop, caller, options.addresses(), sessionId);
        standbys = new Standbys(loop, nodes);
        locator = new Locator(loop, nodes, routes);
        searchPace = new SearchPace(loop, nodes);
        session = new Session(sessionId);
        timeout = options.timeout();
        transactionBacklog = new TransactionBacklog(loop, timeout);
        rereads = new Rereads(loop, NodeWindow.patienceNanos(timeout));
        budget = new MemoryBudget("outstanding", options.outstandingBytesMax());
        inLines = new MemoryBudget("waiting for keys", Math.ceilDiv(options.outstandingBytesMax(), 2));
    }

    /** Any thread may call this. */
    <T> CompletableFuture<T> submit(Operation<T> operation) {
        if (!budget.tryTake(operation.bytes)) {
            return Futures.failed(ErrorCode.OVERLOADED, TOO_MUCH);
        }
        if (loop.inLoop()) {
            start(operation);
        } else {
            handOver(() -> start(operation), operation.result);
        }
        return operation.result;
    }

    /** Takes over an operation that began in another cluster. The room that it had there is its own here too. */
    void adopt(Operation<?> operation, long startNanos) {
        if (budget.tryTake(operation.bytes)) {
            start(operation);
            operation.startNanos = startNanos;
        } else {
            operation.failUnstarted(ErrorCode.OVERLOADED, TOO_MUCH);
        }
    }

    /** Whether unfinished operations take over half of the room that there is for them. */
    boolean isCrowded() {
        return 2 * budget.heldBytes() > budget.limitBytes();
    }

    /** Oldest first. */
    List<Operation<?>> outstanding() {
        return List.copyOf(oldestFirst.values());
    }

    /** What the task wakes is dispatched only afterwards, and so in order. */
    void atOnce(Runnable task) {
        boolean wasDispatching = dispatching;
        dispatching = true;
        task.run();
        if (!wasDispatching) {
            dispatchWoken();
        }
    }

    /** Runs a task on the loop. A closed client's loop may be gone, and then nothing else would fail the result. */
    void handOver(Runnable task, CompletableFuture<?> result) {
        AtomicBoolean taken = new AtomicBoolean();
        loop.execute(() -> {
            if (!taken.getAndSet(true)) {
                task.run();
            }
        });
        if (closed && !taken.getAndSet(true)) {
            result.completeExceptionally(new StillframeException(ErrorCode.UNAVAILABLE, CLOSED));
        }
    }

    /** Fails all that is outstanding. Any thread may call this. */
    void close(String reason) {
        closed = true;
        stopped = true;
        loop.execute(() -> {
            List.copyOf(oldestFirst.values()).forEach(operation -> giveUp(operation, reason));
            ended.completeAsync(() -> null, Runnable::run);
        });
    }

    /**
     * Closes, but sees through the writes that a leader may have: each is answered or expires within the retry window.
     * Any thread may call this. The future completes once nothing is outstanding.
     */
    CompletableFuture<Void> drain() {
        closed = true;
        loop.execute(() -> {
            List.copyOf(oldestFirst.values()).stream()
                    .filter(operation -> !operation.mayStillLand())
                    .forEach(operation -> giveUp(operation, CLOSED));
            Loop.Timer timer = loop.schedule(DRAIN_TIME_MAX, () -> close(CLOSED));
            ended.thenRun(timer::cancel);
            closeIfDrained();
        });
        return ended;
    }

    int unfinished() {
        return oldestFirst.size();
    }

    boolean isClosed() {
        return closed;
    }

    /** The highest timestamp in any result so far. Every later write is stamped above it. */
    long highestSeen() {
        return highestSeen.get();
    }

    void observe(long timestamp) {
        if (timestamp > highestSeen.get()) {
            highestSeen.accumulateAndGet(timestamp, Math::max);
        }
    }

    void observe(Response response) {
        switch (response) {
            case Response.Values values -> observe(values.versions());
            case Response.Written written -> observe(written.timestamp());
            case Response.Rows rows -> observe(rows.versions());
            case Response.Done done -> observe(done.timestamp());
            case Response.LimitedVote limited -> observe(limited.vote().timestamp());
            case Response.Redirect unused -> {}
            case Response.Failure unused -> {}
        }
    }

    /** One operation may wake the next, thousands deep on a hot key, so they take turns and do not recurse. */
    void wake(Operation<?> operation) {
        woken.add(operation);
        if (!dispatching) {
            dispatchWoken();
        }
    }

    /** Sends on the operations that wait for a node which no longer leads their ranges. */
    void reroute(int former) {
        oldestFirst.values().stream()
                .filter(operation -> operation.isInFlightTo(former)
                        || (operation.queuedIn != null && operation.queuedIn.node == former))
                .filter(operation -> operation.route != null && operation.route.leader != former)
                .toList()
                .forEach(this::wake);
    }

    /** Sends as much of the window's queue as there is room for. */
    void refill(NodeWindow window) {
        if (!stopped && window.next() != null) {
            toRefill.add(window);
            if (!dispatching) {
                dispatchWoken();
            }
        }
    }

    void shedLarge() {
        windowsByNode.values().forEach(windows -> windows.large().onTurnedAway());
    }

    void remove(Operation<?> operation) {
        oldestFirst.remove(operation.serial);
        busyKeys.remove(operation.contendingSteps());
        budget.release(operation.bytes);
        closeIfDrained();
    }

    private void closeIfDrained() {
        if (closed && !stopped && oldestFirst.isEmpty()) {
            close(CLOSED);
        }
    }

    private void observe(List<Version> versions) {
        for (Version version : versions) {
            observe(version.timestamp());
            earlyDeletes.onRead(version);
        }
    }

    private void start(Operation<?> operation) {
        if (closed) {
            operation.failUnstarted(ErrorCode.UNAVAILABLE, CLOSED);
            return;
        }
        operation.serial = ++lastSerial;
        operation.startNanos = loop.nanoTime();
        operation.readyNanos = operation.startNanos;
        operation.trustedNanos = operation.startNanos;
        oldestFirst.put(operation.serial, operation);
        operation.hasBusyKey = busyKeys.add(operation.contendingSteps());
        operation.onStarted();
        scheduleSweep();
        wake(operation);
    }

    /** Call it once: when the operation is first sent, or has ended unsent. */
    void reportDelay(Operation<?> operation, Supplier<List<Key>> keys) {
        Delays listener = delays;
        if (listener != null && operation.serial > 0) {
            long nanos = loop.nanoTime() - operation.startNanos;
            long forKeysNanos = operation.hasBusyKey || operation.awaitsKeys()
                    ? nanos
                    : Math.clamp(operation.readyNanos - operation.startNanos, 0, nanos);
            listener.onWaited(operation.mayWrite(), nanos, forKeysNanos, keys);
        }
    }

    private void dispatchWoken() {
        dispatching = true;
        try {
            for (Operation<?> next = nextAwake(); next != null; next = nextAwake()) {
                dispatch(next);
                if (!next.isInFlight() && next.queuedIn == null) {
                    next.endTurn();
                }
            }
        } finally {
            dispatching = false;
        }
    }

    private @Nullable Operation<?> nextAwake() {
        Operation<?> next = woken.poll();
        while (next == null && !toRefill.isEmpty()) {
            next = toRefill.element().next();
            if (next == null) {
                toRefill.remove();
            }
        }
        return next;
    }

    private void dispatch(Operation<?> operation) {
        operation.leaveQueue();
        if (stopped || operation.isFinished()) {
            return;
        }
        if (operation.isUnwanted()) {
            operation.giveUp(closed ? CLOSED : "its caller has stopped waiting");
            return;
        }
        CachedRange range = routes.find(operation.key);
        if (operation.isInFlight()) {
            if (range == null || range.leader == RangeDescriptor.NO_NODE || operation.isInFlightTo(range.leader)) {
                operation.trustedNanos = loop.nanoTime();
                return;
            }
            if (operation.awaitLastWord()) {
                return;
            }
            operation.abandonAttempt();
        }
        if (pause.keeps(operation)) {
            return;
        }
        if (operation.isHeldBack()) {
            if (range != null && range.leader != RangeDescriptor.NO_NODE) {
                windowFor(operation, range.leader).onWaiting(operation);
            }
            return;
        }
        if (range == null) {
            locator.await(operation);
        } else if (operation.fitsIn(range)) {
            sendToLeader(operation, range);
        } else {
            operation.succeed(new Response.Redirect(range.toRoute()));
        }
    }

    private void sendToLeader(Operation<?> operation, CachedRange range) {
        standbys.onUsed(range);
        RpcConnection connection = range.leader == RangeDescriptor.NO_NODE ? null : nodes.connection(range.leader);
        if (connection == null) {
            LeaderSearch.join(this, range, operation);
            return;
        }
        switch (connection.state()) {
            case READY -> sendOrQueue(operation, range, connection);
            case CONNECTING -> connection.onNextChange(operation::wake);
            case SILENT, CLOSED -> {
                operation.problem = connection.problem();
                LeaderSearch.join(this, range, operation);
            }
        }
    }

    private void sendOrQueue(Operation<?> operation, CachedRange range, RpcConnection connection) {
        if (!operation.takeTurn(range)) {
            return;
        }
        NodeWindow window = windowFor(operation, range.leader);
        operation.route = range;
        if (window.admits(operation)) {
            operation.send(window, connection);
        } else {
            operation.problem = "its node had not answered earlier requests";
            window.enqueue(operation);
        }
    }

    private NodeWindow windowFor(Operation<?> operation, int node) {
        Windows windows = windowsByNode.computeIfAbsent(node, this::openWindows);
        if (operation.isLarge()) {
            return windows.large();
        }
        if (operation.hasBusyKey) {
            return windows.contended();
        }
        return operation.mayWrite() ? windows.writes() : windows.reads();
    }

    private Windows openWindows(int node) {
        return new Windows(
                new NodeWindow(this, node),
                new NodeWindow(this, node),
                new NodeWindow(this, node),
                new NodeWindow(this, node));
    }

    private void scheduleSweep() {
        if (!sweeping && !oldestFirst.isEmpty()) {
            sweeping = true;
            loop.schedule(SWEEP_PERIOD, this::sweep);
        }
    }

    /** One timer stands in for every deadline. All timeouts are equal, so it looks only at the oldest operations. */
    private void sweep() {
        long nowNanos = loop.nanoTime();
        long oldNanos = Math.min(NodeWindow.SHORT_WAIT_NANOS, timeout.toNanos());
        List<Operation<?>> old = oldestFirst.values().stream()
                .takeWhile(operation -> nowNanos - operation.startNanos >= oldNanos)
                .toList();
        String why = "no answer in " + timeout.toMillis() + " ms" + pin.remark();
        // Held back meanwhile, or each expiry would release the next write of its key just before that expires too.
        dispatching = true;
        for (Operation<?> operation : old) {
            if (nowNanos - operation.startNanos >= timeout.toNanos()) {
                giveUp(operation, why);
            } else if (!shed(operation, nowNanos) && operation.isOverdue(nowNanos)) {
                operation.trustedNanos = nowNanos;
                if (nowNanos - operation.readyNanos >= KeyLines.TURN_NANOS_MAX) {
                    operation.markStuck();
                }
                checkLeader(operation);
            } else if (operation.queuedIn != null) {
                checkForSplit(operation, operation.queuedIn, nowNanos);
            } else if (operation.isInFlight() && isSplitCheckDue(nowNanos) && operation.mayCrossAnUnknownSplit()) {
                refreshRoute(operation, nowNanos);
            }
        }
        dispatchWoken();
        sweeping = false;
        scheduleSweep();
    }

    /** Refuses the operation if it has waited too long in an overload. Returns whether it has ended. */
    private boolean shed(Operation<?> operation, long nowNanos) {
        boolean tooLate =
                nowNanos - operation.startNanos > NodeWindow.lastRefusalNanos(NodeWindow.patienceNanos(timeout));
        CachedRange range =
                tooLate || operation.isFinished() || operation.isInFlight() ? null : routes.find(operation.key);
        if (range != null
                && range.leader != RangeDescriptor.NO_NODE
                && windowFor(operation, range.leader).sheds(operation)) {
            operation.fail(ErrorCode.OVERLOADED, "node " + range.leader + " cannot keep up; retry after a pause");
        } else if (operation.awaitsItsTurn() && transactionBacklog.sheds(nowNanos - operation.startNanos)) {
            operation.fail(
                    ErrorCode.OVERLOADED,
                    "transactions on its keys are being made faster than they end; retry after a pause");
        }
        return operation.isFinished();
    }

    /** No node redirects after a split whose halves it both leads, and the one half would wait behind the other. */
    private void checkForSplit(Operation<?> operation, NodeWindow window, long nowNanos) {
        if (operation.route == null || operation.route.replaced) {
            wake(operation);
        } else if (isSplitCheckDue(nowNanos) && window.waitsForItsOwnRange(operation)) {
            refreshRoute(operation, nowNanos);
        }
    }

    private boolean isSplitCheckDue(long nowNanos) {
        return nowNanos - splitCheckDueNanos >= 0;
    }

    private void refreshRoute(Operation<?> operation, long nowNanos) {
        splitCheckDueNanos = nowNanos + SPLIT_CHECK_PAUSE_NANOS;
        locator.refresh(operation.key);
    }

    private void checkLeader(Operation<?> operation) {
        CachedRange range = routes.find(operation.key);
        if (range != null) {
            LeaderSearch.join(this, range, operation);
        }
    }

    private static void giveUp(Operation<?> operation, String why) {
        if (!operation.isFinished()) {
            operation.giveUp(why);
        }
    }
}
