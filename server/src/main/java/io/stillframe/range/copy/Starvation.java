package io.stillframe.range.copy;

import io.stillframe.range.replica.Replica;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The replicas for whose entries or copies the disk has no room. The deletes that would make room are among those
 * entries, so in the end such replicas give their data up, one at a time, and are copied again.
 */
public final class Starvation {
    /** Time for GC or an operator to make room, after which the log would do. */
    private static final long PATIENCE_NANOS = Duration.ofMinutes(1).toNanos();

    /** A leader asks again far sooner than this, and one replica's room shows sooner too. */
    private static final long PAUSE_NANOS = Duration.ofSeconds(5).toNanos();

    private record Spell(long firstNanos, long lastNanos) {}

    private final Loop loop;
    private final Map<Replica, Spell> spells = new LinkedHashMap<>();
    private long discardedNanos;

    public Starvation(Loop loop) {
        this.loop = loop;
        discardedNanos = loop.nanoTime();
    }

    public void onTurnedAway(Replica replica) {
        long now = loop.nanoTime();
        spells.merge(replica, new Spell(now, now), (spell, _) -> new Spell(spell.firstNanos(), now));
    }

    /** Those that should give their data up, as soon as their leaders can spare them. */
    List<Replica> due() {
        spells.values().removeIf(spell -> loop.nanoTime() - spell.lastNanos() > PAUSE_NANOS);
        return spells.keySet().stream()
                .filter(replica -> !replica.shape().isRemnant() && isDue(replica))
                .toList();
    }

    boolean isDue(Replica replica) {
        Spell spell = spells.get(replica);
        return spell != null
                && replica.hasData()
                && spell.lastNanos() - spell.firstNanos() > PATIENCE_NANOS
                && loop.nanoTime() - discardedNanos > PAUSE_NANOS;
    }

    void onDiscarded(Replica replica) {
        spells.remove(replica);
        discardedNanos = loop.nanoTime();
    }
}
