package io.stillframe.client;

import static java.util.Objects.requireNonNull;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FailureKind;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StillframeException;
import io.stillframe.rpc.RpcConnection;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One request to one range, through all its attempts. At most one attempt is awaited at a time. Waking an operation is
 * always harmless: it looks at what is known now, and either goes ahead or waits again.
 */
abstract class Operation<T> implements RpcConnection.Listener {
    /** An answer this late may mean that the range has a new leader, even if the old one still answers pings. */
    static final long OVERDUE_NANOS = Duration.ofMillis(400).toNanos();

    static final LongSupplier PRESENT = () -> 0;

    /** A node that answers other requests is more likely to be merely slow. */
    private static final long OVERDUE_ON_BUSY_NODE_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long PAUSE_MILLIS_MAX = 100;
    private static final Duration LAST_WORD = Duration.ofMillis(10);

    /** Roughly what an operation costs in memory beyond its keys and values. */
    private static final int OVERHEAD_BYTES = 512;

    /** What becomes of it if its cluster is paused for a switchover. */
    enum OnPause {
        /** It waits, and goes on in the successor. */
        FOLLOW,
        /** It waits. If the cluster moves it fails, since the read that it is a part of must begin again. */
        WAIT,
        /** It is sent all the same, and fails if it is refused. A transaction's step must not hold up the pause. */
        FAIL
    }

    final Dispatcher dispatcher;
    final Key key;
    final int bytes;
    final CompletableFuture<T> result = new CompletableFuture<>();
    long serial;
    long startNanos;

    /** When it began, or last ended a wait for other writes of its keys. Only a wait since then tells of its node. */
    long readyNanos;

    /** See {@link BusyKeys}. */
    boolean hasBusyKey;

    /** The route by which it was last queued or sent. */
    @Nullable
    CachedRange route;

    /** When the operation began, or the node that has its attempt was last found to be the leader. */
    long trustedNanos;

    /** The latest reason for the delay, for the error message if the deadline passes. */
    String problem = "the range has no leader that answers; check `stillframe status`";

    /** For how long its caller may have been gone. */
    LongSupplier goneNanos = PRESENT;

    @Nullable
    LeaderSearch search;

    @Nullable
    NodeWindow queuedIn;

    /** Whether it waits for the answer to a question of its own. */
    boolean asking;

    final Function<Response, T> toResult;
    private @Nullable RpcConnection askedForTime;
    private @Nullable RpcConnection sentOn;
    private @Nullable NodeWindow sentThrough;
    private int sentTo;
    private long attemptId;
    private long lastWordFor = RpcConnection.NOT_SENT;
    private int retries;
    private boolean unsettled;
    private boolean finished;
    private boolean turnedAway;

    /** Keeps its place in the order of the cluster that the client has moved to, until its outcome here is known. */
    private @Nullable Operation<T> heir;

    /** The size comes first, since the check that finds it refuses a request that has no key. */
    Operation(Dispatcher dispatcher, int requestBytes, Key key, Function<Response, T> toResult) {
        this.dispatcher = dispatcher;
        this.key = key;
        this.bytes = requestBytes + OVERHEAD_BYTES;
        this.toResult = toResult;
    }

    static Duration backoff(int tries, long millisMax) {
        return Duration.ofMillis(Math.min(1L << Math.min(tries, 10), millisMax));
    }

    abstract Request nextAttempt(RpcConnection connection);

    /** Whether an attempt that goes unanswered may have changed something. */
    abstract boolean mayWrite();

    /** Handles a refusal that means different things to different requests. */
    abstract void onRefused(Response.Failure failure);

    OnPause onPause() {
        return OnPause.WAIT;
    }

    /** Only for one that follows. */
    Operation<T> copyFor(Dispatcher next) {
        throw new UnsupportedOperationException();
    }

    /** A read that a pause refuses as it does this operation. */
    Request probe() {
        return new Request.Get(List.of(key), Request.LATEST);
    }

    /** Whether the operation must stay put for now. Whatever holds it will wake it. */
    boolean isHeldBack() {
        return asking;
    }

    /** Whether it waits behind its client's own transactions. If so, no attempt of it can land. */
    boolean awaitsItsTurn() {
        return false;
    }

    /** Whether it waits for other transactions, in their order or in {@link Dispatcher#lines}. */
    boolean awaitsKeys() {
        return false;
    }

    /** Those that count in {@link BusyKeys}. */
    List<Step> contendingSteps() {
        return List.of();
    }

    /** Whether it may not wait for room in a window. */
    boolean isUrgent() {
        return unsettled;
    }

    /** Whether it may go on to the leader of that range. If not, it has ended or will be woken. */
    boolean takeTurn(CachedRange range) {
        return true;
    }

    /** Whether it seems to lie in one range, but would be a transaction across ranges if that has split. */
    boolean mayCrossAnUnknownSplit() {
        return false;
    }

    /** Lets the next in {@link Dispatcher#lines} go, if it has a turn there. */
    void endTurn() {}

