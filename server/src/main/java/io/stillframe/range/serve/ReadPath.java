package io.stillframe.range.serve;

import static java.util.Objects.requireNonNull;

import io.stillframe.environment.Knob;
import io.stillframe.protocol.FailureKind;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Version;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.replica.PerLoop;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaServices;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.replica.ReplicaView;
import io.stillframe.range.replica.Waiter;
import io.stillframe.range.serve.ReadOutcome.Answer;
import io.stillframe.range.state.Fences;
import io.stillframe.range.state.WriteOutcome;
import io.stillframe.runtime.LoopThread;
import io.stillframe.storage.lookup.Glimpse;
import io.stillframe.trace.Stage;
import io.stillframe.trace.Trace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Decides when a read may be answered, and has {@link Reads} answer it. Most are answered on the thread that brought
 * them, after their {@link Confirmations}. The rest go to their replica's loop, to wait for their {@link EarlierWrites},
 * a lease or a seal.
 */
final class ReadPath {
    /** As long as a write may take, since a read that began again would find new writes in flight. */
    private static final Knob WRITES_PATIENCE = Knob.time("wait for earlier writes", Duration.ofSeconds(4));

    private final Duration writesPatience;
    private final ClusterClock clock;
    private final ReplicaTable replicas;
    private final Reads reads;
    private final WaitingRoom room;
    private final PerLoop<CommitWait> commitWaits;
    private final Present present;
    private final Confirmations confirmations;
    private final ReadLines lines;

    ReadPath(
            ReplicaServices services,
            ReplicaTable replicas,
            Reads reads,
            WaitingRoom room,
            PerLoop<CommitWait> commitWaits,
            Present present,
            Confirmations confirmations) {
        this.confirmations = confirmations;
        this.lines = new ReadLines(confirmations);
        this.writesPatience = services.node().durationOf(WRITES_PATIENCE);
        this.clock = services.shared().clock();
        this.replicas = replicas;
        this.reads = reads;
        this.room = room;
        this.commitWaits = commitWaits;
        this.present = present;
    }

    /** Any thread. */
    void serve(Request request, Consumer<Response> caller) {
        // The clock comes first: a write that has no mark afterwards is stamped above what it showed.
        ClusterClock.Passed passed = request instanceof Request.Get get && get.wantsValidity()
                ? clock.passed()
                : ClusterClock.Passed.NOTHING;
        Replica replica = replicas.floor(request.routingKey());
        if (replica == null) {
            caller.accept(new Response.Redirect(null));
            return;
        }
        // What is sealed is the same under any leader.
        long round = Read.sealNeededBy(request) == 0 ? confirmations.round() : Confirmations.NO_ROUND;
        serveAt(replica, new Read(request, passed, null, false, round, Trace.of(caller)), caller);
    }

    private void serveAt(Replica replica, Read read, Consumer<Response> caller) {
        start(replica, read, outcome -> {
            switch (outcome) {
                case Answer(Response refusal)
                when read.round() == Confirmations.NO_ROUND && mayBeLifted(refusal) ->
                    onceConfirmed(read, refusal, caller);
                case ReadOutcome.Held() -> {
                    read.trace().begin(Stage.KEY);
                    serveAt(replica, read.afterHolds(clock, replicas), caller);
                }
                case ReadOutcome.ExpiryUnsettled(Key key, long deadline) ->
                    room.submit(new PendingExpiry(key, deadline, read, caller));
                case ReadOutcome.Time now -> present.reveal(replica, now, caller);
                case Answer(Response response) -> {
                    read.trace().begin(Stage.COMMIT_WAIT);
                    commitWaits.of(replica).answerRead(read.request(), response, caller);
                }
            }
        });
    }

    /**
     * Any thread. Reads the newest versions of one replica's keys for a write, whose own commit wait will cover them. The
     * values may be left out. If it finds none to go on with, {@code otherwise} gets the write's outcome.
     */
    void lookUp(
            Replica replica,
            List<Key> keys,
            boolean afterEarlierWrites,
            Consumer<List<Version>> found,
            Consumer<WriteOutcome> otherwise) {
        Request get = new Request.Get(keys, Request.LATEST);
        EarlierWrites earlier = afterEarlierWrites ? null : EarlierWrites.NONE;
        Read read = new Read(get, ClusterClock.Passed.NOTHING, earlier, true, Confirmations.NO_ROUND, Trace.NONE);
        start(replica, read, outcome -> {
            switch (outcome) {
                case Answer(Response.Values values) -> found.accept(values.versions());
                case Answer(Response refusal)
                when mayBeLifted(refusal) ->
                    onceConfirmed(read, refusal, answer -> otherwise.accept(new WriteOutcome.Answer(answer)));
                case Answer(Response refusal) -> otherwise.accept(new WriteOutcome.Answer(refusal));
                case ReadOutcome.Held() -> otherwise.accept(new WriteOutcome.Held());
                case ReadOutcome.Time _, ReadOutcome.ExpiryUnsettled _ ->
                    throw new IllegalStateException("a look-up shows neither the time nor an expiry");
            }
        });
    }

