package io.stillframe.meta.placement;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The sets of nodes on which ranges are placed. Each node is in only a few, so its peers, connections and heartbeats
 * do not grow with the cluster. Nothing is stored: the sets in use are read off the directory, and more are made up
 * for the nodes that have too few.
 */
final class Copysets {
    private static final int SETS_PER_NODE = 3;
    private static final int SETS_PER_NODE_MAX = 2 * SETS_PER_NODE;
    private static final int DRAWS_MAX = 4;

    private final Map<Integer, List<List<Integer>>> byNode = new HashMap<>();
    private final List<Integer> nodes;
    private final List<String> zones;
    private final int size;

    Copysets(Topology topology, Directory directory, int size) {
        this.nodes = topology.staying();
        this.zones = zonesIn(topology);
        this.size = size;
        Deque<List<Integer>> inUse = new ArrayDeque<>();
        for (List<Integer> set : mostUsedFirst(directory)) {
            if (isSound(set, topology) && (hasRoom(set) || set.stream().anyMatch(this::needsMore))) {
                add(set);
                inUse.add(set);
            }
        }
        for (int round = 1; round <= SETS_PER_NODE; round++) {
            for (int node : nodes) {
                if (of(node).size() < round && !joinSetInUse(node, inUse, topology, directory)) {
                    drawSet(node, round, topology);
                }
            }
        }
    }

    boolean isFor(Topology topology, int wantedSize) {
        return size == wantedSize && nodes.equals(topology.staying()) && zones.equals(zonesIn(topology));
    }

    private static List<String> zonesIn(Topology topology) {
        return topology.all().stream().map(Topology.Node::zone).toList();
    }

    List<List<Integer>> of(int node) {
        return byNode.getOrDefault(node, List.of());
    }

    boolean contains(List<Integer> sortedSet) {
        return of(sortedSet.getFirst()).contains(sortedSet);
    }

    void add(List<Integer> sortedSet) {
        if (sortedSet.size() == size && !contains(sortedSet)) {
            sortedSet.forEach(
                    node -> byNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(sortedSet));
        }
    }

    private static List<List<Integer>> mostUsedFirst(Directory directory) {
        Map<List<Integer>, Integer> uses = new LinkedHashMap<>();
        for (Directory.VoterSet set : directory.voterSets()) {
            uses.merge(set.voters().stream().sorted().toList(), set.ranges(), Integer::sum);
        }
        return uses.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Puts the node in the place of one member of a set in use, so that a range gets there by one copy, not three. */
    private boolean joinSetInUse(int node, Deque<List<Integer>> inUse, Topology topology, Directory directory) {
        for (int tries = Math.min(inUse.size(), 32); tries > 0; tries--) {
            List<Integer> model = inUse.removeFirst();
            inUse.addLast(model);
            Comparator<Integer> fullestFirst = Comparator.comparingInt(id -> -directory.holdings(id).dataReplicas);
            for (int replaced : model.stream().sorted(fullestFirst).toList()) {
                List<Integer> set = model.stream()
                        .map(id -> id == replaced ? node : id)
                        .sorted()
                        .toList();
                if (!model.contains(node) && hasRoom(set) && isSound(set, topology) && !contains(set)) {
                    add(set);
                    return true;
                }
            }
        }
        return false;
    }

    private void drawSet(int node, int round, Topology topology) {
        for (int draw = 0; draw < DRAWS_MAX; draw++) {
            long seed = ((long) node << 40) + ((long) (round * DRAWS_MAX + draw) << 32);
            // A later draw means that the least used nodes only gave a set that exists already.
            int weight = draw == 0 ? 1 : 0;
            Comparator<Integer> order = Comparator.<Integer>comparingInt(id -> weight * of(id).size())
                    .thenComparingLong(id -> new SplittableRandom(seed + id).nextLong());
            List<Integer> set = topology.spread(List.of(node), nodes, size, order);
            if (!contains(set)) {
                add(set);
                return;
            }
        }
    }

    private boolean isSound(List<Integer> set, Topology topology) {
        return set.size() == size
                && set.stream().noneMatch(id -> topology.node(id).leaving())
                && topology.isDiverse(set);
    }

    private boolean hasRoom(List<Integer> set) {
        return set.stream().allMatch(node -> of(node).size() < SETS_PER_NODE_MAX);
    }

    private boolean needsMore(int node) {
        return of(node).size() < SETS_PER_NODE;
    }
}
