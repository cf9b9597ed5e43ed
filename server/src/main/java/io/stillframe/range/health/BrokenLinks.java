package io.stillframe.range.health;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds single links that are cut, or that lose large packets. A range that either end leads is a replica short, so both
 * ends leave their leases to nodes that reach them both.
 *
 * <p>Neither does if one of the two has lost over a third of its links. One node's trouble, or a zone's, would otherwise
 * pile all leases on the few nodes that are left. A silent peer that nobody else reaches is down, and does not count.
 */
final class BrokenLinks {
    /**
     * A node that wakes or dies does so for one peer before the next. And a silent link is dialled anew, a second into this
     * time, which takes another second if a packet is lost.
     */
    private static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

    private final Map<Integer, Long> brokenSinceNanos = new TreeMap<>();
    private boolean isolated;

    /** Returns the peers for whose sake this node should give its leases away. */
    List<Integer> review(HealthEvidence evidence, long nowNanos) {
        Set<Integer> reachedByOthers = new TreeSet<>(evidence.askedThroughOthers());
        Set<Integer> isolatedOthers = new TreeSet<>();
        Set<Integer> broken = new TreeSet<>(evidence.rangeMates());
        broken.addAll(evidence.askedThroughOthers());
        int sound = 0;
        for (PeerHealth peer : evidence.peers()) {
            reachedByOthers.addAll(peer.reportOrBlank().near());
            reachedByOthers.addAll(peer.reportOrBlank().far());
            isolatedOthers.addAll(peer.reportOrBlank().isolated());
        }
        broken.retainAll(reachedByOthers);
        for (PeerHealth peer : evidence.peers()) {
            if (evidence.losingLargePackets().contains(peer.node())) {
                broken.add(peer.node());
            } else {
                broken.remove(peer.node());
                sound++;
            }
        }
        isolated = 2 * broken.size() > sound + 1;
        broken.removeIf(peer -> isolated || isolatedOthers.contains(peer));
        brokenSinceNanos.keySet().retainAll(broken);
        broken.forEach(peer -> brokenSinceNanos.putIfAbsent(peer, nowNanos));
        return brokenSinceNanos.entrySet().stream()
                .filter(since -> nowNanos - since.getValue() >= PATIENCE_NANOS)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Whether this node has lost over a third of its links. */
    boolean isIsolated() {
        return isolated;
    }
}