    /** Whether a client would take the refusal for final, though a later leader may have opened the keys. */
    private static boolean mayBeLifted(Response response) {
        return Fences.REFUSAL.equals(response) || FailureKind.CLUSTER_CLOSED.matches(response);
    }

    /** Such a refusal speaks of the present, even if the read does not. */
    private void onceConfirmed(Read read, Response refusal, Consumer<Response> reply) {
        Key key = read.request().routingKey();
        Replica replica = replicas.floor(key);
        if (replica == null) {
            reply.accept(new Response.Redirect(null));
            return;
        }
        ReplicaView view = replica.view();
        long round = confirmations.round();
        confirmations.await(view, round, () -> {
            boolean stands = confirmations.uphold(view, round) && view.serves(key);
            reply.accept(stands ? refusal : new Response.Redirect(room.route(key)));
        });
    }

    private void start(Replica replica, Read arrived, Consumer<ReadOutcome> reply) {
        // This comes first. Until the clock has heard the round, a write without a mark may yet be stamped before the
        // read arrived.
        if (hasSeveralKeys(arrived) || !isConfirmed(replica.view(), arrived)) {
            if (awaitsConfirmations(replica, arrived, reply)) {
                return;
            }
            if (arrived.earlier() == null && !isConfirmed(replica.view(), arrived)) {
                room.submit(new PendingRead(arrived, reply));
                return;
            }
        }
        EarlierWrites earlier =
                arrived.earlier() == null ? EarlierWrites.of(arrived.request(), replica, replicas) : arrived.earlier();
        Read read = arrived.after(earlier);
        Replica awaited = earlier.awaited();
        if (awaited != null) {
            if (!read.trace().isIn(Stage.KEY)) {
                read.trace().begin(Stage.EARLIER_WRITES);
            }
            room.admit(awaited, new AfterEarlierWrites(awaited, read, reply));
        } else if (!reads.tryServe(replica, read, reply)) {
            room.submit(new PendingRead(read, reply));
        }
    }

    /** Its keys may be another replica's by now. */
    private void startAgain(Read read, Consumer<ReadOutcome> reply) {
        Replica replica = replicas.floor(read.request().routingKey());
        if (replica == null) {
            reply.accept(new Answer(new Response.Redirect(null)));
        } else {
            start(replica, read, reply);
        }
    }

    /** If so, the read starts again once it has them. A cold key is read meanwhile. */
    private boolean awaitsConfirmations(Replica replica, Read read, Consumer<ReadOutcome> reply) {
        List<ReplicaView> views = unconfirmedViews(replica, read);
        if (views.isEmpty()) {
            return false;
        }
        read.trace().begin(Stage.CONFIRM);
        Glimpse glimpse =
                views.getFirst().served().contains(read.request().routingKey()) ? reads.glimpse(read.request()) : null;
        boolean isCold = glimpse != null && glimpse.isCold();
        Read confirmed = read.afterConfirmation(glimpse);
        Unconfirmed waiting = new Unconfirmed(confirmed, reply, views.size() + (isCold ? 1 : 0));
        if (glimpse != null && isCold) {
            glimpse.fetch(waiting::countDown);
        }
        for (int i = 0; i < views.size(); i++) {
            lines.await(views.get(i), read.round(), waiting);
        }
        return true;
    }

    private static boolean hasSeveralKeys(Read read) {
        return read.request() instanceof Request.Get get && get.keys().size() > 1;
    }

    private List<ReplicaView> unconfirmedViews(Replica first, Read read) {
        ReplicaView own = first.view();
        if (read.round() == Confirmations.NO_ROUND || !hasSeveralKeys(read)) {
            return needsNoWait(own, read) ? List.of() : List.of(own);
        }
        List<ReplicaView> views = new ArrayList<>();
        views.add(own);
        for (Key key : ((Request.Get) read.request()).keys()) {
            Replica next = views.getLast().shape().span().contains(key) ? null : replicas.floor(key);
            if (next != null && next.view().serves(key)) {
                views.add(next.view());
            }
        }
        views.removeIf(view -> needsNoWait(view, read));
        return views;
    }

