package io.stillframe.range.reshape;

import io.stillframe.environment.Knob;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.raft.Leadership;
import io.stillframe.range.health.Reluctance;
import io.stillframe.range.health.Ruling;
import io.stillframe.range.peer.Liveness;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.NodeHealth;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaSets;
import io.stillframe.range.replica.ReplicaWalk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Gives this node's leases away for as long as it refuses them, or other voters are better placed. */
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

    private final Liveness liveness;
    private final NodeHealth health;
    private final ReplicaSets sets;
    private final List<CompletableFuture<Void>> waiting = new ArrayList<>();
    private IntPredicate hasFullDisk = _ -> false;
    private long refusingSinceNanos;
    private long reluctantSinceNanos;
    private boolean tooSlowToHandOver;

    /** The key at which the next tick goes on, and whether this lap of the leaders has met a handover. */
    private Key nextKey = Key.EMPTY;

    private boolean lapHasHandovers;

    public LeaseShedder(LocalNode node, Liveness liveness, NodeHealth health, ReplicaSets sets) {
        this.sets = sets;
        this.node = node;

        this.liveness = liveness;
        this.health = health;
    }

    public void setRefusing(boolean refuse, CompletableFuture<Void> done) {
        health.setRefusesLeases(refuse);
        refusingSinceNanos = node.loop().nanoTime();
        nextKey = Key.EMPTY;
        lapHasHandovers = false;
        waiting.add(done);
        node.loop().schedule(PATIENCE, () -> done.complete(null));
        tick();
    }

    /** A refusal comes by {@link #setRefusing}, since it has other reasons too. */
    public void follow(Ruling ruling) {
        tooSlowToHandOver = ruling.grade() == Ruling.Grade.FAILING;
        if (ruling.reluctance() != health.reluctance()) {
            health.setReluctance(ruling.reluctance());
            reluctantSinceNanos = node.loop().nanoTime();
        }
    }

    public void watchFullDisks(IntPredicate isFull) {
        hasFullDisk = isFull;
    }

    public void tick() {
        if (!health.refusesLeases() && health.reluctance() != Reluctance.NONE) {
            yieldLeases();
        }
        if (!health.refusesLeases() || (shed() && node.loop().nanoTime() - refusingSinceNanos > NOTICE_NANOS)) {
            waiting.forEach(done -> done.complete(null));
            waiting.clear();
        }
    }

    /** Returns whether no lease is left that can go. */
    private boolean shed() {
        return visitLeaders((replica, leadership) -> {
            if (tooSlowToHandOver && othersCanElect(replica)) {
                replica.raft.standAside(LINK_REOPENED);
                return false;
            }
            return handOver(replica, leadership) || maySoonHaveHeir(replica);
        });
    }

    /**
     * Takes the next slice of the leaders, or fewer if many handovers are under way. Returns whether that ends a lap which
     * met none.
     */
    private boolean visitLeaders(BiPredicate<Replica, Leadership> isHandingOver) {
        int limit = ReplicaWalk.sliceSize(node);
        List<Replica> slice = sets.leadersFrom(nextKey, limit + 1);
        Replica meta = sets.metaLeader();
        Leadership ofMeta = meta == null ? null : meta.raft.leadership();
        lapHasHandovers |= meta != null && ofMeta != null && isHandingOver.test(meta, ofMeta);
        int underWay = 0;
        for (int i = 0; i < slice.size(); i++) {
            Replica replica = slice.get(i);
            if (i == limit || underWay >= node.valueOf(HANDOVERS_PER_TICK)) {
                // At the limit of handovers it comes back to the same ones, so that no more begin until they end.
                nextKey = underWay < node.valueOf(HANDOVERS_PER_TICK) ? replica.start : nextKey;
                return false;
            }
            Leadership leadership = replica.raft.leadership();
            if (leadership != null && isHandingOver.test(replica, leadership)) {
                underWay++;
                lapHasHandovers = true;
            }
        }
        boolean clean = !lapHasHandovers;
        nextKey = Key.EMPTY;
        lapHasHandovers = false;
        return clean;
    }

    /** A lease that was handed to this node although that was known to be reluctant stays, as an operator may want it to. */
    private void yieldLeases() {
        boolean isNews = node.loop().nanoTime() - reluctantSinceNanos < Liveness.PROMISE.toNanos();
        visitLeaders((replica, leadership) -> (isNews || replica.raft.imposedBy() == RangeDescriptor.NO_NODE)
                && handOverTo(replica, leadership, this::isReadyToLeadInstead, false));
    }

    /** While only its zone speaks against this node, balancing brings a node that has just returned in by steps. */
    private boolean isReadyToLeadInstead(int voter) {
        return health.yieldsTo(voter, liveness)
                && (health.reluctance() == Reluctance.DISTANT
                        || !liveness.hasComeOrGoneWithin(voter, node.durationOf(WARM_UP)));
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
        return handOverTo(
                replica, leadership, eligible, leadership.failedHandovers() >= TRIALS_MAX || replica.isStalled());
    }

    private boolean handOverTo(
            Replica replica, Leadership leadership, Predicate<Integer> eligible, boolean regardless) {
        if (replica.changer() == null && !replica.isStalled()) {
            return true;
        }
        List<Integer> fit = replica.raft.members().voters().stream()
                .filter(voter -> voter != node.id() && eligible.test(voter))
                .filter(leadership::isCaughtUp)
                .toList();
        Reluctance least = fit.stream()
                .map(liveness::reluctanceOf)
                .min(Comparator.naturalOrder())
                .orElse(Reluctance.NONE);
        List<Integer> keenest = fit.stream()
                .filter(voter -> liveness.reluctanceOf(voter) == least)
                .toList();
        List<Integer> warm = keenest.stream()
                .filter(voter -> !liveness.hasComeOrGoneWithin(voter, node.durationOf(WARM_UP)))
                .toList();
        List<Integer> heirs = warm.isEmpty() ? keenest : warm;
        if (heirs.isEmpty()) {
            return false;
        }
        int heir = heirs.get(node.random().nextInt(heirs.size()));
        return regardless ? leadership.handOverRegardless(heir) : leadership.handOver(heir);
    }
}
