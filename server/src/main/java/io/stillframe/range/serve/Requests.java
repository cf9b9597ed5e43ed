package io.stillframe.range.serve;

import io.stillframe.environment.Knob;
import io.stillframe.environment.NodeMemory;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Timestamps;
import io.stillframe.range.WriteTrace;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.peer.Liveness;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaScheduler;
import io.stillframe.range.replica.ReplicaServices;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.replica.ReplicaView;
import io.stillframe.range.replica.Waiter;
import io.stillframe.range.state.LogCommand;
import io.stillframe.storage.Store;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The way in for clients' requests. Most reads are answered at once by {@link Reads}. The rest, and all writes, go to
 * the range loop, where they wait briefly if their range is in the middle of an election, a split or a handover. Their
 * memory has been admitted already, where they arrived. See {@code journal/overload.md}.
 */
public final class Requests {
    private static final Knob PATIENCE = Knob.time("wait of a request", Duration.ofMillis(400));
    private static final byte[] NO_COMMAND = new byte[0];

    private final LocalNode node;
    private final ReplicaTable replicas;
    private final Store store;
    private final ReplicaScheduler scheduler;
    private final Liveness liveness;
    private final ClusterClock clock;
    private final Reads reads;
    private final EarlyReads earlyReads;
    private final Intake intake;
    private final CommitWait commitWait;
    private final LostReplies lostReplies;
    private final WritesInFlight inFlight = new WritesInFlight();
    private long lastTurn;

    public Requests(ReplicaServices services, ReplicaTable replicas, Store store, Reads reads, EarlyReads earlyReads) {
        this.node = services.node();
        this.replicas = replicas;
        this.store = store;
        this.scheduler = services.scheduler();
        this.liveness = services.liveness();
        this.clock = services.clock();
        this.reads = reads;
        this.earlyReads = earlyReads;
        this.commitWait =
                new CommitWait(node.loop(), clock, node.environment().memory().budget(NodeMemory.Share.REPLIES));
        this.lostReplies = new LostReplies(node, replicas, store);
        this.intake = new Intake(node.loop());
    }

    /** Any thread. */
    public @Nullable Route route(Key key) {
        Replica replica = replicas.floor(key);
        Route route = replica == null ? null : replica.view().route();
        return route != null && route.range().span().contains(key) ? route : null;
    }

    /** Any thread. */
    public void serve(Request request, Consumer<Response> reply) {
        switch (request) {
            case Request.Get _, Request.Scan _, Request.Time _ -> read(request, reply);
            case Request.Attempt attempt -> attempt(attempt, reply);
            case Request.Load _, Request.Fence _, Request.Discard _ -> write(request, 0, reply);
            case Request.Unfence lift -> unfence(lift, reply);
        }
    }

    private void read(Request request, Consumer<Response> caller) {
        Consumer<Response> reply = response -> commitWait.answerRead(request, response, caller);
        Replica replica = replicas.floor(request.routingKey());
        if (replica == null || !reads.tryServe(replica, request, Reads.JUST_NOW, reply)) {
            submit(new Pending(request, NO_COMMAND, Reads.asOf(request), null, reply));
        }
    }

    private void attempt(Request.Attempt attempt, Consumer<Response> reply) {
        if (isInFuture(attempt.issuedAt())) {
            reply.accept(inFuture(attempt.issuedAt()));
        } else if (Watches.areIn(attempt.write())) {
            readWatchedKeys(attempt, reply);
        } else {
            earlyReads.start(attempt.write());
            write(attempt, attempt.after() + 1, reply);
        }
    }

    private void readWatchedKeys(Request.Attempt attempt, Consumer<Response> reply) {
        Key key = attempt.routingKey();
        Replica replica = replicas.floor(key);
        ReplicaView view = replica == null ? null : replica.view();
        if (replica == null || view == null || !view.serves(key)) {
            // Any read waits for an election or a handover, and finds the leader.
            read(
                    new Request.Time(key),
                    found -> reply.accept(found instanceof Response.Done ? new Response.Redirect(route(key)) : found));
            return;
        }
        long since = attempt.write().latestSince();
        if (since > view.sealedAt()) {
            // Writes up to that time are no change, so the look-up must show them. A read seals it, or refuses the
            // future.
            read(new Request.Get(List.of(key), since), found -> {
                if (since <= replica.view().sealedAt() || found instanceof Response.Values) {
                    readWatchedKeys(attempt, reply);
                } else {
                    reply.accept(found);
                }
            });
            return;
        }
        Watches watches = new Watches(attempt.write(), replica, view, inFlight);
        reads.outlines(replica, view, watches.lookUp(), found -> {
            if (found instanceof Response.Values values) {
                Request.Attempt resolved = watches.resolve(attempt, values.versions(), store.gcThreshold());
                earlyReads.start(resolved.write());
                write(resolved, resolved.after() + 1, watches, reply);
            } else {
                watches.close();
                reply.accept(found);
            }
        });
    }

    /** Lifting reveals the restore, so whatever its readers write next must be stamped above its visible time. */
    private void unfence(Request.Unfence lift, Consumer<Response> reply) {
        if (isInFuture(lift.visibleAt())) {
            reply.accept(inFuture(lift.visibleAt()));
        } else {
            commitWait.onceRevealable(lift.visibleAt(), () -> write(lift, lift.visibleAt(), reply), reply);
        }
    }

    private void write(Request request, long notBefore, Consumer<Response> reply) {
        write(request, notBefore, null, reply);
    }

    private void write(Request request, long notBefore, @Nullable Watches watches, Consumer<Response> reply) {
        byte[] command = new LogCommand.Client(request).encode();
        submit(new Pending(request, command, notBefore, watches, reply));
    }

