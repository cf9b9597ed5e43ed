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
    private static final int KEY_BYTES_PER_ROUND_MAX = 64 << 10;

    private static final long LATE_NANOS = Duration.ofMillis(40).toNanos();
    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int REDIRECTS_PER_SECOND_MAX = 16;

    private final Dispatcher dispatcher;
    private final Set<Integer> pausing = new HashSet<>();
    private final Set<Integer> due = new HashSet<>();
    private final Map<Integer, Integer> redirectsByNode = new HashMap<>();
    private long countedSinceNanos;

    Successors(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    /** A few quick redirects are the usual work of balancing, and cost less than a round of questions. */
    void onRedirect(int node, long readyNanos) {
        long nowNanos = dispatcher.loop.nanoTime();
        if (Math.abs(nowNanos - countedSinceNanos) > SECOND_NANOS) {
            countedSinceNanos = nowNanos;
            redirectsByNode.clear();
        }
        if (redirectsByNode.merge(node, 1, Integer::sum) > REDIRECTS_PER_SECOND_MAX
                || nowNanos - readyNanos > LATE_NANOS) {
            onLeaseLeft(node);
        }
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
        dispatcher.loop.schedule(PAUSE, () -> {
            pausing.remove(node);
            askIfDue(node);
        });
        rangesByFollower(node).forEach((follower, ranges) -> {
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
            if (range.leader == leader && keyBytes < KEY_BYTES_PER_ROUND_MAX) {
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
            if (range.leader == former
                    && leaders.get(i) != former
                    && reply.terms().get(i) > range.term) {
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
