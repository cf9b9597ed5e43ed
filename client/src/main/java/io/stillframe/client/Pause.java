package io.stillframe.client;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FailureKind;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.protocol.FindSuccessor.Successor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Holds a client's operations while its cluster is paused for a switchover, and finds out how that ends. One probe asks
 * meanwhile, since the retries of a busy client would slow the switchover down. See journal/switchover.md.
 */
final class Pause {
    private static final Duration PROBE_PERIOD = Duration.ofMillis(10);

    /** The probe's range may be down while the others serve. */
    private static final Duration PROBE_PATIENCE = Duration.ofMillis(500);

    /**
     * Ranges pause and open one by one. Meanwhile a probe can pass where others do not, and each time that all is sent again, the
     * last ranges take longer. So the next probe waits twice as long each time.
     */
    private static final Duration RELAPSE_WITHIN = Duration.ofMillis(500);

    private static final int RELAPSES_MAX = 5;

    /** While a switchover is cut off, each of the two clusters may name the other. */
    private static final Duration REBOUND_PAUSE = Duration.ofMillis(250);

    private static final Duration LOOK_BACK_PERIOD = Duration.ofSeconds(1);

    /** The client, which may have an attachment to each of several clusters. */
    interface Owner {
        /** Operations that took a timestamp before this may find it refused afterwards. */
        void onInterruption();

        /** The cluster may move there soon. */
        void expect(Successor successor, Key probed);

        /** Starts anew with the successor, or with the same cluster if that is null. Returns null if the client may not. */
        @Nullable
        Dispatcher moveTo(@Nullable Successor successor);

        /** The cluster that the client is with, as it would be named to come back to it. */
        Successor present();

        /** Whether a node of that cluster says that it is not closed. It never fails. */
        CompletableFuture<Boolean> isOpen(Successor cluster);

        /** The cluster has closed, and the client has not moved. */
        void onClosed();

        List<String> usableAddresses(Successor successor);
    }

    private final Dispatcher dispatcher;
    private final Owner owner;

    /** Null unless it is paused. */
    private @Nullable Request probe;

    private @Nullable Dispatcher next;

    /** The cluster that the client has come from, until this one has served it. */
    private @Nullable Successor former;

    private boolean isLookingBack;
    private boolean knowsSuccessor;
    private boolean hasJustArrived;
    private long endedNanos;
    private boolean hasEnded;
    private int relapses;

    Pause(Dispatcher dispatcher, Owner owner) {
        this.dispatcher = dispatcher;
        this.owner = owner;
    }

    /** Whether the operation, which is not in flight, must not be sent. It is woken later, or has been passed on. */
    boolean keeps(Operation<?> operation) {
        if (next != null && !operation.isUnsettled() && operation.onPause() != Operation.OnPause.FAIL) {
            operation.passOnTo(next);
            return true;
        }
        return probe != null && operation.onPause() != Operation.OnPause.FAIL;
    }

    /**
     * A pause leaves a backlog, and a cluster that has never served is slow for its first seconds. Neither is a lasting
     * overload, so nothing is refused for it within half a timeout.
     */
    boolean isRecent(long nowNanos) {
        return probe != null || (hasEnded && nowNanos - endedNanos < dispatcher.timeout.toNanos() / 2);
    }

    /** The operation has been told that the cluster is paused or closed. */
    void onRefused(Operation<?> operation) {
        if (next != null && operation.isUnsettled()) {
            operation.retry();
            return;
        }
        operation.onRetry();
        if (next != null) {
            operation.passOnTo(next);
        } else if (probe == null) {
            knowsSuccessor = false;
            boolean isRelapse = hasEnded && dispatcher.loop.nanoTime() - endedNanos < RELAPSE_WITHIN.toNanos();
            relapses = isRelapse ? Math.min(relapses + 1, RELAPSES_MAX) : 0;
            begin(operation.probe());
        }
    }

    private void begin(Request request) {
        probe = request;
        owner.onInterruption();
        if (relapses == 0) {
            ask(request);
        } else {
            dispatcher.loop.schedule(PROBE_PERIOD.multipliedBy(1L << (relapses - 1)), () -> ask(request));
        }
    }

    private CompletableFuture<Response> send(Request request) {
        CompletableFuture<Response> answer = dispatcher.submit(
                new RepeatableOperation<>(dispatcher, request, 0, Function.identity(), Operation.OnPause.FAIL));
        return Futures.withTimeout(dispatcher.loop, answer, PROBE_PATIENCE, "a probe")
                .whenComplete((unused, failure) -> {
                    answer.cancel(false);
                    if (failure == null
                            || !(Futures.isTransient(failure) || Futures.codeOf(failure) == ErrorCode.RESTORING)) {
                        former = null;
                    }
                });
    }