    private void submit(Pending pending) {
        Key key = pending.key;
        if (isInFuture(pending.notBefore)) {
            pending.accept(inFuture(pending.notBefore));
        } else if (!tryRedirect(key, pending)) {
            intake.add(() -> place(pending, key));
        }
    }

    /** After a failover every client asks the wrong node about every range, which must not keep the range loop busy. */
    private boolean tryRedirect(Key key, Consumer<Response> reply) {
        Replica replica = replicas.floor(key);
        if (replica == null) {
            return false;
        }
        Route route = replica.view().route();
        if (route.leader() == RangeDescriptor.NO_NODE
                || route.leader() == node.id()
                || !route.range().span().contains(key)) {
            return false;
        }
        replica.onMisdirectedRequest();
        reply.accept(new Response.Redirect(route));
        return true;
    }

    private void place(Pending pending, Key key) {
        Replica replica = replicas.floor(key);
        if (replica == null || !replica.shape().span().contains(key) || scheduler.isStopped()) {
            pending.abandon();
        } else {
            replica.await(pending, node.durationOf(PATIENCE));
        }
    }

    private boolean isInFuture(long timestamp) {
        return timestamp < 0 || timestamp - clock.stamp() > Limits.CLOCK_ALLOWANCE_NANOS;
    }

    private Response inFuture(long timestamp) {
        String message = "timestamp %s is in the future; the cluster's time is %s"
                .formatted(Timestamps.format(timestamp), Timestamps.format(clock.now()));
        return new Response.Failure(ErrorCode.FUTURE, message);
    }

    /**
     * A request on the range loop. It never moves the clock: one whose timestamp is a little ahead waits for the
     * clock instead, since otherwise a stream of requests could push time on without limit and expire all history.
     */
    private final class Pending implements Waiter, Consumer<Response> {
        final Key key;

        /** Null for a write, whose command says it all in a fraction of the memory. */
        final @Nullable Request read;

        final byte[] command;
        final long notBefore;
        final long expiry;
        final Consumer<Response> reply;
        private final WritesInFlight.@Nullable Footprint footprint;
        private @Nullable Watches watches;
        private final boolean isAttempt;
        private long stampedAt;

        /** When a read first found the lease here. It waits for no write that expires later. */
        private long askedAt = Reads.JUST_NOW;

        /** Its place among the writes that were ready to be logged, or 0. */
        private long turn;

        Pending(Request request, byte[] command, long notBefore, @Nullable Watches watches, Consumer<Response> reply) {
            this.key = request.routingKey();
            this.read = command == NO_COMMAND ? request : null;
            this.isAttempt = request instanceof Request.Attempt;
            this.command = command;
            this.notBefore = notBefore;
            this.expiry = request instanceof Request.Attempt attempt ? attempt.expiry() : Long.MAX_VALUE;
            this.reply = reply;
            this.footprint = request instanceof Request.Attempt attempt && (watches == null || !watches.foundAChange())
                    ? new WritesInFlight.Footprint(attempt.write())
                    : null;
            this.watches = watches;
        }

        @Override
        public boolean advance(Replica replica) {
            if (!replica.shape().span().contains(key)) {
                place(this, key);
                return true;
            }
            if (read == null ? tryWrite(replica) : tryRead(replica, read)) {
                return true;
            }
            if (replica.raft.leadership() == null && replica.raft.leader() != RangeDescriptor.NO_NODE) {
                replica.onMisdirectedRequest();
                abandon();
                return true;
            }
            // A node that has just restarted knows no leader and cannot become one, but the range probably has one.
            if (!liveness.mayVote() || !replica.probation.isOver()) {
                abandon();
                return true;
            }
            return false;
        }

        private boolean tryRead(Replica replica, Request request) {
            replica.seal(notBefore);
            if (askedAt == Reads.JUST_NOW && replica.view().serves(key)) {
                askedAt = clock.stamp();
            }
            return reads.tryServe(replica, request, askedAt, this);
        }

        private boolean tryWrite(Replica replica) {
            if (replica.proposer() == null || !replica.view().serves(key)) {
                return false;
            }
            if (!clock.mayStampWrites() || clock.stamp() < notBefore) {
                return false;
            }
            if (watches != null && !watches.stillHoldIn(replica)) {
                abandon();
                return true;
            }
            turn = turn == 0 ? ++lastTurn : turn;
            if ((watches != null && watches.awaitOthers(turn))
                    || (footprint != null && !inFlight.tryAdd(footprint, turn))) {
                return false;
            }
            endWatches();
            replica.countRequest(key);
            replica.propose(command, expiry, this::onOutcome);
            stampedAt = replica.log.lastTimestamp();
            if (reply instanceof WriteTrace trace) {
                replica.trace(trace);
            }
            return true;
        }

        private void endWatches() {
            if (watches != null) {
                watches.close();
                watches = null;
            }
        }

        private void onOutcome(Response outcome) {
            if (footprint != null) {
                inFlight.remove(footprint, outcome);
            }
            if (reply instanceof WriteTrace trace) {
                trace.end(WriteTrace.Stage.APPLY);
            }
            boolean revealsNothing = outcome instanceof Response.Redirect || outcome.equals(Replica.UNSETTLED);
            if (revealsNothing) {
                accept(outcome);
            } else {
                commitWait.answerWrite(stampedAt, outcome, this);
            }
        }

        @Override
        public void abandon() {
            accept(new Response.Redirect(null));
        }

        @Override
        public void accept(Response response) {
            if (isAttempt && response instanceof Response.Done applied) {
                lostReplies.rebuild(command, applied.timestamp(), this);
                return;
            }
            endWatches();
            boolean needsRoute = response instanceof Response.Redirect;
            reply.accept(needsRoute ? new Response.Redirect(route(key)) : response);
        }
    }
}
