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
 * as other nodes did. Each step is thus judged before the next is taken. The same
 * evidence takes leases away, through a {@link LeaseShare}.
 *
 * <p>Nodes are compared with each other, so that leases still move in a cluster that is slow all over. Following and
 * leading are compared apart, since one slow leader delays all its followers. Failovers, drains and operators do not
 * ask here. See {@code journal/lease-moves.md}.
 */
final class LeaseRamp {
    private static final int PROMPT_TIMES_MEDIAN = 2;
    private static final int SLOW_TIMES_MEDIAN = 3;

    /** This leaves half of the promised 50 ms to spare, however quick the other nodes are. */
    private static final long PROMPT_MICROS = Duration.ofMillis(25).toNanos() / 1_000;

    private record Step(int held, boolean prompt, int leasesMax, int leasesKept) {
        static final Step NONE = new Step(0, true, 0, Integer.MAX_VALUE);
    }

    private final Map<Integer, LeaseShare> shares = new HashMap<>();
    private Map<Integer, Step> steps = Map.of();

    /** Call it about as often as nodes report. */
    void review(Map<Integer, ApplyDelays> delaysByNode, IntUnaryOperator leasesOf) {
        long[] leading = sortedMicros(delaysByNode.values(), ApplyDelays::leadingP99Micros);
        long[] following = sortedMicros(delaysByNode.values(), ApplyDelays::followingP99Micros);
        long leadingMax = limit(leading, PROMPT_TIMES_MEDIAN);
        long slowAbove = limit(leading, SLOW_TIMES_MEDIAN);
        // The followers of the slowest leader cannot be quicker than it is.
        long slowestLeader = leading.length == 0 ? 0 : leading[leading.length - 1];
        long followingMax = Math.max(limit(following, PROMPT_TIMES_MEDIAN), slowestLeader + PROMPT_MICROS);
        double evenShare = delaysByNode.keySet().stream()
                .mapToInt(leasesOf::applyAsInt)
                .average()
                .orElse(0);
        Map<Integer, Step> next = new HashMap<>();
        shares.keySet().retainAll(delaysByNode.keySet());
        delaysByNode.forEach((node, delays) -> {
            boolean prompt = delays.followingP99Micros() <= followingMax && delays.leadingP99Micros() <= leadingMax;
            int held = leasesOf.applyAsInt(node);
            LeaseShare share = shares.computeIfAbsent(node, _ -> new LeaseShare());
            share.endPeriod(delays.leadingP99Micros() > slowAbove, prompt, held / Math.max(1, evenShare));
            next.put(node, after(stepOf(node), held, prompt, share.leasesKept(evenShare)));
        });
        steps = next;
    }

    /** The number of leases up to which the node may be given more. */
    int leasesMax(int node) {
        return stepOf(node).leasesMax();
    }

    /** The number of leases above which the node should give some up. */
    int leasesKept(int node) {
        return stepOf(node).leasesKept();
    }

    private Step stepOf(int node) {
        return steps.getOrDefault(node, Step.NONE);
    }

    private static Step after(Step last, int held, boolean prompt, int kept) {
        int proven = Math.min(held, last.held());
        // One period could be luck, or a bad moment of the other nodes.
        int leasesMax = prompt && last.prompt() ? Math.max(held, proven + 1 + proven / 2) : held;
        return new Step(held, prompt, Math.min(leasesMax, kept), kept);
    }

    /** A node that applied nothing has no say. */
    private static long[] sortedMicros(Collection<ApplyDelays> all, ToLongFunction<ApplyDelays> figure) {
        return all.stream()
                .mapToLong(figure)
                .filter(micros -> micros > 0)
                .sorted()
                .toArray();
    }

    private static long limit(long[] sortedMicros, int timesMedian) {
        long median = sortedMicros.length == 0 ? 0 : sortedMicros[(sortedMicros.length - 1) / 2];
        return Math.max(PROMPT_MICROS, timesMedian * median);
    }
}
