package io.stillframe.range.health;

import java.util.List;

/**
 * What a node does about leases.
 *
 * @param reasons each follows the node's name
 */
public record Ruling(Grade grade, Reluctance reluctance, List<String> reasons) {
    public static final Ruling FIT = new Ruling(Grade.FIT, Reluctance.NONE, List.of());

    /** From best to worst. */
    public enum Grade {
        FIT,
        /** It keeps its leases, but balancing gives it no more. */
        SUSPECT,
        /** It hands all its leases over, and refuses new ones. */
        UNFIT,
        /** The same, but it resigns, since its trouble would hold a handover up. */
        FAILING
    }

    public boolean refusesLeases() {
        return grade == Grade.UNFIT || grade == Grade.FAILING;
    }
}
