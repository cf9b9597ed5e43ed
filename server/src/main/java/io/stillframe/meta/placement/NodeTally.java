package io.stillframe.meta.placement;

import io.stillframe.protocol.RangeDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * How many leases, or replicas, each node has and the load on them, as if the moves under way were done.
 *
 * <p>A move is chosen either because it cools a hot node, or because it evens out the counts without making any node
 * hot. Each needs a clear margin, and the second cannot undo the first, so placement comes to rest.
 */
final class NodeTally {
    /** Below this many requests a second, a node is not worth relieving. */
    private static final long QUIET_LOAD = 1_000;

    private static final double COUNT_MARGIN = 0.05;
    private static final double WARM = 1.1;
    private static final double LOAD_PRIORITY = 1e9;

    /** By node id. Arrays and plain loops, since the sweep weighs thousands of candidates in each round. */
    private final long[] counts;

    private final long[] loads;
    private final List<Integer> nodes;
    private final double meanCount;
    private final double countMargin;
    private final double warmLoad;
    private final double hotLoad;

    /** A node is hot if its load is over {@code hot} times the mean of {@code nodes}. */
    NodeTally(Topology topology, List<Integer> nodes, IntToLongFunction countOf, IntToLongFunction loadOf, double hot) {
        this.nodes = nodes;
        counts = IntStream.range(0, topology.idLimit()).mapToLong(countOf).toArray();
        loads = IntStream.range(0, topology.idLimit()).mapToLong(loadOf).toArray();
        double meanLoad = nodes.stream().mapToLong(this::load).average().orElse(0);
        meanCount = nodes.stream().mapToLong(this::count).average().orElse(0);
        countMargin = Math.max(1, COUNT_MARGIN * meanCount);
        warmLoad = Math.max(QUIET_LOAD, WARM * meanLoad);
        hotLoad = Math.max(QUIET_LOAD, hot * meanLoad);
    }

    double meanCount() {
        return meanCount;
    }

    double countMargin() {
        return countMargin;
    }

    /** Whether moving a range from one node to another would give no reason for a further move. */
    boolean staysEven(int from, int to, long load) {
        LongSummaryStatistics all = nodes.stream().mapToLong(this::count).summaryStatistics();
        return counts[to] + 1 - Math.min(all.getMin(), counts[from] - 1) <= countMargin
                && all.getMax() - (counts[from] - 1) <= countMargin
                && (load == 0 || loads[to] + load <= warmLoad);
    }

    long count(int node) {
        return counts[node];
    }

    long load(int node) {
        return loads[node];
    }

    boolean isHot(int node) {
        return loads[node] > hotLoad;
    }

    void shift(List<Integer> from, List<Integer> to, long load) {
        add(from, -1, -load);
        add(to, 1, load);
    }

    /** Whether any of the nodes is hot, or clearly fuller than the emptiest: a quick test before {@link #gain}. */
    boolean mayGain(List<Integer> current, long leastCount) {
        for (int node : current) {
            if (isHot(node) || counts[node] - leastCount > countMargin) {
                return true;
            }
        }
        return false;
    }

    /**
     * How good it is to move a range with this load from some nodes to others. Only a positive gain is worth a move.
     *
     * @param mustLeave whether a move is worth making even if it does not even out the counts
     */
    double gain(List<Integer> current, List<Integer> candidate, long load, boolean mustLeave) {
        int moved = 0;
        long surplus = 0;
        int source = RangeDescriptor.NO_NODE;
        long targetLoad = 0;
        for (int i = 0; i < current.size() && current.size() == candidate.size(); i++) {
            int from = current.get(i);
            if (!has(candidate, from)) {
                source = moved++ == 0 || loads[from] > loads[source] ? from : source;
                surplus += counts[from];
            }
            int to = candidate.get(i);
            if (!has(current, to)) {
                targetLoad = Math.max(targetLoad, loads[to]);
                surplus -= counts[to];
            }
        }
        if (moved == 0) {
            return 0;
        }
        if (cools(source, targetLoad, load)) {
            return LOAD_PRIORITY + (double) (loads[source] - targetLoad) / moved;
        }
        if (load > 0 && targetLoad + load > Math.max((double) loads[source], warmLoad)) {
            return 0;
        }
        return surplus + moved * countMargin * (mustLeave ? 2 : -1);
    }

    private boolean cools(int source, long targetLoad, long load) {
        boolean amongItsBusiest = 2 * load * counts[source] >= loads[source];
        return isHot(source) && amongItsBusiest && targetLoad + load + load / 4 < loads[source];
    }

    private void add(List<Integer> nodes, long count, long load) {
        for (int node : nodes) {
            counts[node] += count;
            loads[node] += load;
        }
    }

    private static boolean has(List<Integer> nodes, int node) {
        for (int i = 0; i < nodes.size(); i++) {
            if (nodes.get(i) == node) {
                return true;
            }
        }
        return false;
    }

    static List<Integer> without(List<Integer> nodes, List<Integer> others) {
        List<Integer> rest = new ArrayList<>(nodes);
        rest.removeAll(others);
        return rest;
    }
}
