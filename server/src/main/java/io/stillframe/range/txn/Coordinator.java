package io.stillframe.range.txn;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.KeyLines;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.TryId;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.hold.CommitStamps;
import io.stillframe.range.hold.Decision;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.serve.Proposal;
import io.stillframe.range.serve.Requests;
import io.stillframe.range.state.LogCommand;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The transactions whose anchors this node leads. Only its own loop uses it, but where a method says otherwise. */
final class Coordinator {
    private static final Duration SWEEP = Duration.ofMillis(50);

    final Loop loop;
    final ReplicaTable replicas;
    final Requests requests;
    final ClusterClock clock;
    final HoldRoom room;
    final KeyLines lines = new KeyLines();
    private final LocalNode node;
    private final Courier courier;
    private final Set<Transaction> unanswered = new LinkedHashSet<>();

    /** The tries that may yet commit, and the decisions that are being passed on. */
    private final Set<TryId> live = ConcurrentHashMap.newKeySet();

    private final Map<Replica, List<TryId>> toForget = new LinkedHashMap<>();
    private @Nullable RandomGenerator random;
    private @Nullable CommitStamps stamps;
    private long lastNumber;
    private long lastSerial;
    private boolean sweeping;

    Coordinator(
            Courier courier,
            ReplicaTable replicas,
            Requests requests,
            ClusterClock clock,
            LocalNode node,
            HoldRoom room) {
        this.room = room;
        this.courier = courier;
        this.loop = courier.loop();
        this.replicas = replicas;
        this.requests = requests;
        this.clock = clock;
        this.node = node;
    }

    /** Any thread. */
    void begin(Request.Attempt attempt, Consumer<Response> reply, Followers.Place place) {
        Transaction transaction = new Transaction(this, attempt, reply, place);
        loop.execute(() -> {
            unanswered.add(transaction);
            sweepSoon();
            transaction.begin(++lastSerial);
        });
    }

    void onAnswered(Transaction transaction) {
        unanswered.remove(transaction);
    }

    RandomGenerator random() {
        random = random == null ? node.environment().newRandom() : random;
        return random;
    }

    CommitStamps stamps() {
        stamps = stamps == null ? new CommitStamps(node.id(), random().nextLong()) : stamps;
        return stamps;
    }

    TryId beginTry() {
        TryId id = stamps().idOf(++lastNumber, clock.tags());
        live.add(id);
        return id;
    }

    void endTry(TryId id) {
        live.remove(id);
    }

    /** Any thread. */
    boolean isLive(TryId id) {
        return live.contains(id);
    }

    /** Passes on a decision that another leader, or another run of this node, has left. */
    void adopt(Decision decision) {
        if (live.add(decision.id())) {
            decision.parts().forEach(Resolution.begin(this, decision)::tell);
        }
    }

    /** If the entry misses the decision, as after a split, that is adopted and forgotten again. */
    void forget(Decision decision) {
        Replica replica = replicas.floor(decision.anchor());
        if (replica == null) {
            endTry(decision.id());
        } else {
            toForget.computeIfAbsent(replica, _ -> new ArrayList<>()).add(decision.id());
            sweepSoon();
        }
    }

    boolean leads(Key key) {
        Replica replica = replicas.floor(key);
        return replica != null && replica.view().serves(key);
    }

    /** The answer comes on the loop, and never before this returns. */
    void send(Request request, Consumer<Response> then) {
        if (!leads(request.routingKey())) {
            sendAway(request, then);
            return;
        }
        courier.serveHere(
                request,
                answer -> loop.execute(() -> {
                    if (answer instanceof Response.Redirect) {
                        sendAway(request, then);
                    } else {
                        then.accept(answer);
                    }
                }));
    }

    private void sendAway(Request request, Consumer<Response> then) {
        courier.send(request)
                .whenComplete((answer, failure) -> loop.execute(() -> then.accept(
                        failure == null
                                ? answer
                                : new Response.Failure(Futures.codeOf(failure), Futures.messageOf(failure)))));
    }

    private void sweepSoon() {
        if (!sweeping) {
            sweeping = true;
            loop.schedule(SWEEP, this::sweep);
        }
    }

    private void sweep() {
        sweeping = false;
        toForget.forEach((replica, ids) -> requests.propose(
                new Proposal(new LogCommand.Forget(replica.start, ids), 0),
                _ -> loop.execute(() -> ids.forEach(this::endTry))));
        toForget.clear();
        List.copyOf(unanswered).forEach(Transaction::checkTime);
        if (!unanswered.isEmpty()) {
            sweepSoon();
        }
    }
}
