package io.stillframe.meta.placement;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * How many leases, or replicas, each node has and the load on them, as if the moves under way were done.
 *
 * <p>A move is chosen either because it cools a hot node, or because it evens out the counts without making any node
 * hot. Each needs a clear margin, and the second cannot undo the first, so placement comes to rest.
 */
final class Tally {
    /** Below this many requests a second, a node is not worth relieving. */
    private static final long QUIET_LOAD = 1_000;

    private static final double COUNT_MARGIN = 0.05;
    private static final double WARM = 1.1;
    private static final double LOAD_PRIORITY = 1e9;

    private final Map<Integer, Share> shares = new HashMap<>();
    private final double countMargin;
    private final double warmLoad;
    private final double hotLoad;

    private static final class Share {
        long count;
        long load;
    }

    /** A node is hot if its load is over {@code hot} times the mean of {@code nodes}. */
    Tally(List<Integer> nodes, ToLongFunction<Integer> countOf, ToLongFunction<Integer> loadOf, double hot) {
        nodes.forEach(node -> add(List.of(node), countOf.applyAsLong(node), loadOf.applyAsLong(node)));
        double meanLoad = nodes.stream().mapToLong(loadOf).average().orElse(0);
        double meanCount = nodes.stream().mapToLong(countOf).average().orElse(0);
        countMargin = Math.max(1, COUNT_MARGIN * meanCount);
        warmLoad = Math.max(QUIET_LOAD, WARM * meanLoad);
        hotLoad = Math.max(QUIET_LOAD, hot * meanLoad);
    }

    long count(int node) {
        return share(node).count;
    }

    long load(int node) {
        return share(node).load;
    }

    void shift(List<Integer> from, List<Integer> to, long load) {
        add(from, -1, -load);
        add(to, 1, load);
    }

    /** Whether any of the nodes is hot, or clearly fuller than the emptiest: a quick test before {@link #best}. */
    boolean mayGain(List<Integer> current, long leastCount) {
        for (int node : current) {
            if (load(node) > hotLoad || count(node) - leastCount > countMargin) {
                return true;
            }
        }
        return false;
    }

    /**
     * The candidate to which a range with this load should move, if any.
     *
     * @param mustLeave whether a move is worth making even if it does not even out the counts
     */
    @Nullable
    List<Integer> best(List<Integer> current, Collection<List<Integer>> candidates, long load, boolean mustLeave) {
        List<Integer> best = null;
        double bestGain = 0;
        for (List<Integer> candidate : candidates) {
            double gain = gain(without(current, candidate), without(candidate, current), load, mustLeave);
            if (gain > bestGain) {
                best = candidate;
                bestGain = gain;
            }
        }
        return best;
    }

    private double gain(List<Integer> from, List<Integer> to, long load, boolean mustLeave) {
        if (from.isEmpty() || from.size() != to.size()) {
            return 0;
        }
        Share source = hottest(from);
        long targetLoad = hottest(to).load;
        boolean amongItsBusiest = 2 * load * source.count >= source.load;
        if (source.load > hotLoad && amongItsBusiest && targetLoad + load + load / 4 < source.load) {
            return LOAD_PRIORITY + (double) (source.load - targetLoad) / from.size();
        }
        if (targetLoad + load > Math.max(source.load, warmLoad) && load > 0) {
            return 0;
        }
        double surplus = (double) (total(from) - total(to)) / from.size();
        return (mustLeave ? surplus + 2 * countMargin : surplus - countMargin) / from.size();
    }

    private Share hottest(List<Integer> nodes) {
        return share(Collections.max(nodes, Comparator.comparingLong(this::load)));
    }

    private long total(List<Integer> nodes) {
        return nodes.stream().mapToLong(this::count).sum();
    }

    private void add(List<Integer> nodes, long count, long load) {
        for (int node : nodes) {
            share(node).count += count;
            share(node).load += load;
        }
    }

    private Share share(int node) {
        return shares.computeIfAbsent(node, _ -> new Share());
    }

    static List<Integer> without(List<Integer> nodes, List<Integer> others) {
        List<Integer> rest = new ArrayList<>(nodes);
        rest.removeAll(others);
        return rest;
    }
}
