package io.stillframe.client;

import io.stillframe.protocol.FindLeaders;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * A slow or dead node that has lost one lease has probably lost all. So the client asks for the leaders of all its ranges
 * at once, and sends it no more requests that would each have to be late first. See journal/failures-at-peak.md.
 */
final class Successors {
    private static final Duration PAUSE = Duration.ofMillis(250);

    /** A round that comes amid a node's elections finds only some successors, and requests wait for the rest. */
    private static final Duration SHORT_PAUSE = Duration.ofMillis(25);

    private static final int SHORT_PAUSES_PER_SECOND_MAX = 4;
    private static final int KEY_BYTES_PER_ROUND_MAX = 64 << 10;

    private static final long LATE_NANOS = Duration.ofMillis(40).toNanos();
    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int REDIRECTS_PER_SECOND_MAX = 16;

    private final Dispatcher dispatcher;
    private final List<Successors> companions = new ArrayList<>();
    private final Set<Integer> pausing = new HashSet<>();
    private final Set<Integer> due = new HashSet<>();
    private final Map<Integer, Integer> redirectsByNode = new HashMap<>();
    private final Map<Integer, Integer> shortPausesByNode = new HashMap<>();
    private long countedSinceNanos;

    Successors(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    /** A few quick redirects are the usual work of balancing, and cost less than a round of questions. */
    void onRedirect(int node, long readyNanos) {
        if (countInSecond(redirectsByNode, node) > REDIRECTS_PER_SECOND_MAX
                || dispatcher.loop.nanoTime() - readyNanos > LATE_NANOS) {
            onLeaseLeft(node);
        }
    }

    private int countInSecond(Map<Integer, Integer> counts, int node) {
        long nowNanos = dispatcher.loop.nanoTime();
        if (Math.abs(nowNanos - countedSinceNanos) > SECOND_NANOS) {
            countedSinceNanos = nowNanos;
            redirectsByNode.clear();
            shortPausesByNode.clear();
        }
        return counts.merge(node, 1, Integer::sum);
    }

    /** This node no longer leads one of its ranges. */
    void onLeaseLeft(int node) {
        due.add(node);
        askIfDue(node);
    }

    private void askIfDue(int node) {
        if (dispatcher.isClosed() || pausing.contains(node) || !due.remove(node)) {
            return;
        }
        pausing.add(node);
        boolean isUrgent = dispatcher.searchPace.seeksSuccessorOf(node)
                && countInSecond(shortPausesByNode, node) <= SHORT_PAUSES_PER_SECOND_MAX;
        dispatcher.loop.schedule(isUrgent ? SHORT_PAUSE : PAUSE, () -> {
            pausing.remove(node);
            askIfDue(node);
        });
        ask(node);
        companions.forEach(companion -> companion.ask(node));
    }

    /** The other, which runs on the same loop, then asks whenever this one does. */
    void addCompanion(Successors other) {
        companions.add(other);
    }

    private void ask(int node) {
        Map<Integer, List<CachedRange>> unsettled = rangesByFollower(node);
        if (unsettled.isEmpty()) {
            // The directory has named them all.
            dispatcher.loop.execute(() -> dispatcher.reroute(node));
        }
        unsettled.forEach((follower, ranges) -> {
            List<Key> keys = ranges.stream().map(range -> range.span.start()).toList();
            dispatcher
                    .nodes
                    .askIfReady(follower, new FindLeaders(keys))
                    .thenAccept(reply -> learn(node, ranges, reply));
        });
    }

    private Map<Integer, List<CachedRange>> rangesByFollower(int leader) {
        Map<Integer, List<CachedRange>> found = new TreeMap<>();
        int keyBytes = 0;
        for (CachedRange range : dispatcher.routes.overlapping(Span.ALL, Integer.MAX_VALUE)) {
            if (range.lastKnownLeader() == leader && keyBytes < KEY_BYTES_PER_ROUND_MAX) {
                List<Integer> voters = range.descriptor.voters();
                int follower = voters.get((voters.indexOf(leader) + 1) % voters.size());
                found.computeIfAbsent(follower, unused -> new ArrayList<>()).add(range);
                keyBytes += range.span.start().length();
            }
        }
        return found;
    }

    /** It keeps the terms that it had, since the node may speak of another range that has the same key. */
    private void learn(int former, List<CachedRange> ranges, FindLeaders.Reply reply) {
        List<Integer> leaders = reply.leaders();
        if (leaders == null) {
            return;
        }
        for (int i = 0; i < ranges.size(); i++) {
            CachedRange range = ranges.get(i);
            // A range without a leader may have been heard of amid the election, in the winner's term.
            long leastTerm = range.leader == former ? range.term + 1 : Math.max(range.term, 1);
            if (range.lastKnownLeader() == former
                    && leaders.get(i) != former
                    && reply.terms().get(i) >= leastTerm) {
                range.leader = leaders.get(i);
                due.add(former);
                if (range.search != null) {
                    range.search.end();
                }
            }
        }
        dispatcher.reroute(former);
    }
}
