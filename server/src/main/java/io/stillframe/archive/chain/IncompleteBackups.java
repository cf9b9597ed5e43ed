package io.stillframe.archive.chain;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.RoundId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The backups that version 0.4.0 may have written. It could leave out the rest of a range, and still call a backup
 * complete. Nothing in a backup shows whether it did, and no manifest names a release.
 *
 * <p>A full of 0.4.0 is known by its configuration. An incremental of 0.4.0 looks like any later one, though unlike one of
 * 0.3.0. So it is in doubt if its cluster's first full is from before 0.5.0, until a full shows that the cluster has been
 * upgraded. In a collection without a log, few encrypted backups can be told without the key.
 */
public final class IncompleteBackups {
    private final RestorableTimes timeline;
    private final Map<String, Long> upgradedBy = new HashMap<>();

    public IncompleteBackups(RestorableTimes timeline) {
        this.timeline = timeline;
    }

    public boolean mayLackKeys(BackupSummary backup) {
        if (backup.startsChain()) {
            return backup.mayLackKeys();
        }
        return backup.asOf() <= upgradedBy.computeIfAbsent(backup.clusterId(), this::upgradedBy)
                && (backup.hasConfiguration() || RoundId.isRound(backup.id()));
    }

    public Optional<BackupSummary> firstIn(Chain chain) {
        return chain.route().withLent().stream().filter(this::mayLackKeys).findFirst();
    }

    public void requireNoneIn(Chain chain) {
        firstIn(chain).ifPresent(backup -> {
            throw ArchiveException.refused("backup " + backup.id() + " may lack keys"
                    + (backup.startsChain()
                            ? ", since version 0.4.0 took part in it"
                            : " or deletes, since version 0.4.0 may have written it")
                    + ". Choose a time after a newer full backup or, to use it all the same, add --accept-incomplete");
        });
    }

    /** Whether an incremental that followed this full would be in doubt, whoever wrote it. */
    public static boolean predatesUpgrade(BackupSummary full) {
        return !full.hasConfiguration() || full.mayLackKeys();
    }

    /** A time by which the cluster had left 0.4.0 behind; 0 if none of its fulls is from before that. */
    private long upgradedBy(String clusterId) {
        List<BackupSummary> fulls = timeline.backupsOf(clusterId).stream()
                .filter(BackupSummary::startsChain)
                .map(full -> Map.entry(takenAt(full), full))
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .toList();
        if (fulls.isEmpty() || !predatesUpgrade(fulls.getFirst())) {
            return 0;
        }
        return fulls.stream()
                .filter(full -> !predatesUpgrade(full))
                .findFirst()
                .map(IncompleteBackups::takenAt)
                .orElse(Long.MAX_VALUE);
    }

    /** A full of an earlier moment may be followed by incrementals that were written before it. */
    private static long takenAt(BackupSummary full) {
        return Math.max(full.asOf(), Layout.startOf(full.id()));
    }
}
