package io.stillframe.client;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A client's unfinished transactions, by key. No one range sees all the writes that a transaction must follow, so the
 * client holds a write back until those have finished. Writes that only add to a key do not wait for each other.
 *
 * <p>Keys of the anchor's group are left to {@link Session}'s queues, since the anchor's range does see their writes.
 */
final class TransactionOrder {
    private final Map<Key, NavigableMap<Long, WriteOperation<?>>> adding = new HashMap<>();
    private final Map<Key, NavigableMap<Long, WriteOperation<?>>> others = new HashMap<>();

    /** For each of the write's keys, whether it only adds to it. Any condition depends on the order, even a lower bound. */
    static Map<Key, Boolean> usesOf(Write write) {
        Map<Key, Boolean> uses = new HashMap<>();
        write.conditions().forEach(condition -> uses.put(condition.key(), false));
        write.steps().forEach(step -> uses.merge(step.key(), step instanceof Step.Increment, Boolean::logicalAnd));
        return uses;
    }

    boolean isEmpty() {
        return adding.isEmpty() && others.isEmpty();
    }

    void add(WriteOperation<?> transaction) {
        transaction
                .unqueuedUses()
                .forEach((key, adds) -> (adds ? adding : others)
                        .computeIfAbsent(key, unused -> new TreeMap<>())
                        .put(transaction.serial, transaction));
    }

    void remove(WriteOperation<?> transaction) {
        transaction
                .unqueuedUses()
                .forEach((key, adds) -> (adds ? adding : others).computeIfPresent(key, (unused, queue) -> {
                    queue.remove(transaction.serial);
                    return queue.isEmpty() ? null : queue;
                }));
    }

    /** An earlier transaction that the write must wait for, or null. */
    @Nullable
    WriteOperation<?> blockerOf(WriteOperation<?> write) {
        for (Map.Entry<Key, Boolean> use : write.uses().entrySet()) {
            WriteOperation<?> blocker = lastBefore(write, others.get(use.getKey()));
            if (blocker == null && !use.getValue()) {
                blocker = lastBefore(write, adding.get(use.getKey()));
            }
            if (blocker != null) {
                return blocker;
            }
        }
        return null;
    }

    private static @Nullable WriteOperation<?> lastBefore(
            WriteOperation<?> write, @Nullable NavigableMap<Long, WriteOperation<?>> queue) {
        Map.Entry<Long, WriteOperation<?>> earlier = queue == null ? null : queue.lowerEntry(write.serial);
        return earlier == null ? null : earlier.getValue();
    }
}
