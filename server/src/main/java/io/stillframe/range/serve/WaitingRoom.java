package io.stillframe.range.serve;

import io.stillframe.environment.Knob;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Timestamps;
import io.stillframe.range.replica.PerLoop;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaServices;
import io.stillframe.range.replica.ReplicaTable;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Takes a request to its replica's loop. There it waits briefly if its range is in the middle of an election,
 * a split or a handover, and is otherwise sent to where it may do better. It knows nothing of what a request does.
 *
 * <p>A request never moves the clock: one whose timestamp is a little ahead waits for the clock instead, since otherwise a
 * stream of requests could push time on without limit and expire all history.
 */
final class WaitingRoom {
    private static final Knob PATIENCE = Knob.time("wait of a request", Duration.ofMillis(400));

    private final ReplicaServices services;
    private final ReplicaTable replicas;
    private final PerLoop<Intake> intakes;

    WaitingRoom(ReplicaServices services, ReplicaTable replicas) {
        this.services = services;
        this.replicas = replicas;
        this.intakes = services.loops().map(loop -> new Intake(loop.strand()));
    }

    /** Any thread. */
    void submit(Pending pending) {
        Response refusal = refusalIfInFuture(pending.notBefore);
        Replica replica = replicas.floor(pending.key);
        if (refusal != null) {
            pending.answer(refusal);
        } else if (replica != null && isLedElsewhere(replica, pending.key)) {
            pending.abandon();
        } else {
            admit(replica, pending);
        }
    }

    /** Any thread. Runs a step of a request on a replica's loop, or on any, in turn with the other requests. */
    void admit(@Nullable Replica replica, Runnable step) {
        (replica == null ? intakes.any() : intakes.of(replica)).add(step);
    }

    /** After a failover every client asks the wrong node about every range, which must not keep the range loop busy. */
    private boolean isLedElsewhere(Replica replica, Key key) {
        Route route = replica.view().route();
        if (route.leader() == RangeDescriptor.NO_NODE
                || route.leader() == services.node().id()
                || !route.range().span().contains(key)) {
            return false;
        }
        replica.candidacy.onMisdirectedRequest();
        return true;
    }

    /** Any thread. Its patience starts anew. A split or a merge may have given its key to a replica on another loop. */
    void place(Pending pending) {
        Replica replica = replicas.floor(pending.key);
        if (replica != null && !replica.loop.strand().inLoop()) {
            admit(replica, pending);
        } else if (replica == null
                || !replica.shape().span().contains(pending.key)
                || services.scheduler().isStopped()) {
            pending.abandon();
        } else {
            replica.await(pending, services.node().durationOf(PATIENCE));
        }
    }

    /** Any thread. */
    boolean isOnLoopOf(Key key) {
        Replica replica = replicas.floor(key);
        return replica != null && replica.loop.strand().inLoop();
    }

    /** For the replica's loop. Whether a replica that cannot serve a request now may soon. */
    boolean isWorthWaitingAt(Replica replica) {
        if (replica.raft.leadership() == null && replica.raft.leader() != RangeDescriptor.NO_NODE) {
            replica.candidacy.onMisdirectedRequest();
            return false;
        }
        // A node that has just restarted knows no leader and cannot become one, but the range probably has one.
        return services.shared().liveness().mayVote() && replica.probation.isOver();
    }

    /** Any thread. */
    @Nullable
    Route route(Key key) {
        Replica replica = replicas.floor(key);
        Route route = replica == null ? null : replica.view().route();
        return route != null && route.range().span().contains(key) ? route : null;
    }

    /** Any thread. Gives a redirect the route that this node knows now. */
    Response routed(Key key, Response response) {
        return response instanceof Response.Redirect ? new Response.Redirect(route(key)) : response;
    }

    /** Any thread. A node without bounds cannot tell what is in the future, so there a request waits. */
    @Nullable
    Response refusalIfInFuture(long timestamp) {
        if (timestamp >= 0 && timestamp - services.shared().clock().latest() <= Limits.CLOCK_ALLOWANCE_NANOS) {
            return null;
        }
        String message = "timestamp %s is in the future; the cluster's time is %s"
                .formatted(
                        Timestamps.format(timestamp),
                        Timestamps.format(services.shared().clock().now()));
        return new Response.Failure(ErrorCode.FUTURE, message);
    }
}
