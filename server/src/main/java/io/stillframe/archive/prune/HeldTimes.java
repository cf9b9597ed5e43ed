package io.stillframe.archive.prune;

import io.stillframe.archive.chain.ChainOutline;
import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.ReaderHolds.Hold;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * From when on readers need each cluster's backups. A hold names one cluster. If it reaches a borrowed full, it also holds all
 * of the lender's backups, since nothing says which chain to the lent moment its reader chose.
 */
final class HeldTimes {
    private final Map<String, Hold> oldest = new HashMap<>();

    HeldTimes(List<Hold> live, List<BackupSummary> listed) {
        RestorableTimes all = new RestorableTimes(live.isEmpty() ? List.of() : listed);
        live.forEach(hold -> add(hold, all));
    }

    /** The hold that reaches back furthest. */
    Optional<Hold> oldest(String clusterId) {
        return Optional.ofNullable(oldest.get(clusterId));
    }

    /** The ids of the fulls among these that are held for their own moments. */
    Set<String> fullsOf(List<BackupSummary> backups) {
        return backups.stream()
                .filter(full -> full.startsChain()
                        && oldest(full.clusterId())
                                .filter(hold -> full.asOf() >= hold.from())
                                .isPresent())
                .map(BackupSummary::id)
                .collect(Collectors.toSet());
    }

    private void add(Hold hold, RestorableTimes all) {
        Hold known = oldest.get(hold.clusterId());
        if (known != null && known.from() <= hold.from()) {
            return;
        }
        oldest.put(hold.clusterId(), hold);
        for (BackupSummary full : all.backupsOf(hold.clusterId())) {
            if (full.borrows() && reaches(hold, full, all)) {
                String lender = full.loan().lender();
                all.backupsOf(lender).stream()
                        .findFirst()
                        .ifPresent(first -> add(
                                new Hold(hold.format(), hold.reader(), lender, first.asOf(), hold.expiresAt()), all));
            }
        }
    }

    static boolean reaches(Hold hold, BackupSummary backup, RestorableTimes all) {
        if (backup.asOf() >= hold.from()) {
            return true;
        }
        ChainOutline read = all.chainTo(backup.clusterId(), backup.encrypted(), hold.from());
        return read != null && read.backups().contains(backup);
    }
}
