package io.stillframe.range.serve;

import static java.util.Objects.requireNonNullElse;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Response;
import io.stillframe.range.Ranges.LeaseTime;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.replica.NodeServices;
import io.stillframe.range.replica.PerLoop;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.replica.Waiter;
import io.stillframe.runtime.LoopThread;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells clients the time. A time that was shown never comes again: it has passed on every node, and so little of it is in no
 * log that a start after a power cut waits it out. A busy node's own entries see to that. An idle one seals a range. Any
 * thread may use this. See {@code journal/time-after-an-outage.md}.
 */
final class Present {
    /** As long as a write may take, since a request that began again would need a later seal. */
    private static final Duration SEAL_PATIENCE = Duration.ofSeconds(4);

    /** Any range that is not stuck will do for a seal, so only some neighbours are compared. */
    private static final int SEALERS_COMPARED = 64;

    private static final LeaseTime UNKNOWN = new LeaseTime(0, List.of());

    private final ReplicaTable replicas;
    private final ClusterClock clock;
    private final HeldLeases leases;
    private final WaitingRoom room;
    private final PerLoop<CommitWait> commitWaits;

    Present(NodeServices shared, WaitingRoom room, PerLoop<CommitWait> commitWaits, Confirmations confirmations) {
        this.replicas = shared.walk().replicas();
        this.clock = shared.clock();
        this.leases = new HeldLeases(shared, confirmations);
        this.room = room;
        this.commitWaits = commitWaits;
    }

    /** Passes on a time that the replica has chosen as leaseholder, or else a redirect or a refusal. */
    void reveal(Replica replica, ReadOutcome.Time now, Consumer<Response> reply) {
        if (clock.outlastsPowerCut(now.timestamp())) {
            oncePassed(replica, now, reply);
        } else {
            Replica sealer = awaitsWrite(replica) ? requireNonNullElse(liveliestNear(replica.start), replica) : replica;
            boolean mayBeStuck = awaitsWrite(sealer);
            room.admit(sealer, () -> sealer.await(new AfterSeal(now, mayBeStuck, reply), SEAL_PATIENCE));
        }
    }

    CompletableFuture<LeaseTime> ofLeases(Executor callersLoop) {
        return leases.confirm()
                .thenComposeAsync(
                        round -> leases.timeFrom(clock.present(), round, callersLoop), LoopThread.currentLoop())
                .thenCompose(this::reveal);
    }

    private CompletableFuture<LeaseTime> reveal(LeaseTime time) {
        Replica liveliest = time.spans().isEmpty()
                ? null
                : liveliestNear(time.spans().getFirst().start());
        if (time.timestamp() == ClusterClock.UNKNOWN || liveliest == null) {
            return CompletableFuture.completedFuture(UNKNOWN);
        }
        CompletableFuture<LeaseTime> revealed = new CompletableFuture<>();
        reveal(
                liveliest,
                new ReadOutcome.Time(time.timestamp(), liveliest.view().served()),
                outcome -> revealed.complete(outcome instanceof Response.Done ? time : UNKNOWN));
        return revealed;
    }

    private @Nullable Replica liveliestNear(Key key) {
        return replicas.around(key, SEALERS_COMPARED).stream()
                .filter(replica -> replica.view().holdsLease())
                .reduce(Present::livelier)
                .orElse(null);
    }

    private static Replica livelier(Replica one, Replica other) {
        return liveliness(other) > liveliness(one) ? other : one;
    }

    /** The one that last applied an entry is the least likely to be stuck. */
    private static long liveliness(Replica replica) {
        return awaitsWrite(replica) ? 0 : replica.view().appliedAt();
    }

    /** Followers with full disks take a seal, but not one that comes behind a write. */
    private static boolean awaitsWrite(Replica replica) {
        return !replica.hasApplied(replica.marks.newest());
    }

    private void oncePassed(Replica replica, ReadOutcome.Time now, Consumer<Response> reply) {
        commitWaits
                .of(replica)
                .onceRevealable(
                        now.timestamp(), () -> reply.accept(new Response.Done(now.timestamp(), now.range())), reply);
    }

    private final class AfterSeal implements Waiter {
        private final ReadOutcome.Time now;
        private final boolean mayBeStuck;
        private final Consumer<Response> reply;

        AfterSeal(ReadOutcome.Time now, boolean mayBeStuck, Consumer<Response> reply) {
            this.mayBeStuck = mayBeStuck;
            this.now = now;
            this.reply = reply;
        }

        @Override
        public boolean advance(Replica replica) {
            if (clock.outlastsPowerCut(now.timestamp())) {
                oncePassed(replica, now, reply);
            } else if (replica.view().holdsLease()) {
                replica.seal(now.timestamp());
                if (mayBeStuck) {
                    clock.saveOn(replica.descriptor().voters(), now.timestamp());
                }
                return false;
            } else {
                abandon();
            }
            return true;
        }

        @Override
        public boolean isConfined() {
            return true;
        }

        @Override
        public void abandon() {
            reply.accept(new Response.Redirect(room.route(now.range().start())));
        }
    }
}
