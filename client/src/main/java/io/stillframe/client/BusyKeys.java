package io.stillframe.client;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Step;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts by key the transactions that a node is sending on for its callers. Many on one key may be slow because they wait
 * for each other at its range, which says nothing of that range's node. See journal/waiting-for-keys.md.
 */
final class BusyKeys {
    private static final int BUSY_FROM = 2;

    private final Map<Key, Integer> unfinished = new HashMap<>();

    /** Returns whether some of their keys were busy already. */
    boolean add(List<Step> steps) {
        boolean busy = false;
        for (Step step : steps) {
            busy |= unfinished.getOrDefault(step.key(), 0) >= BUSY_FROM;
        }
        steps.forEach(step -> unfinished.merge(step.key(), 1, Integer::sum));
        return busy;
    }

    void remove(List<Step> steps) {
        steps.forEach(
                step -> unfinished.computeIfPresent(step.key(), (unused, count) -> count == 1 ? null : count - 1));
    }
}