    private void ask(Request request) {
        send(request).whenComplete((unused, failure) -> {
            if (FailureKind.CLUSTER_PAUSED.matches(failure)) {
                lookAhead(request.routingKey());
                askLater(request);
                return;
            }
            boolean closed = FailureKind.CLUSTER_CLOSED.matches(failure);
            if (closed || dispatcher.outstanding().stream().anyMatch(Operation::isTurnedAway)) {
                dispatcher.loop.schedule(
                        hasJustArrived ? REBOUND_PAUSE : Duration.ZERO, () -> findSuccessor(request, closed));
            } else {
                resume();
                lookBackLater(request);
            }
            hasJustArrived = false;
        });
    }

    /** A client leaves before the standby has opened. If that never happens, the operator opens the former cluster again. */
    private void lookBackLater(Request request) {
        if (former == null || next != null || isLookingBack || dispatcher.isClosed()) {
            return;
        }
        isLookingBack = true;
        Futures.delay(dispatcher.loop, LOOK_BACK_PERIOD)
                .thenCompose(unused -> send(request))
                .handle((unused, failure) -> former)
                .thenCompose(left -> left == null ? CompletableFuture.completedFuture(false) : owner.isOpen(left))
                .thenAccept(isOpen -> {
                    isLookingBack = false;
                    boolean mayLeave = former != null && next == null && probe == null && !dispatcher.isClosed();
                    if (!(isOpen && mayLeave && move(former, request))) {
                        lookBackLater(request);
                    }
                });
    }

    private void askLater(Request request) {
        if (!dispatcher.isClosed()) {
            dispatcher.loop.schedule(PROBE_PERIOD, () -> ask(request));
        } else {
            resume();
        }
    }

    private void lookAhead(Key probed) {
        if (!knowsSuccessor) {
            knowsSuccessor = true;
            dispatcher.nodes.ask(new FindSuccessor()).whenComplete((reply, failure) -> {
                Successor successor = failure == null ? reply.successor() : null;
                knowsSuccessor = successor != null || hasJustArrived;
                if (successor != null && next == null) {
                    owner.expect(successor, probed);
                }
            });
        }
    }

    /** If the cluster has opened again, the writes that it turned away still have that as their receipts, and need a new session. */
    private void findSuccessor(Request request, boolean probeWasTurnedAway) {
        dispatcher.nodes.ask(new FindSuccessor()).whenComplete((reply, failure) -> {
            if (failure != null || (reply.closedBecause() == null && probeWasTurnedAway)) {
                dispatcher.nodes.moveOn();
                askLater(request);
                return;
            }
            boolean hasMoved = reply.closedBecause() == null
                    ? move(null, request)
                    : reply.successor() != null && move(reply.successor(), request);
            if (!hasMoved) {
                refuse(reply.explanation(owner::usableAddresses));
                owner.onClosed();
                lookBackLater(request);
            }
        });
    }

    private boolean move(@Nullable Successor successor, Request request) {
        Successor left = successor == null ? null : owner.present();
        Dispatcher moved = owner.moveTo(successor);
        if (moved == null) {
            return false;
        }
        next = moved;
        moved.pause.former = left;
        moved.pause.hasJustArrived = true;
        moved.pause.begin(request);
        dispatcher.atOnce(() -> dispatcher.outstanding().forEach(operation -> {
            if (operation.onPause() != Operation.OnPause.FAIL) {
                operation.passOnTo(moved);
            }
        }));
        resume();
        return true;
    }

    private void refuse(String reason) {
        dispatcher.outstanding().stream()
                .filter(Operation::isTurnedAway)
                .toList()
                .forEach(operation -> operation.failUnlessFinished(ErrorCode.UNAVAILABLE, reason));
        resume();
    }

    private void resume() {
        probe = null;
        owner.onInterruption();
        long nowNanos = dispatcher.loop.nanoTime();
        endedNanos = nowNanos;
        hasEnded = true;
        dispatcher.transactionBacklog.excuseUntil(nowNanos + dispatcher.timeout.toNanos() / 2);
        dispatcher.atOnce(() -> dispatcher.outstanding().forEach(operation -> {
            operation.readyNanos = nowNanos;
            if (!operation.isInFlight()) {
                operation.trustedNanos = nowNanos;
                operation.wake();
            }
        }));
    }
}
