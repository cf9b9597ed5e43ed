package io.stillframe.range.health;

import java.util.List;
import java.util.Set;

/**
 * All that the judge goes by.
 *
 * @param rangeMates the nodes that this one shares ranges with
 * @param peers the nodes that answer its heartbeats
 * @param losingLargePackets those of them whose links lose large packets
 * @param askedThroughOthers nodes of 0.7.1 that miss this one, and have said so through a third
 * @param relayedClients the percentage of its clients that come through other nodes
 * @param zoneMates the other nodes of its zone, if that {@linkplain Zone#LEADS leads}
 */
public record HealthEvidence(
        List<Integer> rangeMates,
        List<PeerHealth> peers,
        Set<Integer> losingLargePackets,
        Set<Integer> askedThroughOthers,
        SymptomFigure cpuDelay,
        SymptomFigure relayedClients,

        Zone zone,
        Set<Integer> zoneMates) {

    /** What {@code placement.lead-zones} says of this node's zone. */
    public enum Zone {
        UNSET,
        LEADS,
        FOLLOWS
    }
}
