package io.stillframe.range.olddisk;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the node around the replicas knows of their peers.
 *
 * @param lost the silent peers whose data is gone for good
 * @param helpers nodes to keep in touch with while a peer is silent, so that there are enough witnesses
 * @param zoneMates the nodes that are likely to reboot together with this one
 * @param zones the zone of each node that has one
 */
public record PeerNews(Set<Integer> lost, List<Integer> helpers, Set<Integer> zoneMates, Map<Integer, String> zones) {
    static final PeerNews NONE = new PeerNews(Set.of(), List.of(), Set.of(), Map.of());

    /** Whether some of these nodes outlast the loss of any one zone. A node without a zone is one by itself. */
    boolean outlastAZone(List<Integer> nodes) {
        return nodes.stream()
                        .map(node -> zones.containsKey(node) ? zones.get(node) : node)
                        .distinct()
                        .count()
                >= Lockouts.WITNESSES_MIN;
    }
}
