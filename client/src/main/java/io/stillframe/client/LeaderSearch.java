package io.stillframe.client;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.rpc.RpcConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds a range's leader for all the operations that wait for it. It asks every member for the time, which only a
 * leaseholder answers. So the cost of a failover does not grow with the backlog, and a leader that is merely slow is
 * never sent anything twice.
 */
final class LeaderSearch {
    /** The members or their addresses may have changed, so a search that lasts asks the directory too. */
    private static final long FIRST_REFRESH_NANOS = Duration.ofMillis(100).toNanos();

    private static final long REFRESH_NANOS = Duration.ofMillis(300).toNanos();

    /** More than an election takes. */
    private static final int REFRESHES_PER_SOURCE = 8;

    private final Dispatcher dispatcher;
    private final CachedRange range;
    private final Key key;
    private final List<Operation<?>> waiting = new ArrayList<>();
    private final Set<Integer> unanswered = new HashSet<>();

    /** The members that have answered that they hold no replica for the key. */
    private final Set<Integer> strangers = new HashSet<>();

    private final int firstLeader;
    private final SearchPace.Line line;
    private long highestTerm;
    private boolean asked;
    private long askedNanos;
    private long refreshDueNanos;
    private int refreshes;
    private boolean blocking;
    private boolean lookingUp;

    private LeaderSearch(Dispatcher dispatcher, CachedRange range, Key key) {
        this.dispatcher = dispatcher;
        this.range = range;
        this.key = key;
        firstLeader = range.leader;
        highestTerm = range.term;
        line = dispatcher.searchPace.lineOf(firstLeader);
    }

    /** Wakes the operation once the range's leader is known, or the range has a newer route. */
    static void join(Dispatcher dispatcher, CachedRange range, Operation<?> operation) {
        if (operation.isInFlight()
                && range.leader != RangeDescriptor.NO_NODE
                && !operation.isInFlightTo(range.leader)) {
            // The directory, or another request's answer, has named a successor. A check on that one would wait for a
            // turn.
            operation.wake();
            return;
        }
        LeaderSearch search = range.search;
        if (search == null) {
            search = new LeaderSearch(dispatcher, range, operation.key);
            range.search = search;
            search.line.join(search);
        }
        search.blocking |= !operation.isInFlight() && operation.queuedIn == null;
        if (operation.search != search) {
            operation.search = search;
            search.waiting.add(operation);
        }
    }

    /** Whether some operation can do nothing until this ends. Otherwise it only checks on a leader that is late. */
    boolean isBlocking() {
        return blocking;
    }

    Key key() {
        return key;
    }

    List<Integer> members() {
        return range.descriptor.members();
    }

    /** Returns whether a leader of this term is news. */
    boolean hearOfTerm(long term) {
        boolean news = term > highestTerm && range.search == this;
        highestTerm = Math.max(highestTerm, term);
        return news;
    }

    boolean hasAskedWithin(long nanos) {
        return asked && dispatcher.loop.nanoTime() - askedNanos < nanos;
    }

    /** Whether a member that might be the new leader has yet to answer. */
    boolean awaitsAnswer() {
        return unanswered.size() > (unanswered.contains(firstLeader) ? 1 : 0);
    }

    /** Returns whether the search is over. */
    boolean endIfNeedless() {
        waiting.removeIf(Operation::isFinished);
        if (waiting.isEmpty() || isObsolete() || isLeaderBack() || hasHeardOfSuccessor()) {
            end();
        }
        return range.search != this;
    }

    void ask() {
        askedNanos = dispatcher.loop.nanoTime();
        range.descriptor.members().forEach(this::probe);
        if (!asked) {
            asked = true;
            refreshDueNanos = askedNanos + FIRST_REFRESH_NANOS;
        } else if (askedNanos - refreshDueNanos >= 0) {
            refreshDueNanos = askedNanos + REFRESH_NANOS;
            if (++refreshes % REFRESHES_PER_SOURCE == 0) {
                dispatcher.nodes.moveOn();
            }
            askDirectory();
        }
    }

    private void askDirectory() {
        if (!hasMoved()) {
            dispatcher.locator.refresh(key);
        } else if (!lookingUp) {
            lookingUp = true;
            dispatcher.locator.findMoved(key, () -> range.search == this).thenRun(() -> {
                lookingUp = false;
                if (isObsolete()) {
                    end();
                }
            });
        }
    }

    /** A range cannot serve without a majority of its members, so this is no failover: its route is out of date. */
    private boolean hasMoved() {
        return 2 * strangers.size() > range.descriptor.members().size();
    }

    private void probe(int node) {
        RpcConnection connection = unanswered.contains(node) ? null : dispatcher.nodes.connection(node);
        if (connection != null
                && connection.send(new Request.Time(key), response -> onAnswer(node, response))
                        != RpcConnection.NOT_SENT) {
            unanswered.add(node);
        }
    }

    private void onAnswer(int node, Response response) {
        unanswered.remove(node);
        if (range.search != this) {
            return;
        }
        if (response instanceof Response.Redirect(var route)) {
            if (route != null) {
                dispatcher.routes.learn(route);
                dispatcher.nodes.noteReached(route.leader(), node);
            } else if (strangers.add(node) && hasMoved() && !isObsolete()) {
                askDirectory();
            }
        }
        if (isObsolete()) {
            end();
        } else if (provesLease(response) || (blocking && claimsToLead(node, response))) {
            range.leader = node;
            end();
        }
    }

    /** An overloaded node refuses before it looks at the range, so its refusal proves nothing. */
    private static boolean provesLease(Response response) {
        return switch (response) {
            case Response.Done unused -> true;
            case Response.Failure failure -> failure.code() == ErrorCode.RESTORING;
            default -> false;
        };
    }

    /** A leaseholder that cannot tell the time names itself instead. It still answers gets. */
    private boolean claimsToLead(int node, Response response) {
        return range.leader == node
                && response instanceof Response.Redirect(var route)
                && route != null
                && route.leader() == node;
    }

    /** A node that was only silent for a moment need not be asked about each of its ranges. */
    private boolean isLeaderBack() {
        if (!blocking || firstLeader == RangeDescriptor.NO_NODE || range.leader != firstLeader) {
            return false;
        }
        RpcConnection connection = dispatcher.nodes.connection(firstLeader);
        return connection != null && connection.state() == RpcConnection.State.READY;
    }

    private boolean hasHeardOfSuccessor() {
        return !blocking && range.leader != firstLeader && range.leader != RangeDescriptor.NO_NODE;
    }

    private boolean isObsolete() {
        return dispatcher.routes.find(key) != range;
    }

    void end() {
        if (range.search == this) {
            range.search = null;
            line.leave(this);
            if (!waiting.isEmpty() && ((blocking && asked) || range.leader != firstLeader || isObsolete())) {
                line.onProgress();
            }
            if (firstLeader != RangeDescriptor.NO_NODE && range.leader != firstLeader) {
                dispatcher.successors.onLeaseLeft(firstLeader);
            }
        }
        List<Operation<?>> woken = List.copyOf(waiting);
        waiting.clear();
        woken.forEach(Operation::wake);
    }
}
