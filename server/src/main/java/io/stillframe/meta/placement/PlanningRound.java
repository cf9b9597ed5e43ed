package io.stillframe.meta.placement;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One round of the {@link Planner}'s decisions. Each takes account of the moves that the round has been told of. */
public final class PlanningRound {
    private static final double HOT_LEASES = 1.2;

    /** Higher than for leases, since moving a replica copies data. */
    private static final double HOT_REPLICAS = 1.5;

    /** A range splits by load only if it carries this share of an average node's: smaller ones balance well enough. */
    private static final int BUSY_RANGES_PER_NODE = 8;

    private static final int IDLE_NODES_TRIED = 4;
    private static final long NEW_RANGE_NANOS = Duration.ofSeconds(10).toNanos();

    /** In a smaller cluster every node is a peer of every other anyway. */
    private static final int NODES_FOR_STRICT_COPYSETS = 16;

    private final Directory directory;
    private final Topology topology;
    private final Copysets copysets;
    private final Policy policy;
    private final long nowNanos;
    private final NodeTally replicas;
    private final NodeTally leases;
    private final Overlaps overlaps;
    private final Repairs repairs;
    private final MoveRule rule;
    private final long splitLoadMin;
    private final long replicaCountMin;
    private final SequencedSet<Integer> emptiestFirst;
    private final SequencedSet<Integer> coolestFirst;

    /** Neighbours mostly share their voters, so most of a sweep would repeat a search that has just found nothing. */
    private final Set<Search> fruitless = new HashSet<>();

    /** All that the search for a better copyset asks of a range. */
    private record Search(List<Integer> voters, long load) {}

    /** A crowded set comes last, however empty its nodes are, since ranges would have to leave it again. */
    private record Candidate(List<Integer> voters, boolean crowded, double gain) {
        boolean isBetterThan(Candidate other) {
            return crowded == other.crowded ? gain > other.gain : other.crowded;
        }
    }

    PlanningRound(Directory directory, Topology topology, Copysets copysets, Policy policy, long nowNanos) {
        this.directory = directory;
        this.topology = topology;
        this.copysets = copysets;
        this.policy = policy;
        this.nowNanos = nowNanos;
        List<Integer> nodes = topology.staying();
        List<Integer> live =
                nodes.stream().filter(id -> topology.node(id).live()).toList();
        replicas =
                new NodeTally(topology, nodes, id -> held(id).dataReplicas, id -> held(id).replicaLoad, HOT_REPLICAS);
        List<Integer> leading =
                live.stream().filter(id -> topology.node(id).leasesKept() > 0).toList();
        leases = new NodeTally(topology, leading, id -> held(id).leases, id -> held(id).leaseLoad, HOT_LEASES);
        overlaps = new Overlaps(directory, replicas.meanCount());
        emptiestFirst = receiversBy(replicas::count);
        coolestFirst = receiversBy(replicas::load);
        replicaCountMin = emptiestFirst.isEmpty() ? 0 : replicas.count(emptiestFirst.getFirst());
        repairs = new Repairs(topology, copysets, replicas, policy);
        rule = new MoveRule(topology);
        splitLoadMin = (long) leading.stream().mapToLong(leases::load).average().orElse(0) / BUSY_RANGES_PER_NODE;
    }

    /**
     * What to do about a range: the most urgent move that the {@link MoveRule} permits.
     *
     * @param resting whether it was moved a short while ago, so that it must not move again only for balance
     */
    public @Nullable Move plan(DirectoryEntry state, boolean resting) {
        if (!topology.node(state.leader()).live() || !topology.hasLiveMajority(state.voters())) {
            return null;
        }
        boolean holdsKeys = state.range().holdsKeys();
        boolean balances = holdsKeys && policy.balance() && !resting;
        // A slow or hot node sheds leases first, since copies are slow and few may run at once.
        List<Supplier<@Nullable Move>> byUrgency = List.of(
                () -> repair(state),
                () -> holdsKeys ? split(state) : null,
                () -> balances ? relief(state) : null,
                () -> balances && isWhole(state) ? merge(state) : null,
                () -> balances && isWhole(state) ? rebalance(state) : null,
                () -> balances ? betterLeaseholder(state) : null);
        for (Supplier<@Nullable Move> idea : byUrgency) {
            Move move = idea.get();
            if (move != null && isPermitted(state, move)) {
                return move;
            }
        }
        return null;
    }

    private boolean isPermitted(DirectoryEntry state, Move move) {
        List<Integer> target = targetOf(move);
        return target.isEmpty() || rule.permits(state.voters(), target, repairs.sizeOf(state.range()));
    }

