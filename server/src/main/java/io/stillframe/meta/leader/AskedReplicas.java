package io.stillframe.meta.leader;

import io.stillframe.meta.placement.Directory;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** The replicas that ranges have been asked to add, and that the directory may not show yet. A drain must wait for them too. */
final class AskedReplicas {
    /** A request that has failed may yet take effect. This leaves time for its timeout, an election and a report. */
    private static final Duration DOUBT = Duration.ofSeconds(10);

    private record Asked(long rangeId, int node) {}

    private final Loop loop;
    private final Directory directory;
    private final Map<Asked, Long> untilNanos = new HashMap<>();

    AskedReplicas(Loop loop, Directory directory) {
        this.loop = loop;
        this.directory = directory;
    }

    void onAsked(long rangeId, int node) {
        forgetOld();
        untilNanos.put(new Asked(rangeId, node), loop.nanoTime() + DOUBT.toNanos());
    }

    void onAnswered(long rangeId, int node) {
        if (directory.holdings(node).rangeIds().contains(rangeId)) {
            untilNanos.remove(new Asked(rangeId, node));
        }
    }

    /** The node's replicas, with those that may be on their way. */
    int heldOrComing(int node) {
        forgetOld();
        Set<Long> held = directory.holdings(node).rangeIds();
        return held.size()
                + (int) untilNanos.keySet().stream()
                        .filter(asked -> asked.node() == node && !held.contains(asked.rangeId()))
                        .count();
    }

    private void forgetOld() {
        untilNanos.values().removeIf(until -> until - loop.nanoTime() < 0);
    }
}
