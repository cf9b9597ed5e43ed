package io.stillframe.repair;

import io.stillframe.archive.format.RunningRestore;
import io.stillframe.protocol.Span;
import io.stillframe.range.RepairPort.Past;
import io.stillframe.range.RepairPort.Proof;
import java.util.List;

/** What a repair does with a sound survivor. The plan and the builder both go by this. */
enum SurvivorUse {
    /** No backup has anything to add. */
    ALONE,
    WITH_INCREMENTALS,
    /** It is compared with the full of the newest chain, takes what differs, and then the rest of that chain. */
    WITH_FULL,
    NONE;

    /** {@code joined} says whether incrementals lead from its seal to the newest backup. */
    static SurvivorUse of(Proof survivor, boolean joined, Supply supply, Past past) {
        if (supply.through() == 0) {
            // The cluster has opened with rows that it never had, and no job is left to bring them.
            return survivor.bare() && !past.gated() && past.birth() == 0 ? NONE : ALONE;
        }
        if (survivor.sealedAt() >= supply.through()) {
            return survivor.lacksRows() && !past.loading() ? WITH_FULL : ALONE;
        }
        if (joined && !survivor.lacksRows()) {
            return WITH_INCREMENTALS;
        }
        // No time before a birth may be read. A load's fence would hide the backups' history.
        boolean isOfFormerLife = survivor.sealedAt() < supply.bornAt() && !survivor.lacksRows();
        return isOfFormerLife || survivor.inLoad() ? NONE : WITH_FULL;
    }

    /**
     * Whether the survivor has missed a load of its keys that ran across the start of a chain and ended within it. It cannot be
     * compared with that chain's full, since an incremental then brings rows that are older than the differences.
     */
    static boolean missesLoadAcross(
            long start, long through, List<RunningRestore> loads, Proof survivor, List<Span> spans) {
        return loads.stream()
                .anyMatch(load -> load.window().contains(start)
                        && !load.window().contains(through)
                        && survivor.sealedAt() <= load.window().last()
                        && spans.stream().anyMatch(load.span()::overlaps));
    }

    /** From when the history is whole, if the survivor is compared with a full that starts at the time. */
    static long historyFrom(Proof survivor, long startOfFull) {
        return survivor.lacksRows() || survivor.sealedAt() < startOfFull ? startOfFull : 0;
    }
}