    /** The voters that a move leads to, or none if it leaves them as they are. */
    private static List<Integer> targetOf(Move move) {
        return switch (move) {
            case Move.Relocate(List<Integer> voters, boolean _) -> voters;
            case Move.MergeLeft(List<Integer> voters) -> voters;
            case Move.MoveLease _, Move.Split _ -> List.of();
        };
    }

    private @Nullable Move repair(DirectoryEntry state) {
        List<Integer> voters = repairs.votersFor(state);
        return voters == null ? null : new Move.Relocate(voters, true);
    }

    private @Nullable Move split(DirectoryEntry state) {
        RangeFigures figures = state.figures();
        boolean tooBusy = policy.balance() && figures.load() > splitLoadMin;
        return figures.splitKey() != null && (figures.bytes() > policy.rangeBytesMax() || tooBusy)
                ? new Move.Split(figures.splitKey())
                : null;
    }

    /** Whether a move under way would now cost the range a zone, as when the dead node that it replaces has returned. */
    public boolean lowersSpread(DirectoryEntry state, Move move) {
        List<Integer> target = targetOf(move);
        return !target.isEmpty() && !rule.keepsSpread(state.voters(), target, repairs.sizeOf(state.range()));
    }

    /**
     * Whether a move under way leads to nodes that have since begun to leave, while better ones can be had. It might
     * never end, since they take no lease.
     */
    public boolean isOutdated(DirectoryEntry state, Move move) {
        long leaving = countLeaving(targetOf(move));
        List<Integer> better = leaving == 0 ? null : repairs.votersFor(state);
        return better != null && countLeaving(better) < leaving;
    }

    /** Whether a lease is on its way to a node that may no longer be given it, such as one that has since died. */
    public boolean isUnwelcome(DirectoryEntry state, Move move) {
        return move instanceof Move.MoveLease(int node) && state.leader() != node && !isReadyFor(state, node);
    }

    private long countLeaving(List<Integer> nodes) {
        return nodes.stream().filter(id -> topology.node(id).leaving()).count();
    }

    /** Counts a move as done, so that the next decisions do not all pick the same idle node. */
    public void expect(DirectoryEntry state, Move move) {
        long load = state.figures().load();
        switch (move) {
            case Move.MoveLease(int node) -> leases.shift(List.of(state.leader()), List.of(node), load);
            case Move.Relocate(List<Integer> voters, boolean _) -> expectOn(state, voters);
            case Move.MergeLeft(List<Integer> voters) -> expectOn(state, voters);
            case Move.Split _ -> {}
        }
    }

    private void expectOn(DirectoryEntry state, List<Integer> voters) {
        replicas.shift(state.range().members(), voters, state.figures().load());
        overlaps.shift(state.range().members(), voters);
        fruitless.clear();
        // Cheaper than sorting again, and it gives the other idle nodes their turn.
        for (int node : NodeTally.without(voters, state.range().members())) {
            if (emptiestFirst.contains(node)) {
                emptiestFirst.addLast(node);
                coolestFirst.addLast(node);
            }
        }
    }

    private @Nullable Move relief(DirectoryEntry state) {
        int leader = state.leader();
        if (leases.count(leader) <= topology.node(leader).leasesKept()) {
            return leases.isHot(leader) ? betterLeaseholder(state) : null;
        }
        return state.voters().stream()
                .filter(voter -> leases.count(voter) < topology.node(voter).leasesMax())
                .filter(voter -> couldServe(state, voter))
                .min(Comparator.comparingLong(leases::count))
                .map(Move.MoveLease::new)
                .orElse(null);
    }

    private boolean isWhole(DirectoryEntry state) {
        for (int voter : state.voters()) {
            if (!topology.node(voter).live()) {
                return false;
            }
        }
        return state.figures().lagging().isEmpty() && state.range().learners().isEmpty();
    }

    private @Nullable Move merge(DirectoryEntry right) {
        if (right.range().pinned() || !isSmallAndCold(right)) {
            return null;
        }
        DirectoryEntry left = directory.endingAt(right.span().start());
        return left != null && isSmallAndCold(left) && isWhole(left) && canMove(right, left.voters())
                ? new Move.MergeLeft(left.voters())
                : null;
    }

    /** Two such ranges make one that is well short of splitting again. */
    private boolean isSmallAndCold(DirectoryEntry state) {
        return state.figures().measured()
                && !state.figures().awaitsLoad()
                && state.figures().bytes() < policy.mergedBelowBytes()
                && state.figures().load() <= Directory.COLD_LOAD_MAX
                && nowNanos - state.settledSinceNanos() >= policy.mergeAfter().toNanos();
    }

