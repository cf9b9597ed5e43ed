package io.stillframe.meta.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The nodes at one moment, as far as placement cares. */
public final class Topology {
    private static final Node UNKNOWN = new Node(0, "", false, true, false, 0, Long.MAX_VALUE);

    private final Function<DirectoryEntry, @Nullable List<Integer>> counted;
    private final IntPredicate gone;
    private final List<Node> all;
    private final Node[] byId;
    private final List<Node> staying;
    private final List<Integer> receivers;
    private final Map<Integer, Integer> leastCrowdingBySize = new HashMap<>();

    /**
     * One node.
     *
     * @param leaving whether its replicas belong elsewhere: it is draining, removed, long dead or useless, or out of disk space
     * @param cramped whether it is well, but has no room for more replicas
     * @param leasesMax the number of leases up to which balancing may give it more
     * @param leasesKept the number above which it is too slow, so that balancing takes them away
     */
    public record Node(
            int id,
            String zone,
            boolean live,
            boolean leaving,
            boolean takesReplicas,
            boolean cramped,
            long leasesMax,
            long leasesKept) {
        public Node(
                int id,
                String zone,
                boolean live,
                boolean leaving,
                boolean takesReplicas,
                long leasesMax,
                long leasesKept) {
            this(id, zone, live, leaving, takesReplicas, false, leasesMax, leasesKept);
        }

        public Node withoutRoom() {
            return new Node(id, zone, live, leaving, false, cramped || takesReplicas, leasesMax, leasesKept);
        }

        /** Whether it is down, stopping, out of step, cut off or yet to be heard from, and has not been given up on. */
        boolean isAway() {
            return !leaving && !takesReplicas && !cramped;
        }
    }

    /** Takes every node that was ever a member, since a range may still list one that is long gone. */
    public Topology(List<Node> all) {
        this(all, DirectoryEntry::voters, _ -> false);
    }

    /** The same, where not every voter counts, and some nodes have been removed or replaced. */
    public Topology(List<Node> all, Function<DirectoryEntry, @Nullable List<Integer>> counted, IntPredicate gone) {
        this.all = all;
        this.gone = gone;
        this.counted = counted;
        byId = new Node[all.stream().mapToInt(Node::id).max().orElse(0) + 1];
        Arrays.fill(byId, UNKNOWN);
        all.forEach(node -> byId[node.id()] = node);
        staying = all.stream().filter(node -> !node.leaving()).toList();
        receivers = staying.stream().filter(Node::takesReplicas).map(Node::id).toList();
    }

    public Node node(int id) {
        return byId[id];
    }

    public List<Node> all() {
        return all;
    }

    boolean isGone(int id) {
        return gone.test(id);
    }

    /** The voters that could serve, or null if that is unknown. */
    @Nullable
    List<Integer> counted(DirectoryEntry range) {
        return counted.apply(range);
    }

    /** Above every node id. */
    int idLimit() {
        return byId.length;
    }

    public boolean hasLiveMajority(List<Integer> voters) {
        return 2 * voters.stream().filter(id -> node(id).live()).count() > voters.size();
    }

    /** The nodes that are not leaving, though some may be down for a moment. */
    List<Integer> staying() {
        return staying.stream().map(Node::id).toList();
    }

    /** The nodes that can be given a replica now. */
    List<Integer> receivers() {
        return receivers;
    }

    /** Whether the nodes are spread over zones as well as can be. A node that is away does not lower the bar. */
    boolean isDiverse(List<Integer> set) {
        int least = leastCrowdingBySize.computeIfAbsent(set.size(), size -> {
            List<Integer> best = spread(List.of(), staying(), size, Comparator.naturalOrder());
            return best.size() < size ? Integer.MAX_VALUE : crowding(best);
        });
        return crowding(set) <= least;
    }

    /** Grows a set towards a size, each time from the least used zone, and within that by the given order. */
    List<Integer> spread(List<Integer> start, List<Integer> candidates, int size, Comparator<Integer> order) {
        List<Integer> chosen = new ArrayList<>(start);
        Comparator<Integer> best =
                Comparator.<Integer>comparingInt(id -> inZoneOf(id, chosen)).thenComparing(order);
        for (int missing = size - chosen.size(); missing > 0; missing--) {
            candidates.stream().filter(id -> !chosen.contains(id)).min(best).ifPresent(chosen::add);
        }
        return chosen.stream().sorted().toList();
    }

    /** Of two sets of one size, the one that is spread more evenly over zones has less of this. */
    int crowding(List<Integer> set) {
        int crowding = 0;
        for (int id : set) {
            crowding += inZoneOf(id, set);
        }
        return crowding;
    }

    private int inZoneOf(int id, List<Integer> set) {
        String zone = node(id).zone();
        int count = 0;
        for (int other : set) {
            count += node(other).zone().equals(zone) ? 1 : 0;
        }
        return count;
    }
}
