package io.stillframe.meta.placement;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * The rule that every move passes, unless an operator asked for it. It does not matter why the move was picked.
 *
 * <ol>
 *   <li>A range's spread over zones falls only as far as it must, even once every node that is away has returned.
 *   <li>A voter that is away gets no successor, unless the range would have had to move for its zones anyway.
 * </ol>
 */
final class MoveRule {
    private final Topology topology;

    /**
     * What is left of some voters when a zone is lost. One that is dead already counts only towards the majority.
     *
     * @param survivors how many are outside the zone that has the most
     */
    private record Spread(int zones, int survivors, boolean keepsMajority) {
        boolean isBelow(Spread other) {
            return zones < other.zones || survivors < other.survivors || (other.keepsMajority && !keepsMajority);
        }
    }

    MoveRule(Topology topology) {
        this.topology = topology;
    }

    /** Whether a range that should have {@code size} voters may go from {@code voters} to {@code target}. */
    boolean permits(List<Integer> voters, List<Integer> target, int size) {
        return keepsSpread(voters, target, size) && !replacesNodeThatIsAway(voters, target);
    }

    /** The first half of the rule, which also holds for a move that is under way. */
    boolean keepsSpread(List<Integer> voters, List<Integer> target, int size) {
        Spread after = spreadOf(target);
        return !after.isBelow(spreadOf(voters)) || !after.isBelow(spreadOf(bestInTime(voters, size)));
    }

    private boolean replacesNodeThatIsAway(List<Integer> voters, List<Integer> target) {
        boolean dropsOne = NodeTally.without(voters, target).stream()
                .anyMatch(id -> topology.node(id).isAway());
        boolean forZones = target.size() == voters.size() && topology.crowding(target) < topology.crowding(voters);
        return dropsOne && !voters.containsAll(target) && !forZones;
    }

    /** A node that is away will soon be back or be dead, so it is worth waiting for. One that is short of room is not. */
    private List<Integer> bestInTime(List<Integer> voters, int size) {
        List<Integer> candidates = topology.staying().stream()
                .filter(id -> voters.contains(id) || !topology.node(id).cramped())
                .toList();
        return topology.spread(List.of(), candidates, size, Comparator.naturalOrder());
    }

    private Spread spreadOf(List<Integer> voters) {
        List<String> zones = voters.stream()
                .map(topology::node)
                .filter(node -> node.live() || !node.leaving())
                .map(Topology.Node::zone)
                .toList();
        int most = zones.stream()
                .mapToInt(zone -> Collections.frequency(zones, zone))
                .max()
                .orElse(0);
        int survivors = zones.size() - most;
        return new Spread(Set.copyOf(zones).size(), survivors, 2 * survivors > voters.size());
    }
}
