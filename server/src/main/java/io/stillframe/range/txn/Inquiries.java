package io.stillframe.range.txn;

import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.TryId;
import io.stillframe.range.apply.StoreWriter;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.replica.ReplicaView;
import io.stillframe.range.replica.Waiter;
import io.stillframe.range.serve.Requests;
import io.stillframe.range.state.RangeState;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Tells participants what became of a try whose anchor this node leads. It runs on the range loop. */
final class Inquiries {
    private static final Duration PATIENCE = Duration.ofMillis(400);

    private final ReplicaTable replicas;
    private final Requests requests;
    private final StoreWriter writer;
    private final ClusterClock clock;
    private final Predicate<TryId> isLive;

    Inquiries(
            ReplicaTable replicas, Requests requests, StoreWriter writer, ClusterClock clock, Predicate<TryId> isLive) {
        this.replicas = replicas;
        this.requests = requests;
        this.writer = writer;
        this.clock = clock;
        this.isLive = isLive;
    }

    /** For a try that is still under way it first seals the range, so that the floor in the answer is a recent one. */
    void answer(Request.Inquire inquiry, Consumer<Response> reply) {
        Replica decider = replicas.floor(inquiry.routingKey());
        if (decider == null) {
            redirect(inquiry, reply);
            return;
        }
        long floor = isLive.test(inquiry.id()) ? clock.now() : 0;
        decider.await(
                new Waiter() {
                    @Override
                    public boolean advance(Replica replica) {
                        replica.seal(floor);
                        if (replica.view().appliedAt() < floor && replica.view().holdsLease()) {
                            return false;
                        }
                        lookUp(replica, inquiry, reply);
                        return true;
                    }

                    @Override
                    public void abandon() {
                        redirect(inquiry, reply);
                    }
                },
                PATIENCE);
    }

    /** A try stops being live only after its decision has been applied or the lease has gone, so that is asked first. */
    private void lookUp(Replica replica, Request.Inquire inquiry, Consumer<Response> reply) {
        boolean live = isLive.test(inquiry.id());
        ReplicaView view = replica.view();
        if (!view.serves(inquiry.routingKey())) {
            replica.candidacy.onMisdirectedRequest();
            redirect(inquiry, reply);
            return;
        }
        RangeState state = replica.state();
        writer.call(_ -> Optional.ofNullable(state.peekAtHolds().decisionOf(inquiry.id())), decision -> {
            if (!replica.view().continues(view)) {
                redirect(inquiry, reply);
            } else if (decision.isPresent()) {
                reply.accept(new Verdict.Decided(decision.get().commit()).toResponse());
            } else if (live) {
                reply.accept(new Verdict.Undecided(view.appliedAt(), view.served()).toResponse());
            } else {
                answerAborted(replica, view, inquiry, reply);
            }
        });
    }

    /** A later leader's try is unknown here too, and may have committed. */
    private void answerAborted(Replica replica, ReplicaView view, Request.Inquire inquiry, Consumer<Response> reply) {
        long round = requests.confirmations.round();
        requests.confirmations.await(view, round, () -> {
            if (requests.confirmations.uphold(view, round) && replica.view().continues(view)) {
                reply.accept(new Verdict.Decided(Request.Resolve.ABORTED).toResponse());
            } else {
                redirect(inquiry, reply);
            }
        });
    }

    private void redirect(Request.Inquire inquiry, Consumer<Response> reply) {
        reply.accept(new Response.Redirect(requests.route(inquiry.routingKey())));
    }
}
