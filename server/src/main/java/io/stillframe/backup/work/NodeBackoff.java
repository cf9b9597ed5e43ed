package io.stillframe.backup.work;

import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The nodes that have had trouble with a job. Each sits out for a while, and longer if it happens again. */
final class NodeBackoff {
    private static final Duration FIRST_REST = Duration.ofMillis(500);
    private static final Duration LONGEST_REST = Duration.ofSeconds(8);

    private record Rest(int node, long sinceNanos, long nanos, String reason) {}

    private final Loop loop;
    private final Map<Integer, Rest> rests = new TreeMap<>();

    NodeBackoff(Loop loop) {
        this.loop = loop;
    }

    void add(int node, String reason) {
        Rest last = rests.get(node);
        long nanos = last == null ? FIRST_REST.toNanos() : Math.min(2 * last.nanos(), LONGEST_REST.toNanos());
        rests.put(node, new Rest(node, loop.nanoTime(), nanos, reason));
    }

    /** The node has finished something, so its trouble is over. */
    void forgive(int node) {
        rests.remove(node);
    }

    boolean contains(int node) {
        Rest rest = rests.get(node);
        return rest != null && loop.nanoTime() - rest.sinceNanos() < rest.nanos();
    }

    /** The newest trouble, unless it is over or long past. */
    @Nullable
    String reason() {
        long nowNanos = loop.nanoTime();
        return rests.values().stream()
                .filter(rest -> nowNanos - rest.sinceNanos() < rest.nanos() + LONGEST_REST.toNanos())
                .min(Comparator.comparingLong(rest -> nowNanos - rest.sinceNanos()))
                .map(rest -> "node " + rest.node() + ": " + rest.reason())
                .orElse(null);
    }
}
