package io.stillframe.range.health;

import java.util.Locale;

/** What can make a node a bad leader though its heartbeats get through. The order is part of the protocol. */
public enum Symptom {
    /** Microseconds for which a waking thread waits for a core, on average. */
    SHORT_OF_CPU(2_500),
    /** Milliseconds for which a link has lately stood still. */
    PAUSES(300),
    /** Packets in a million that TCP sends again. */
    LOSES_PACKETS(6_000),
    /** Percent. Small packets get through. */
    LOSES_LARGE_PACKETS(100),
    /** Percent of its clients that come through another node. */
    OUT_OF_REACH(30),
    /** The number of links that have failed between it and peers that are otherwise well connected. */
    BROKEN_LINK(1),
    /** Microseconds of the quickest round trips. */
    DISTANT(20_000);

    /** From here on it harms requests. */
    final long limit;

    Symptom(long limit) {
        this.limit = limit;
    }

    /** From half the limit on, a node may be a suspect. */
    public boolean isNoticeable(long figure) {
        return 2 * figure >= limit;
    }

    /** Follows a node's name. */
    String describe(long figure) {
        return switch (this) {
            case SHORT_OF_CPU -> "is short of CPU (see what else runs on its machine, and any limit on its CPU)";
            case PAUSES -> "keeps falling silent for a moment (look for pauses of its machine, and a link that flaps)";
            case LOSES_PACKETS ->
                String.format(Locale.ROOT, "loses %.1f%% of its packets or more (check its network)", figure / 1e4);
            case LOSES_LARGE_PACKETS -> "loses large packets (check the MTU of its interface and switch port)";
            case OUT_OF_REACH ->
                "cannot be reached by " + figure
                        + "% of its clients, which go through other nodes (check routes and firewalls)";
            case BROKEN_LINK -> "has a broken link";
            case DISTANT ->
                "is " + figure / 1_000
                        + " ms away from most of its peers (check its network or, if its zone is far, name the others in placement.lead-zones)";
        };
    }
}