    private @Nullable Move rebalance(DirectoryEntry state) {
        Search search = new Search(state.voters(), state.figures().load());
        if (emptiestFirst.isEmpty() || fruitless.contains(search)) {
            return null;
        }
        List<Integer> best = searchCopysets(state);
        if (best == null && topology.receivers().size() < NODES_FOR_STRICT_COPYSETS) {
            best = lessCrowded(state);
        }
        if (best == null) {
            fruitless.add(search);
            return null;
        }
        return new Move.Relocate(best, false);
    }

    private @Nullable List<Integer> searchCopysets(DirectoryEntry state) {
        List<Integer> voters = state.voters();
        boolean stray = topology.receivers().size() >= NODES_FOR_STRICT_COPYSETS
                && !copysets.contains(voters.stream().sorted().toList());
        if (!stray && !replicas.mayGain(voters, replicaCountMin)) {
            return null;
        }
        Candidate best = null;
        for (int node : withIdleNodes(voters)) {
            for (List<Integer> set : copysets.of(node)) {
                double gain = replicas.gain(voters, set, state.figures().load(), stray);
                boolean mayWin = gain > (best == null || best.crowded() ? 0 : best.gain());
                if (mayWin && canMove(state, set) && topology.isDiverse(set)) {
                    Candidate next = new Candidate(set, overlaps.isCrowded(set, voters), gain);
                    best = best == null || next.isBetterThan(best) ? next : best;
                }
            }
        }
        return best == null ? null : best.voters();
    }

    /** Swaps one voter of a crowded pair. A small cluster needs no copysets, so any node may take its place. */
    private @Nullable List<Integer> lessCrowded(DirectoryEntry state) {
        List<Integer> voters = state.voters();
        if (!overlaps.isCrowded(voters, List.of())) {
            return null;
        }
        List<Integer> best = null;
        double bestRelief = replicas.countMargin() * voters.size();
        for (int from : voters) {
            for (int to : NodeTally.without(topology.receivers(), voters)) {
                List<Integer> set =
                        voters.stream().map(id -> id == from ? to : id).sorted().toList();
                int relief = overlaps.relief(voters, set);
                if (relief > bestRelief
                        && topology.isDiverse(set)
                        && replicas.staysEven(from, to, state.figures().load())) {
                    best = set;
                    bestRelief = relief;
                }
            }
        }
        return best;
    }

    private List<Integer> withIdleNodes(List<Integer> voters) {
        List<Integer> nodes = new ArrayList<>(voters);
        Iterator<Integer> emptiest = emptiestFirst.iterator();
        Iterator<Integer> coolest = coolestFirst.iterator();
        for (int i = 0; i < IDLE_NODES_TRIED && emptiest.hasNext(); i++) {
            nodes.add(emptiest.next());
            nodes.add(coolest.next());
        }
        return nodes;
    }

    private boolean canMove(DirectoryEntry state, List<Integer> voters) {
        for (int node : voters) {
            if (!state.voters().contains(node) && !topology.node(node).takesReplicas()) {
                return false;
            }
        }
        return true;
    }

    private SequencedSet<Integer> receiversBy(ToLongFunction<Integer> measure) {
        return new LinkedHashSet<>(topology.receivers().stream()
                .sorted(Comparator.comparingLong(measure))
                .toList());
    }

    private @Nullable Move betterLeaseholder(DirectoryEntry state) {
        Move best = null;
        double bestGain = 0;
        for (int voter : state.voters()) {
            double gain = leases.gain(
                    List.of(state.leader()), List.of(voter), state.figures().load(), false);
            if (gain > bestGain && isReadyFor(state, voter) && couldServe(state, voter)) {
                best = new Move.MoveLease(voter);
                bestGain = gain;
            }
        }
        return best;
    }

    /** A damaged replica gives its lease away to be copied again. If the lease came straight back, it never would be. */
    private boolean couldServe(DirectoryEntry state, int voter) {
        List<Integer> counted = topology.counted(state);
        return !state.figures().lagging().contains(voter) && (counted == null || counted.contains(voter));
    }

    /** A new, idle range asks nothing of a cold node, and a new cluster must spread such ranges at once. */
    private boolean isReadyFor(DirectoryEntry state, int node) {
        long leasesMax = topology.node(node).leasesMax();
        boolean newAndIdle =
                state.figures().measured() && state.unused() && nowNanos - state.settledSinceNanos() < NEW_RANGE_NANOS;
        return leases.count(node) < leasesMax
                || (newAndIdle
                        && topology.node(node).leasesKept() > 0
                        && (leasesMax > 0 || topology.node(node).takesReplicas()));
    }

    private Holdings held(int node) {
        return directory.holdings(node);
    }
}
