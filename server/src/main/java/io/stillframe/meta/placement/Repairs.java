package io.stillframe.meta.placement;

import io.stillframe.protocol.RangeDescriptor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the voters that a range should have when it has too few, too many, or some in the wrong place. */
public final class Repairs {
    /** No range is ever shrunk below this. */
    public static final int VOTERS_MIN = 3;

    /** From this many nodes on, the metadata group can afford to survive two failures. */
    private static final int NODES_FOR_FIVE_META_VOTERS = 7;

    private final Topology topology;
    private final Copysets copysets;
    private final NodeTally replicas;
    private final int dataVoters;
    private final int metaVoters;

    Repairs(Topology topology, Copysets copysets, NodeTally replicas, Policy policy) {
        this.topology = topology;
        this.copysets = copysets;
        this.replicas = replicas;
        this.dataVoters = policy.replicas();
        this.metaVoters = topology.staying().size() >= NODES_FOR_FIVE_META_VOTERS ? 5 : policy.replicas();
    }

    /** How many voters the range should have. */
    int sizeOf(RangeDescriptor range) {
        return range.holdsKeys() ? dataVoters : metaVoters;
    }

    /** Null if the range is sound, or if there are no nodes that would make it better. */
    @Nullable
    List<Integer> votersFor(DirectoryEntry state) {
        RangeDescriptor range = state.range();
        int size = sizeOf(range);
        if (isSound(range, size) || (range.voters().size() > size && topology.counted(state) == null)) {
            return null;
        }
        List<Integer> target = new ArrayList<>(choose(state, size));
        // A voter that is leaving is better than none: it may be up, or come back.
        NodeTally.without(range.voters(), target).stream()
                .sorted(Comparator.<Integer, Boolean>comparing(
                                id -> !topology.node(id).live())
                        .thenComparing(topology::isGone))
                .limit(size - target.size())
                .forEach(target::add);
        while (target.size() > VOTERS_MIN && isBurden(target.getLast(), target.size())) {
            target.removeLast();
        }
        boolean same = target.size() == range.voters().size() && target.containsAll(range.voters());
        return same && range.learners().isEmpty() ? null : target;
    }

    /** A voter that is gone only raises the majority. So does a long dead one that makes the number even. */
    private boolean isBurden(int voter, int voters) {
        Topology.Node node = topology.node(voter);
        return topology.isGone(voter) || (node.leaving() && !node.live() && voters % 2 == 0);
    }

    private boolean isSound(RangeDescriptor range, int size) {
        for (int voter : range.voters()) {
            if (topology.node(voter).leaving()) {
                return false;
            }
        }
        return range.voters().size() == size && range.learners().isEmpty() && topology.isDiverse(range.voters());
    }

    private List<Integer> choose(DirectoryEntry state, int size) {
        List<Integer> kept = worthKeeping(state, size);
        boolean inCopyset = state.range().holdsKeys();
        List<Integer> listed = inCopyset ? copysetSharing(kept, Math.min(kept.size(), size)) : null;
        if (listed != null) {
            return listed;
        }
        Comparator<Integer> order = Comparator.<Integer>comparingInt(
                        id -> kept.contains(id) ? kept.indexOf(id) : kept.size())
                .thenComparingInt(id -> copysets.of(id).size())
                .thenComparingLong(replicas::count);
        List<Integer> candidates =
                Stream.concat(kept.stream(), topology.receivers().stream()).toList();
        List<Integer> fresh = topology.spread(List.of(), candidates, size, order);
        if (!inCopyset) {
            return fresh;
        }
        listed = copysetSharing(kept, shared(fresh, kept));
        if (listed != null) {
            return listed;
        }
        copysets.add(fresh);
        return fresh;
    }

    /** Members that need no copy, best first. None that does not count may take the place of a voter that does. */
    private List<Integer> worthKeeping(DirectoryEntry state, int size) {
        List<Integer> counted = Objects.requireNonNullElse(topology.counted(state), List.of());
        List<Integer> kept = state.range().members().stream()
                .filter(id -> !topology.node(id).leaving())
                .filter(id -> state.voters().contains(id) || topology.node(id).takesReplicas())
                .sorted(Comparator.<Integer, Boolean>comparing(id -> !counted.contains(id))
                        .thenComparing(id -> !topology.node(id).live())
                        .thenComparingLong(replicas::count))
                .toList();
        boolean shrinks = kept.stream().filter(state.voters()::contains).count() > size;
        return shrinks ? kept.subList(0, Math.max(size, shared(kept, counted))) : kept;
    }

    private @Nullable List<Integer> copysetSharing(List<Integer> kept, int sharedMin) {
        return kept.stream()
                .flatMap(id -> copysets.of(id).stream())
                .filter(set -> shared(set, kept) >= sharedMin && topology.isDiverse(set))
                .filter(set -> set.stream()
                        .allMatch(id -> kept.contains(id) || topology.node(id).takesReplicas()))
                .min(Comparator.comparingLong(
                        set -> set.stream().mapToLong(replicas::count).sum()))
                .orElse(null);
    }

    private static int shared(List<Integer> set, List<Integer> others) {
        return set.size() - NodeTally.without(set, others).size();
    }
}
