package io.stillframe.range.compare;

import io.stillframe.raft.Leadership;
import io.stillframe.range.peer.PeerMessage.HashAnswer;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.state.Trust;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * This node's leaders that cannot be copied for want of a confirmed state. One waits only while some voter might still confirm or
 * contradict it, and no operator has vouched for it.
 */
final class UncomparedLeaders {
    /** Nodes that start together are not worth a warning. */
    private static final long QUIET_NANOS = Duration.ofSeconds(5).toNanos();

    /** A copy that is still needed is tried again sooner than this. */
    private static final long PAUSE_NANOS = Duration.ofSeconds(30).toNanos();

    private static final long ABSTENTION_HOLDS_NANOS = Duration.ofSeconds(5).toNanos();

    private record Voter(long rangeId, int node) {}

    private record Spell(long firstNanos, long lastNanos) {}

    private final LocalNode node;
    private final Map<Replica, Spell> waiting = new LinkedHashMap<>();
    private final Set<Replica> vouchedFor = new LinkedHashSet<>();
    private final Map<Voter, Long> abstainedNanos = new LinkedHashMap<>();
    private final IntPredicate isLost;

    UncomparedLeaders(LocalNode node, IntPredicate isLost) {
        this.node = node;
        this.isLost = isLost;
    }

    /** A voter whose removal is logged is sent no more entries, so one that is behind stays so. */
    void onAnswer(Replica replica, int from, HashAnswer answer) {
        if (answer.index() == HashAnswer.ABSTAINS
                || (answer.index() < replica.appliedIndex()
                        && !replica.raft.members().contains(from))) {
            abstainedNanos.put(new Voter(answer.rangeId(), from), node.loop().nanoTime());
        } else {
            onWitness(answer.rangeId(), from);
        }
    }

    void onWitness(long rangeId, int member) {
        abstainedNanos.remove(new Voter(rangeId, member));
    }

    /**
     * The other voters that have not been shown to be unable ever to apply this leader's last writes to a state of their own.
     * One whose promotion is only logged counts if that can be committed without a copy.
     */
    List<Integer> possibleWitnesses(Replica replica, Leadership leadership) {
        Predicate<Integer> isAble = voter -> voter != node.id()
                && !isLost.test(voter)
                && !leadership.isBeyondLog(voter)
                && !abstainedNanos.containsKey(new Voter(replica.id, voter));
        List<Integer> logged = replica.raft.members().voters();
        boolean mayApplyMore = replica.appliedIndex() < replica.raft.commit()
                || 2 * (1 + logged.stream().filter(isAble).count()) > logged.size();
        return Stream.concat(replica.descriptor().voters().stream(), mayApplyMore ? logged.stream() : Stream.empty())
                .distinct()
                .filter(isAble)
                .toList();
    }

    void onCopyWanted(Replica replica) {
        long now = node.loop().nanoTime();
        waiting.merge(replica, new Spell(now, now), (spell, _) -> new Spell(spell.firstNanos(), now));
    }

    /** The operator's word also covers what the replica applies until there is a majority to compare it with. */
    void vouchFor(Replica replica) {
        waiting.remove(replica);
        vouchedFor.add(replica);
    }

    void onMajority(Replica replica) {
        waiting.remove(replica);
        vouchedFor.remove(replica);
    }

    boolean isVouchedFor(Replica replica) {
        return vouchedFor.contains(replica);
    }

    boolean isWaiting(Replica replica) {
        Spell spell = waiting.get(replica);
        return spell != null
                && spell.lastNanos() - spell.firstNanos() > QUIET_NANOS
                && replica.trust() == Trust.TRUSTED;
    }

    List<Long> waitingIds() {
        return waiting.keySet().stream()
                .filter(this::isWaiting)
                .map(replica -> replica.id)
                .toList();
    }

    void tick() {
        abstainedNanos.values().removeIf(nanos -> node.loop().nanoTime() - nanos > ABSTENTION_HOLDS_NANOS);
        waiting.values().removeIf(spell -> node.loop().nanoTime() - spell.lastNanos() > PAUSE_NANOS);
        waiting.keySet().removeIf(UncomparedLeaders::isOut);
        vouchedFor.removeIf(UncomparedLeaders::isOut);
    }

    private static boolean isOut(Replica replica) {
        return !replica.hasData() || replica.trust().isUnfit();
    }
}
