package io.stillframe.archive;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.inventory.CollectionState;
import io.stillframe.archive.inventory.Inventory;
import io.stillframe.archive.inventory.Scope;
import io.stillframe.archive.prune.Notices;
import java.util.Set;

/**
 * Makes sure of a chain for which a hold has just been written. A deletion posts its notice and then reads the holds, and this reads
 * the notices after the hold, so at least one sees the other. See journal/one-way-to-delete.md.
 */
record ChainHold(Inventory inventory, Notices notices, Chain chain) {
    /** Refuses if a deletion has taken any of it, or may yet. */
    void confirm() {
        long number = inventory.log().newestNumber();
        Set<String> ids = Set.copyOf(chain.ids());
        notices.all(Notices.Kind.CHOSEN).stream()
                .filter(notice -> notice.ids().stream().anyMatch(ids::contains))
                .findFirst()
                .ifPresent(notice -> outrun(notice, number));
        long oldest = chain.withLent().stream().mapToLong(Manifest::asOf).min().orElseThrow();
        CollectionState now = inventory.snapshot(Scope.since(oldest));
        Set<String> listed = now.ids();
        RestorableTimes times = new RestorableTimes(now.backups());
        for (Manifest backup : chain.withLent()) {
            if (!listed.contains(backup.id()) && !hasStandIn(backup, times) && !isBeyondTheLog(backup, now)) {
                throw ArchiveException.refused("backup " + backup.id() + " has just been deleted");
            }
        }
    }

    /** Any new entry has the deletion choose again. A reader may have no right to write one. */
    private void outrun(Notices.Notice notice, long number) {
        try {
            inventory.fence();
        } catch (ArchiveException failure) {
            if (inventory.log().newestNumber() == number) {
                throw ArchiveException.refused(
                        "its backups are about to be deleted. If no deletion is running, remove the file "
                                + notice.file() + ", or let this cluster write the log: " + failure.getMessage());
            }
        }
    }

    private static boolean hasStandIn(Manifest backup, RestorableTimes times) {
        return RoundId.isRound(backup.id())
                && times.coversPartOf(backup.clusterId(), backup.encrypted(), backup.asOf(), backup.asOf());
    }

    private boolean isBeyondTheLog(Manifest backup, CollectionState now) {
        return !now.entry().erasing().contains(backup.id())
                && inventory.manifests().find(backup.id()) != null;
    }
}