    /** Tells {@link Dispatcher#lines} that its turn there has lasted too long. */
    void markStuck() {}

    /** Whether it can be sent there now. If not, it has seen to it that it is woken. */
    boolean prepareFor(RpcConnection connection) {
        return true;
    }

    boolean fitsIn(CachedRange range) {
        return true;
    }

    void onStarted() {}

    void onSent() {}

    void onRetry() {}

    void onFinished() {}

    final void wake() {
        dispatcher.wake(this);
    }

    final boolean isLarge() {
        return bytes - OVERHEAD_BYTES > Limits.SMALL_REQUEST_BYTES_MAX;
    }

    final boolean isFinished() {
        return finished;
    }

    final boolean isInFlight() {
        return sentOn != null;
    }

    final boolean isInFlightTo(int node) {
        return sentOn != null && sentTo == node;
    }

    /** Whether some attempt may have been applied, or may yet be, without the client knowing. */
    final boolean isUnsettled() {
        return unsettled;
    }

    /** Whether a closed cluster has refused it for good. */
    final boolean isTurnedAway() {
        return turnedAway;
    }

    /** Whether its caller has ended the future or gone, and no attempt is left to account for. */
    final boolean isUnwanted() {
        boolean gone =
                result.isDone() || dispatcher.isClosed() || goneNanos.getAsLong() >= dispatcher.timeout.toNanos();
        return gone && !isInFlight() && !unsettled;
    }

    /** Whether a leader may have an attempt that changes something. */
    final boolean mayStillLand() {
        return unsettled || (isInFlight() && mayWrite());
    }

    /** Whether it has waited so long for its node that the range may have a new leader. */
    final boolean isOverdue(long nowNanos) {
        long waitedNanos = nowNanos - trustedNanos;
        if (waitedNanos < OVERDUE_NANOS) {
            return false;
        }
        if (queuedIn != null) {
            // A queue that moves needs no checks: its operations look at their routes again as they leave it.
            return !queuedIn.hasMovedWithin(OVERDUE_NANOS);
        }
        return isInFlight() && (waitedNanos >= OVERDUE_ON_BUSY_NODE_NANOS || !window().hasMovedWithin(OVERDUE_NANOS));
    }

    final void leaveQueue() {
        if (queuedIn != null) {
            queuedIn.dequeue(this);
        }
    }

    final void send(NodeWindow window, RpcConnection connection) {
        if (!prepareFor(connection)) {
            return;
        }
        sentThrough = window;
        attemptId = connection.send(nextAttempt(connection), this);
        if (attemptId == RpcConnection.NOT_SENT) {
            onOverloaded("requests are being made faster than the network carries them");
            return;
        }
        sentOn = connection;
        sentTo = window.node;
        window.onSent(this);
        onSent();
    }

    final void askForTime(RpcConnection connection, Duration pause) {
        askedForTime = connection;
        asking = true;
        dispatcher.loop.schedule(
                pause,
                () -> dispatcher
                        .submit(new RepeatableOperation<>(dispatcher, new Request.Time(key), 0, Function.identity()))
                        .whenComplete((unused, unusedFailure) -> {
                            asking = false;
                            wake();
                        }));
    }

    final boolean hasAskedForTime(RpcConnection connection) {
        return connection == askedForTime;
    }

    /**
     * Gives a former leader a moment to turn the write away, once. An attempt that is abandoned may have been
     * applied, and a next leader that refuses all writes cannot settle that.
     */
    final boolean awaitLastWord() {
        if (!mayWrite() || lastWordFor == attemptId) {
            return false;
        }
        lastWordFor = attemptId;
        dispatcher.loop.schedule(LAST_WORD, this::wake);
        return true;
    }

    /** Stops waiting for the attempt in flight, if there is one. */
    final void abandonAttempt() {
        if (sentOn != null) {
            sentOn.forget(attemptId);
            endAttempt();
            unsettled |= mayWrite();
            problem = "node " + sentTo + " did not answer";
            onRetry();
            dispatcher.refill(window());
        }
    }

    @Override
    public final void onResponse(Response response) {
        NodeWindow window = window();
        endAttempt();
        switch (response) {
            case Response.Redirect(var route) -> {
                if (route != null) {
                    dispatcher.routes.learn(route);
                }
                if (route == null || route.leader() != sentTo) {
                    doubtLeader();
                    dispatcher.successors.onRedirect(sentTo, readyNanos);
                }
                retry();
            }
            case Response.Failure failure -> onFailure(failure);
            default -> {
                window.onServed(this);
                succeed(response);
            }
        }
        dispatcher.refill(window);
    }

    /** The first retry is immediate, since it usually follows a redirect. */
    final void retry() {
        onRetry();
        if (retries++ == 0) {
            wake();
        } else if (!isHeldBack()) {
            dispatcher.loop.schedule(backoff(retries - 2, PAUSE_MILLIS_MAX), this::wake);
        }
    }

