package io.stillframe.meta.leader;

import io.stillframe.range.ApplyDelays;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.function.ToLongFunction;

/**
 * Lets balancing give a node more leases only as it shows that it can serve those that it has.
 *
 * <p>A node that has just started is behind, and its code is not compiled. How long that lasts depends on its cores and
 * its traffic, so no timetable fits, and one quick answer does not show room for a third of the requests. So a
 * node may have half as many again as it held a period ago, and only if it has since applied entries about as promptly
 * as other nodes did. Each step is thus judged before the next is taken.
 *
 * <p>Nodes are compared with each other, so that leases still move in a cluster that is slow all over. Following and
 * leading are compared apart, since one slow leader delays all its followers. Failovers, drains and operators do not
 * ask here. See {@code journal/lease-moves.md}.
 */
final class LeaseRamp {
    private static final int TOLERATED_TIMES_MEDIAN = 2;

    /** This leaves half of the promised 50 ms to spare, however quick the other nodes are. */
    private static final long PROMPT_MICROS = Duration.ofMillis(25).toNanos() / 1_000;

    private record Step(int held, boolean prompt, int leasesMax) {
        static final Step NONE = new Step(0, true, 0);
    }

    private Map<Integer, Step> steps = Map.of();

    /** Call it about as often as nodes report. */
    void review(Map<Integer, ApplyDelays> delaysByNode, IntUnaryOperator leasesOf) {
        long followingMax = toleratedMicros(delaysByNode.values(), ApplyDelays::followingP99Micros);
        long leadingMax = toleratedMicros(delaysByNode.values(), ApplyDelays::leadingP99Micros);
        Map<Integer, Step> next = new HashMap<>();
        delaysByNode.forEach((node, delays) -> {
            boolean prompt = delays.followingP99Micros() <= followingMax && delays.leadingP99Micros() <= leadingMax;
            int held = leasesOf.applyAsInt(node);
            Step last = steps.getOrDefault(node, Step.NONE);
            int proven = Math.min(held, last.held());
            // One period could be luck, or a bad moment of the other nodes.
            int leasesMax = prompt && last.prompt() ? Math.max(held, proven + 1 + proven / 2) : held;
            next.put(node, new Step(held, prompt, leasesMax));
        });
        steps = next;
    }

    /** The number of leases up to which the node may be given more. */
    int leasesMax(int node) {
        return steps.getOrDefault(node, Step.NONE).leasesMax();
    }

    /** A node that applied nothing has no say. */
    private static long toleratedMicros(Collection<ApplyDelays> all, ToLongFunction<ApplyDelays> figure) {
        long[] micros =
                all.stream().mapToLong(figure).filter(m -> m > 0).sorted().toArray();
        long median = micros.length == 0 ? 0 : micros[(micros.length - 1) / 2];
        return Math.max(PROMPT_MICROS, TOLERATED_TIMES_MEDIAN * median);
    }
}
