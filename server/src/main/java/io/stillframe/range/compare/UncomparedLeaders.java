package io.stillframe.range.compare;

import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.state.Trust;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** This node's leaders that cannot be copied for want of a confirmed state, and those that an operator has vouched for. */
final class UncomparedLeaders {
    /** Nodes that start together are not worth a warning. */
    private static final long QUIET_NANOS = Duration.ofSeconds(5).toNanos();

    /** A copy that is still needed is tried again sooner than this. */
    private static final long PAUSE_NANOS = Duration.ofSeconds(30).toNanos();

    private record Spell(long firstNanos, long lastNanos) {}

    private final LocalNode node;
    private final Map<Replica, Spell> waiting = new LinkedHashMap<>();
    private final Set<Replica> vouchedFor = new LinkedHashSet<>();

    UncomparedLeaders(LocalNode node) {
        this.node = node;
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
        waiting.values().removeIf(spell -> node.loop().nanoTime() - spell.lastNanos() > PAUSE_NANOS);
        waiting.keySet().removeIf(UncomparedLeaders::isOut);
        vouchedFor.removeIf(UncomparedLeaders::isOut);
    }

    private static boolean isOut(Replica replica) {
        return !replica.hasData() || replica.trust().isUnfit();
    }
}
