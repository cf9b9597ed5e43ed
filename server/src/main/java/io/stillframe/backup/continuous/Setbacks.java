package io.stillframe.backup.continuous;

import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** The nodes that have lately held a round up. A round is too short to learn that for itself. */
final class Setbacks {
    private static final Duration REMEMBER_FOR = Duration.ofMinutes(5);

    private final Loop loop;
    private final Map<Integer, Long> latestNanos = new HashMap<>();

    Setbacks(Loop loop) {
        this.loop = loop;
    }

    void add(int node) {
        latestNanos.put(node, loop.nanoTime());
    }

    /** Zero for a node without one. Otherwise the newer its setback, the higher. */
    long distrustOf(int node) {
        Long nanos = latestNanos.get(node);
        return nanos == null ? 0 : Math.max(0, REMEMBER_FOR.toNanos() - (loop.nanoTime() - nanos));
    }
}