    private boolean needsNoWait(ReplicaView view, Read read) {
        return isConfirmed(view, read) || !view.holdsLease();
    }

    /** If so, the clock has heard what its followers could tell of the time. */
    private boolean isConfirmed(ReplicaView view, Read read) {
        if (read.round() == Confirmations.NO_ROUND) {
            return true;
        }
        boolean upheld = confirmations.uphold(view, read.round());
        if (upheld) {
            confirmations.hearTime(view, read.round());
        }
        return upheld;
    }

    /** A read that runs once for each lease that is confirmed. It goes on after the last, or after its cold key if that is later. */
    private final class Unconfirmed implements Runnable {
        private final Read read;
        private final Consumer<ReadOutcome> reply;
        private final AtomicInteger awaited;

        Unconfirmed(Read read, Consumer<ReadOutcome> reply, int awaited) {
            this.read = read;
            this.reply = reply;
            this.awaited = new AtomicInteger(awaited);
        }

        @Override
        public void run() {
            if (read.glimpse() != null) {
                read.trace().begin(Stage.STORE);
            }
            countDown();
        }

        void countDown() {
            if (awaited.decrementAndGet() == 0) {
                startAgain(read, reply);
            }
        }
    }

    /**
     * Waits at a replica that has some of a read's earlier writes. The read then goes on at the loop that brought it: with
     * hot keys a fifth of all gets wait, and the range loop has no time to answer them.
     */
    private final class AfterEarlierWrites implements Waiter, Runnable {
        private final Executor home = LoopThread.currentLoop();
        private final Replica awaited;
        private final Read read;
        private final Consumer<ReadOutcome> reply;

        AfterEarlierWrites(Replica awaited, Read read, Consumer<ReadOutcome> reply) {
            this.awaited = awaited;
            this.read = read;
            this.reply = reply;
        }

        @Override
        public void run() {
            awaited.await(this, writesPatience);
        }

        @Override
        public boolean advance(Replica replica) {
            if (requireNonNull(read.earlier()).awaited() == awaited) {
                return false;
            }
            home.execute(() -> startAgain(read, reply));
            return true;
        }

        @Override
        public boolean isConfined() {
            return true;
        }

        @Override
        public void abandon() {
            reply.accept(
                    new Answer(new Response.Redirect(room.route(read.request().routingKey()))));
        }
    }

    /** A read that waits for a lease or a seal. */
    private final class PendingRead extends Pending {
        private final Read read;
        private final Consumer<ReadOutcome> reply;

        PendingRead(Read read, Consumer<ReadOutcome> reply) {
            super(room, read.request().routingKey(), read.sealNeeded());
            this.reply = reply;
            this.read = read;
            read.trace().begin(Stage.LEASE);
        }

        @Override
        boolean tryAt(Replica replica) {
            replica.seal(notBefore);
            if (awaitsConfirmations(replica, read, this::onOutcome)) {
                return true;
            }
            if (read.earlier() != null) {
                return reads.tryServe(replica, read, this::onOutcome);
            }
            boolean serves = replica.view().serves(key);
            if (serves) {
                start(replica, read, this::onOutcome);
            }
            return serves;
        }

        private void onOutcome(ReadOutcome outcome) {
            if (outcome instanceof Answer(Response response)) {
                answer(response);
            } else {
                reply.accept(outcome);
            }
        }

        @Override
        void send(Response response) {
            reply.accept(new Answer(response));
        }
    }

    /** A get that waits until the range of one of its keys is sealed at that key's deadline. See {@link Expiry}. */
    private final class PendingExpiry extends Pending {
        private final Read read;
        private final Consumer<Response> reply;

        PendingExpiry(Key key, long deadline, Read read, Consumer<Response> reply) {
            super(room, key, deadline);
            this.reply = reply;
            this.read = read.afterDeadline(deadline, clock);
            read.trace().begin(Stage.LEASE);
        }

        @Override
        boolean tryAt(Replica replica) {
            replica.seal(notBefore);
            Replica first = replicas.floor(read.request().routingKey());
            if (first == null || replica.view().appliedAt() < notBefore) {
                return false;
            }
            serveAt(first, read, reply);
            return true;
        }

        /** The key may not be the one that the client routes by, and the deadline is no timestamp of the client's. */
        @Override
        void send(Response refusal) {
            reply.accept(new Response.Redirect(room.route(read.request().routingKey())));
        }
    }
}
