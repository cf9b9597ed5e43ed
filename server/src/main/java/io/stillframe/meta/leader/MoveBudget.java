package io.stillframe.meta.leader;

import io.stillframe.meta.placement.DirectoryEntry;
import io.stillframe.meta.placement.Move;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Bounds the moves under way on each node. Copies and quick changes are counted apart, so neither waits for the other. */
final class MoveBudget {
    private static final int QUICK_PER_NODE = 16;
    private static final int COPY_UNITS_PER_NODE = 48;
    private static final int LARGE_COPY_UNITS = 8;
    private static final long LARGE_COPY_BYTES = 8 << 20;

    private final Map<Integer, Integer> quick = new HashMap<>();
    private final Map<Integer, Integer> copyUnits = new HashMap<>();

    /** Takes a move's share and returns what gives it back, or null if the move must wait. */
    @Nullable
    Runnable take(DirectoryEntry state, Move move) {
        return switch (move) {
            case Move.Split _, Move.MoveLease _ -> take(quick, List.of(state.leader()), 1, QUICK_PER_NODE);
            case Move.Relocate(List<Integer> voters, boolean repair) -> takeCopy(state, voters, repair);
            case Move.MergeLeft(List<Integer> voters) -> takeCopy(state, voters, false);
        };
    }

    /** Moves for balance get only half of the budget, which leaves room for repairs. */
    private @Nullable Runnable takeCopy(DirectoryEntry state, List<Integer> voters, boolean repair) {
        List<Integer> nodes = Stream.concat(
                        Stream.of(state.leader()),
                        voters.stream().filter(node -> !state.voters().contains(node)))
                .toList();
        boolean large = !state.figures().measured() || state.figures().bytes() >= LARGE_COPY_BYTES;
        return take(
                copyUnits, nodes, large ? LARGE_COPY_UNITS : 1, repair ? COPY_UNITS_PER_NODE : COPY_UNITS_PER_NODE / 2);
    }

    private static @Nullable Runnable take(Map<Integer, Integer> used, List<Integer> nodes, int units, int limit) {
        if (nodes.stream().anyMatch(node -> used.getOrDefault(node, 0) + units > limit)) {
            return null;
        }
        nodes.forEach(node -> used.merge(node, units, Integer::sum));
        return () -> nodes.forEach(node -> used.merge(node, -units, Integer::sum));
    }
}
