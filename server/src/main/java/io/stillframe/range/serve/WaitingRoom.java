package io.stillframe.range.serve;

import io.stillframe.environment.Knob;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Timestamps;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaServices;
import io.stillframe.range.replica.ReplicaTable;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Takes a request to its replica on the range loop. There it waits briefly if its range is in the middle of an election,
 * a split or a handover, and is otherwise sent to where it may do better. It knows nothing of what a request does.
 *
 * <p>A request never moves the clock: one whose timestamp is a little ahead waits for the clock instead, since otherwise a
 * stream of requests could push time on without limit and expire all history.
 */
final class WaitingRoom {
    private static final Knob PATIENCE = Knob.time("wait of a request", Duration.ofMillis(400));

    private final ReplicaServices services;
    private final ReplicaTable replicas;
    private final Intake intake;

    WaitingRoom(ReplicaServices services, ReplicaTable replicas) {
        this.services = services;
        this.replicas = replicas;
        this.intake = new Intake(services.node().loop());
    }

    /** Any thread. */
    void submit(Pending pending) {
        Response refusal = refusalIfInFuture(pending.notBefore);
        if (refusal != null) {
            pending.answer(refusal);
        } else if (isLedElsewhere(pending.key)) {
            pending.abandon();
        } else {
            intake.add(pending);
        }
    }

    /** Any thread. Runs a step of a request on the range loop, in turn with the other requests. */
    void admit(Runnable step) {
        intake.add(step);
    }

    /** After a failover every client asks the wrong node about every range, which must not keep the range loop busy. */
    private boolean isLedElsewhere(Key key) {
        Replica replica = replicas.floor(key);
        if (replica == null) {
            return false;
        }
        Route route = replica.view().route();
        if (route.leader() == RangeDescriptor.NO_NODE
                || route.leader() == services.node().id()
                || !route.range().span().contains(key)) {
            return false;
        }
        replica.onMisdirectedRequest();
        return true;
    }

    /** For the range loop. Its patience starts anew. */
    void place(Pending pending) {
        Replica replica = replicas.floor(pending.key);
        if (replica == null
                || !replica.shape().span().contains(pending.key)
                || services.scheduler().isStopped()) {
            pending.abandon();
        } else {
            replica.await(pending, services.node().durationOf(PATIENCE));
        }
    }

    /** For the range loop. Whether a replica that cannot serve a request now may soon. */
    boolean isWorthWaitingAt(Replica replica) {
        if (replica.raft.leadership() == null && replica.raft.leader() != RangeDescriptor.NO_NODE) {
            replica.onMisdirectedRequest();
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

    /** Any thread. */
    @Nullable
    Response refusalIfInFuture(long timestamp) {
        if (timestamp >= 0 && timestamp - services.shared().clock().stamp() <= Limits.CLOCK_ALLOWANCE_NANOS) {
            return null;
        }
        String message = "timestamp %s is in the future; the cluster's time is %s"
                .formatted(
                        Timestamps.format(timestamp),
                        Timestamps.format(services.shared().clock().now()));
        return new Response.Failure(ErrorCode.FUTURE, message);
    }
}