    final void succeed(Response response) {
        dispatcher.observe(response);
        finish();
        try {
            result.complete(toResult.apply(response));
        } catch (RuntimeException e) {
            result.completeExceptionally(new StillframeException(ErrorCode.UNKNOWN, "the answer makes no sense: " + e));
        }
    }

    final void fail(ErrorCode code, String reason) {
        finish();
        result.completeExceptionally(new StillframeException(code, reason));
    }

    final void failUnstarted(ErrorCode code, String reason) {
        finished = true;
        result.completeExceptionally(new StillframeException(code, reason));
    }

    final void failUnlessFinished(ErrorCode code, String reason) {
        if (!finished) {
            fail(code, reason);
        }
    }

    /** Has it go on in another cluster. While an attempt may land here, it is only given its place there. */
    final void passOnTo(Dispatcher next) {
        if (finished) {
            return;
        }
        if (!mayWrite()) {
            abandonAttempt();
        }
        if (onPause() != OnPause.FOLLOW) {
            fail(ErrorCode.UNAVAILABLE, Dispatcher.MOVED);
            return;
        }
        if (heir == null) {
            Operation<T> copy = copyFor(next);
            copy.goneNanos = goneNanos;
            copy.problem = problem;
            copy.unsettled = true;
            copy.asking = true;
            heir = copy;
            next.adopt(copy, startNanos);
        }
        Operation<T> copy = heir;
        if (!mayStillLand()) {
            heir = null;
            finish();
            copy.result.whenComplete(Futures.into(result));
            result.whenComplete((unused, unusedFailure) -> copy.result.cancel(false));
            copy.unsettled = false;
            copy.asking = false;
            copy.wake();
        }
    }

    /** Ends the operation without an answer. It says that nothing was written only if that is certain. */
    final void giveUp(String why) {
        abandonAttempt();
        if (unsettled) {
            fail(ErrorCode.UNKNOWN, "the write happened once or not at all; " + why + ": " + problem);
        } else {
            fail(ErrorCode.UNAVAILABLE, why + ": " + problem);
        }
    }

    private void onFailure(Response.Failure failure) {
        problem = failure.message();
        if (FailureKind.isPausedOrClosed(failure)) {
            onPausedOrClosed(failure);
            return;
        }
        if (FailureKind.isUnloaded(failure)) {
            onUnloaded(failure);
            return;
        }
        if (!unsettled && FailureKind.OUTAGE_IN_DOUBT.matches(failure)) {
            // It may last for minutes, and retries would hold up the requests that can be served.
            fail(failure.code(), failure.message());
            return;
        }
        switch (failure.code()) {
            case UNKNOWN, UNAVAILABLE, NOT_HERE -> {
                unsettled |= failure.code() == ErrorCode.UNKNOWN && mayWrite();
                doubtLeader();
                retry();
            }
            case OVERLOADED -> onOverloaded(failure.message());
            default -> onRefused(failure);
        }
    }

    /**
     * Only a leaseholder says that, so its lease is not in doubt. A transaction's step must not keep its other keys waiting, and no
     * backlog may crowd out the keys that are loaded. An attempt that was in flight at the timeout would leave the outcome unknown.
     */
    private void onUnloaded(Response.Failure failure) {
        unsettled &= !FailureKind.EXPIRED_UNLOADED.matches(failure);
        long leftNanos = startNanos + dispatcher.timeout.toNanos() - dispatcher.loop.nanoTime();
        boolean mayWait = !dispatcher.isCrowded()
                && leftNanos > 2 * Duration.ofMillis(PAUSE_MILLIS_MAX).toNanos();
        if (onPause() != OnPause.FAIL && (unsettled || mayWait)) {
            retry();
        } else {
            fail(ErrorCode.UNAVAILABLE, FailureKind.NOT_LOADED.failure().message());
        }
    }

    private void onPausedOrClosed(Response.Failure failure) {
        if (onPause() == OnPause.FAIL) {
            fail(ErrorCode.UNAVAILABLE, failure.message());
            return;
        }
        turnedAway = FailureKind.CLUSTER_CLOSED.matches(failure);
        unsettled &= !turnedAway;
        dispatcher.pause.onRefused(this);
    }

    private void onOverloaded(String reason) {
        problem = reason;
        window().onOverloaded();
        if (window().sheds(this)) {
            fail(ErrorCode.OVERLOADED, reason);
        } else {
            retries = Math.max(retries, 1);
            retry();
        }
    }

    private NodeWindow window() {
        return requireNonNull(sentThrough);
    }

    private void endAttempt() {
        sentOn = null;
        window().onAttemptEnded(this);
    }

    private void doubtLeader() {
        CachedRange range = dispatcher.routes.find(key);
        if (range != null) {
            range.doubt(sentTo);
        }
    }

    private void finish() {
        finished = true;
        leaveQueue();
        dispatcher.remove(this);
        onFinished();
        if (heir != null) {
            heir.failUnlessFinished(ErrorCode.UNKNOWN, "its outcome was settled by the former cluster");
        }
    }
}
