package io.stillframe.range.reshape;

import io.stillframe.environment.Knob;
import io.stillframe.raft.Leadership;
import io.stillframe.range.peer.Liveness;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.NodeHealth;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Gives this node's leases away for as long as it refuses them. */
public final class LeaseShedder {
    /** A few at a time, so that each range's pause is one quick election and not a wait behind thousands. */
    private static final Knob HANDOVERS_PER_TICK = Knob.limit("handovers at once", 200);

    /** Each may take a second. After these, a slow heir is better than the failover that would follow the stop. */
    private static final int TRIALS_MAX = 2;

    /** Until a heartbeat has told the peers of the refusal, a lease may still be on its way here. */
    private static final long NOTICE_NANOS = Duration.ofMillis(200).toNanos();

    /** A resignation may wait that long behind a lost packet. Winning again meanwhile would only stall the next link. */
    private static final Duration LINK_REOPENED = Duration.ofSeconds(2);

    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /** In a rolling restart, the node before this one still runs cold code, and would get many leases at once. */
    private static final Knob WARM_UP = Knob.time("warm-up of an heir", Duration.ofSeconds(15), Duration.ofMillis(10));

    private final LocalNode node;
    private final ReplicaTable replicas;
    private final Liveness liveness;
    private final NodeHealth health;
    private final List<CompletableFuture<Void>> waiting = new ArrayList<>();
    private IntPredicate hasFullDisk = _ -> false;
    private long refusingSinceNanos;
    private boolean tooSlowToHandOver;

    public LeaseShedder(LocalNode node, ReplicaTable replicas, Liveness liveness, NodeHealth health) {
        this.node = node;
        this.replicas = replicas;
        this.liveness = liveness;
        this.health = health;
    }

    public void setRefusing(boolean refuse, CompletableFuture<Void> done) {
        health.setRefusesLeases(refuse);
        refusingSinceNanos = node.loop().nanoTime();
        waiting.add(done);
        node.loop().schedule(PATIENCE, () -> done.complete(null));
        tick();
    }

    public void setTooSlowToHandOver(boolean tooSlow) {
        tooSlowToHandOver = tooSlow;
    }

    public void watchFullDisks(IntPredicate isFull) {
        hasFullDisk = isFull;
    }

    public void tick() {
        if (!health.refusesLeases() || (shed() == 0 && node.loop().nanoTime() - refusingSinceNanos > NOTICE_NANOS)) {
            waiting.forEach(done -> done.complete(null));
            waiting.clear();
        }
    }

    /** Returns how many handovers are under way. */
    private int shed() {
        int underWay = 0;
        for (Replica replica : replicas.all()) {
            Leadership leadership = replica.raft.leadership();
            if (leadership != null && tooSlowToHandOver && othersCanElect(replica)) {
                replica.raft.standAside(LINK_REOPENED);
            } else if (leadership != null
                    && underWay < node.valueOf(HANDOVERS_PER_TICK)
                    && (handOver(replica, leadership) || maySoonHaveHeir(replica))) {
                underWay++;
            }
        }
        return underWay;
    }

    /** They need not be caught up, and may lag because of this very leader. Some of a majority has all that is committed. */
    private boolean othersCanElect(Replica replica) {
        return replica.raft.members().voters().stream()
                        .filter(voter -> voter != node.id() && !liveness.refusesLeases(voter))
                        .filter(voter -> voter != replica.raft.imposedBy() && liveness.seemsAlive(voter))
                        .count()
                >= replica.raft.members().majority();
    }

    /** Just after a split or an election, no follower counts as caught up yet. */
    private boolean maySoonHaveHeir(Replica replica) {
        return refusalIsNews()
                && replica.raft.members().voters().stream()
                        .anyMatch(voter -> liveness.seemsAlive(voter) && !liveness.refusesLeases(voter));
    }

    private boolean refusalIsNews() {
        return health.refusesLeases() && node.loop().nanoTime() - refusingSinceNanos < Liveness.PROMISE.toNanos();
    }

    /**
     * Whether the lease is on its way to a voter that is caught up and takes leases. It does not go back to one that
     * had to {@link #abdicate}. But one that has just handed it over may only not have heard yet that this node refuses.
     */
    public boolean handOver(Replica replica, Leadership leadership) {
        boolean refusalIsNews = refusalIsNews();
        return handOverTo(
                replica,
                leadership,
                voter -> !liveness.refusesLeases(voter) && (refusalIsNews || voter != replica.raft.imposedBy()));
    }

    /**
     * For a leader that cannot serve. An heir that refuses leases is better than none. But a full one takes no writes,
     * so it is passed over while this leader does.
     */
    public void abdicate(Replica replica, Leadership leadership) {
        if (!handOverTo(replica, leadership, voter -> !liveness.refusesLeases(voter))) {
            List<Integer> voters = replica.raft.members().voters();
            long full = voters.stream().filter(hasFullDisk::test).count();
            boolean takesWrites = !replica.isStalled() && !hasFullDisk.test(node.id()) && 2 * full < voters.size();
            handOverTo(replica, leadership, voter -> !takesWrites || !hasFullDisk.test(voter));
        }
    }

    private boolean handOverTo(Replica replica, Leadership leadership, Predicate<Integer> eligible) {
        if (replica.changer() == null && !replica.isStalled()) {
            return true;
        }
        List<Integer> fit = replica.raft.members().voters().stream()
                .filter(voter -> voter != node.id() && eligible.test(voter))
                .filter(leadership::isCaughtUp)
                .toList();
        List<Integer> warm = fit.stream()
                .filter(voter -> !liveness.hasComeOrGoneWithin(voter, node.durationOf(WARM_UP)))
                .toList();
        List<Integer> heirs = warm.isEmpty() ? fit : warm;
        if (heirs.isEmpty()) {
            return false;
        }
        int heir = heirs.get(node.random().nextInt(heirs.size()));
        return (leadership.failedHandovers() < TRIALS_MAX && !replica.isStalled())
                ? leadership.handOver(heir)
                : leadership.handOverRegardless(heir);
    }
}
