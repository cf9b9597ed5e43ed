package io.stillframe.range.txn;

import io.stillframe.environment.NodeMemory;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Write;
import io.stillframe.range.apply.StoreWriter;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaServices;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.replica.ReplicaView;
import io.stillframe.range.serve.Requests;
import io.stillframe.storage.Store;
import io.stillframe.trace.Stage;
import io.stillframe.trace.Trace;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The way in for requests: it takes those that need other ranges, and passes the rest on. */
public final class Transactions {
    private final LocalNode node;
    private final ReplicaTable replicas;
    private final Requests requests;
    private final Coordinator coordinator;
    private final Participant participant;
    private final Inquiries inquiries;
    private final Recovery recovery;
    private final Followers followers = new Followers();

    public Transactions(
            ReplicaServices services,
            ReplicaTable replicas,
            Requests requests,
            Store store,
            StoreWriter writer,
            Courier courier) {
        this.node = services.node();
        this.replicas = replicas;
        this.requests = requests;
        ClusterClock clock = services.shared().clock();
        HoldRoom room = new HoldRoom(node.environment().memory().budget(NodeMemory.Share.TRANSACTIONS));
        coordinator = new Coordinator(courier, replicas, requests, clock, node, room);
        participant = new Participant(requests, store, room);
        inquiries = new Inquiries(replicas, requests, writer, clock, coordinator::isLive);
        recovery = new Recovery(node, writer, coordinator, room);
    }

    /** Any thread. */
    public @Nullable Route route(Key key) {
        return requests.route(key);
    }

    /** Any thread. */
    public void serve(Request request, Consumer<Response> reply) {
        if (requests.unloaded.holdBack(request, reply)) {
            return;
        }
        if (request instanceof Request.Attempt attempt) {
            serveAttempt(attempt, reply);
        } else if (request instanceof Request.OfTransaction step) {
            switch (step) {
                case Request.Prepare prepare -> participant.prepare(prepare, reply);
                case Request.HoldSpan hold -> participant.holdSpan(hold, reply);
                case Request.Resolve resolve -> participant.resolve(resolve, reply);
                case Request.Inquire inquiry -> node.loop().execute(() -> inquiries.answer(inquiry, reply));
            }
        } else {
            requests.serve(request, reply);
        }
    }

    private void serveAttempt(Request.Attempt attempt, Consumer<Response> reply) {
        if (needsCoordinator(attempt)) {
            coordinator.begin(attempt, reply, followers.reserve(attempt));
        } else if (followers.mayHaveToWait(attempt)) {
            serveInTurn(attempt, reply);
        } else {
            requests.serve(attempt, reply);
        }
    }

    /** The attempt is sent back if meanwhile the clock by which it expires is set back, or a split divides its keys. */
    private void serveInTurn(Request.Attempt attempt, Consumer<Response> reply) {
        Followers.Place place = followers.reserve(attempt);
        Trace.of(reply).begin(Stage.KEY);
        long lostBeforeNanos = coordinator.clock.lostNanos();
        long round = requests.confirmations.round();
        Runnable goOn = () -> {
            if (!place.hasTurn()) {
                return;
            }
            if (coordinator.clock.lostNanos() != lostBeforeNanos || needsCoordinator(attempt)) {
                reply.accept(new Response.Redirect(route(attempt.routingKey())));
            } else {
                requests.attempt(attempt, round, reply);
            }
            place.leave();
        };
        coordinator.loop.execute(() -> {
            place.take(goOn);
            goOn.run();
        });
    }

    /** The ordinary way refuses or redirects a write across ranges that this node cannot coordinate. */
    private boolean needsCoordinator(Request.Attempt attempt) {
        Write write = attempt.write();
        Replica replica = write.crossesGroups() ? replicas.floor(write.routingKey()) : null;
        if (replica == null) {
            return false;
        }
        ReplicaView view = replica.view();
        boolean liesInOneRange = write.scans().isEmpty() && write.liesIn(view.served());
        // Before a merge, an earlier attempt may have been a transaction that the repair cut in half.
        return view.serves(write.routingKey())
                && (!liesInOneRange || Transaction.predatesRepair(attempt, view))
                && requests.refusalIfInFuture(Math.max(attempt.issuedAt(), attempt.after())) == null;
    }

    /** For the range loop. The replica has applied entries, or has a new state. */
    public void onChanged(Replica replica) {
        recovery.onChanged(replica);
        requests.unloaded.onChanged(replica);
    }
}
