package io.stillframe.meta.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** A directory in which every planned move happens at once. */
final class ModelCluster {
    final Directory directory = new Directory();
    int copies;

    /** As when the budget for copies is spent: the leader plans such moves, and does not start them. */
    boolean refusesCopies;

    private final Planner planner = new Planner(directory);
    private final SortedMap<Integer, Topology.Node> nodes = new TreeMap<>();
    private final int zones;

    /** All ranges start on the first three nodes. */
    ModelCluster(int nodeCount, int zones, int rangeCount) {
        this.zones = zones;
        add(nodeCount);
        for (int i = 0; i < rangeCount; i++) {
            Span span = new Span(i == 0 ? Key.EMPTY : key(i), i == rangeCount - 1 ? Key.EMPTY : key(i + 1));
            directory.offer(new Route(new RangeDescriptor(i + 2, 1, span, List.of(1, 2, 3), List.of(), true), 1, 1), 0);
        }
    }

    void add(int count) {
        for (int i = 0; i < count; i++) {
            int id = nodes.size() + 1;
            nodes.put(
                    id, new Topology.Node(id, "zone" + id % zones, true, false, true, Long.MAX_VALUE, Long.MAX_VALUE));
        }
    }

    void setDead(int id, boolean dead) {
        nodes.put(
                id,
                new Topology.Node(
                        id, nodes.get(id).zone(), !dead, dead, !dead, dead ? 0 : Long.MAX_VALUE, Long.MAX_VALUE));
        for (DirectoryEntry state : ranges()) {
            if (dead && state.leader() == id) {
                lead(
                        state,
                        state.range(),
                        NodeTally.without(state.voters(), List.of(id)).getFirst());
            }
        }
    }

    void setLoad(DirectoryEntry state, long load) {
        directory.measure(state.route(), new RangeFigures(List.of(), 0, load, null, false), 0);
    }

    /** Plans until a whole pass changes nothing, and fails if that never happens. */
    void settle() {
        int passes = 0;
        while (pass() > 0) {
            assertThat(++passes).as("passes before placement comes to rest").isLessThan(40);
        }
    }

    /** Looks at every range once, a few to a round as the leader does. Returns the number of moves. */
    int pass() {
        int moves = 0;
        List<DirectoryEntry> all = ranges();
        for (int first = 0; first < all.size(); first += 500) {
            Policy policy = new Policy(3, 1 << 20, 1 << 17, Duration.ofHours(1), true);
            PlanningRound round = planner.round(new Topology(List.copyOf(nodes.values())), policy, 0);
            for (DirectoryEntry state : all.subList(first, Math.min(all.size(), first + 500))) {
                Move move = round.plan(state, false);
                if (move != null && !(refusesCopies && move instanceof Move.Relocate)) {
                    round.expect(state, move);
                    apply(state, move);
                    moves++;
                }
            }
        }
        return moves;
    }

    List<DirectoryEntry> ranges() {
        return List.copyOf(directory.from(Key.EMPTY));
    }

    long zonesOf(DirectoryEntry state) {
        return state.voters().stream()
                .map(id -> nodes.get(id).zone())
                .distinct()
                .count();
    }

    LongSummaryStatistics perNode(ToLongFunction<Holdings> measure) {
        return nodes.values().stream()
                .filter(Topology.Node::live)
                .mapToLong(node -> measure.applyAsLong(directory.holdings(node.id())))
                .summaryStatistics();
    }

    long mostPeers() {
        return perNode(held -> held.rangeIds().stream()
                                .flatMap(id -> directory.get(id).voters().stream())
                                .distinct()
                                .count()
                        - 1)
                .getMax();
    }

    /** The largest part of any node's ranges that it shares with one other node. */
    double greatestOverlap() {
        Map<List<Integer>, Integer> shared = new HashMap<>();
        for (DirectoryEntry state : ranges()) {
            for (int node : state.voters()) {
                NodeTally.without(state.voters(), List.of(node))
                        .forEach(other -> shared.merge(List.of(node, other), 1, Integer::sum));
            }
        }
        return shared.entrySet().stream()
                .mapToDouble(pair -> (double) pair.getValue()
                        / directory.holdings(pair.getKey().getFirst()).dataReplicas)
                .max()
                .orElseThrow();
    }

    void place(DirectoryEntry state, List<Integer> voters) {
        apply(state, new Move.Relocate(voters, false));
    }

    private void apply(DirectoryEntry state, Move move) {
        RangeDescriptor range = state.range();
        switch (move) {
            case Move.MoveLease(int node) -> lead(state, range, node);
            case Move.Relocate(List<Integer> voters, boolean _) -> {
                copies += NodeTally.without(voters, range.voters()).size();
                lead(
                        state,
                        new RangeDescriptor(range.id(), range.generation() + 1, range.span(), voters, List.of(), true),
                        voters.contains(state.leader()) ? state.leader() : voters.getFirst());
            }
            default -> throw new AssertionError("pinned ranges without a split key should only move: " + move);
        }
    }

    private void lead(DirectoryEntry state, RangeDescriptor range, int leader) {
        directory.offer(new Route(range, leader, state.route().term() + 1), 0);
    }

    private static Key key(int index) {
        return Key.of("%07d".formatted(index));
    }
}
