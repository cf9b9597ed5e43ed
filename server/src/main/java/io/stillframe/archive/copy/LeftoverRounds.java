package io.stillframe.archive.copy;

import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.inventory.CollectionState;
import io.stillframe.archive.inventory.DamageNotes;
import io.stillframe.archive.inventory.Inventory;
import io.stillframe.archive.inventory.Scope;
import io.stillframe.archive.log.DamagedLog;
import io.stillframe.archive.log.Entry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Unlists the replaced rounds of a copy that cannot delete them. There are 28,800 a day, and every reader of the whole log would
 * hold them all. Their files stay, so {@code backup reindex} lists them again. It holds one part of the log at a time.
 */
final class LeftoverRounds {
    /** A log of over about 130,000 backups has rounds that no fold took, whatever the rights are now. */
    private static final int PARTS_MAX = 32;

    private final Archive copy;
    private long doneBy;

    LeftoverRounds(Archive copy) {
        this.copy = copy;
    }

    /** Uses only the incrementals that end by the time. */
    void unlist(long endedBy, boolean mayDelete) {
        Inventory inventory = copy.inventory();
        try {
            Inventory.untilSettled(() -> {
                CollectionState now = inventory.head();
                Entry entry = now.entry();
                if (now.source() != CollectionState.Source.LOG
                        || (mayDelete && entry.checkpoint().size() <= PARTS_MAX)) {
                    return true;
                }
                CopyIdentity.requireCopy(entry.identity());
                Set<String> pinned = copy.deletions().pins().ids(now);
                DamageNotes.Noted noted = copy.notes().read();
                Set<String> doubted = new HashSet<>(entry.suspects());
                doubted.addAll(noted.badData());
                doubted.addAll(noted.badManifests());
                long newest = inventory.newestTime();
                Entry next = inventory
                        .log()
                        .sifted(
                                entry,
                                doneBy - Scope.RECENT_NANOS,
                                backups -> unreplaced(backups, endedBy, pinned, doubted));
                doneBy = next == null ? Math.min(endedBy, newest) : doneBy;
                return inventory.offer(now, next);
            });
        } catch (DamagedLog damage) {
            // The next reading finds that too, and the next entry mends it.
        }
    }

    private static List<BackupSummary> unreplaced(
            List<BackupSummary> backups, long endedBy, Set<String> pinned, Set<String> doubted) {
        RestorableTimes heirs = new RestorableTimes(backups.stream()
                .filter(heir ->
                        RoundId.levelOf(heir.id()) > 0 && heir.asOf() <= endedBy && !doubted.contains(heir.id()))
                .toList());
        return backups.stream()
                .filter(backup ->
                        pinned.contains(backup.id()) || doubted.contains(backup.id()) || !isReplaced(backup, heirs))
                .toList();
    }

    private static boolean isReplaced(BackupSummary backup, RestorableTimes heirs) {
        RoundId round = RoundId.parse(backup.id());
        List<BackupSummary> wider = round == null ? List.of() : heirs.replacing(round);
        return !wider.isEmpty() && wider.stream().allMatch(heir -> heir.encrypted() == backup.encrypted());
    }
}
