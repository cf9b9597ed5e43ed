package io.stillframe.archive.chain;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.RoundId;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Chooses the backup that a new one follows.
 *
 * @param hiddenEnd where a backup may end whose manifest the store fails to read, or 0
 */
public record Parents(RestorableTimes timeline, Keyring keys, long hiddenEnd) {
    public BackupSummary newest(String clusterId) {
        List<BackupSummary> own = timeline.backupsOf(clusterId);
        if (own.isEmpty()) {
            throw ArchiveException.refused(
                    timeline.isEmpty()
                            ? "the collection has no complete backup. Check its location, or take a full backup first"
                            : "the collection's backups are of another cluster. Take a full backup first");
        }
        BackupSummary parent = Collections.max(
                own.reversed(), Comparator.comparingLong(BackupSummary::asOf).thenComparing(keys::opens));
        if (!timeline.reaches(parent)) {
            throw ArchiveException.refused("the collection's newest backup, " + parent.id()
                    + ", follows a gap and cannot be restored. Take a full backup first");
        }
        requireFollowable(parent);
        return parent;
    }

    /** Refuses if a full has to save the first gap. */
    public long startOfFirstGap(String clusterId, long retained) {
        long oldestRetained = Math.max(retained, timeline.bornAt(clusterId));
        BackupSummary parent = firstEnd(clusterId, oldestRetained).orElseGet(() -> newest(clusterId));
        requireFollowable(parent);
        long start = unsavedAfter(Optional.of(parent), oldestRetained);
        plainBefore(start, parent).ifPresent(this::requireFollowable);
        return start;
    }

    public Cover cover(String clusterId, long retained) {
        long oldestRetained = Math.max(retained, timeline.bornAt(clusterId));
        Optional<BackupSummary> end = firstEnd(clusterId, oldestRetained);
        List<BackupSummary> ends = timeline.endsOfCover(clusterId, keys);
        ChainOutline newest = ends.isEmpty() ? null : timeline.chainTo(ends.getLast());
        long start = unsavedAfter(end, oldestRetained);
        return new Cover(
                start,
                end.filter(keys::opens)
                        .filter(parent -> plainBefore(start, parent).isEmpty())
                        .isPresent(),
                newest == null ? 0 : newest.asOf(),
                newest != null
                        && IncompleteBackups.predatesUpgrade(newest.backups().getFirst()),
                timeline.uncovered(clusterId).reversed().stream()
                        .filter(gap -> gap.from() < oldestRetained)
                        .findFirst()
                        .orElse(null));
    }

    /** A backup that starts at the hidden end follows the visible one too, and so serves whether or not the store heals. */
    private long unsavedAfter(Optional<BackupSummary> end, long oldestRetained) {
        Optional<Long> visible = end.map(BackupSummary::asOf);
        return hiddenEnd > 0 && hiddenEnd >= oldestRetained
                ? Math.min(hiddenEnd, visible.orElse(hiddenEnd))
                : visible.orElse(0L);
    }

    /** The last visible backup before a hidden end, if it is plain while new ones are not. The hidden one may be too. */
    private Optional<BackupSummary> plainBefore(long start, BackupSummary visibleEnd) {
        if (start == visibleEnd.asOf() || !keys.encrypts()) {
            return Optional.empty();
        }
        return timeline.backupsOf(visibleEnd.clusterId()).stream()
                .filter(backup -> backup.asOf() <= start)
                .max(Comparator.comparingLong(BackupSummary::asOf).thenComparing(BackupSummary::encrypted))
                .filter(backup -> !backup.encrypted());
    }

    /**
     * A full covers only its own moment, so following the newest backup would skip the time before each full. The new
     * incremental is to replace the rounds, so it follows one only if the history before that has gone.
     */
    private Optional<BackupSummary> firstEnd(String clusterId, long oldestRetained) {
        return Stream.concat(endsWithoutRounds(clusterId), timeline.endsOfCover(clusterId, keys).stream())
                .filter(backup -> backup.asOf() >= oldestRetained)
                .min(Comparator.comparingLong(BackupSummary::asOf));
    }

    /** The backups that only rounds lead on from. The way to them may have rounds that were never folded. */
    private Stream<BackupSummary> endsWithoutRounds(String clusterId) {
        List<BackupSummary> lasting = timeline.reachable(clusterId).stream()
                .filter(backup -> !RoundId.isRound(backup.id()))
                .toList();
        StartIndex onward = new StartIndex(lasting);
        return lasting.stream()
                .filter(keys::opens)
                .filter(backup -> onward.furthest(backup.asOf(), backup.asOf()) == null);
    }

    private void requireFollowable(BackupSummary parent) {
        if (!parent.encrypted() && keys.encrypts()) {
            throw ArchiveException.refused(
                    "the backup that this incremental would follow, " + parent.id()
                            + ", is not encrypted. To start encrypting, take a full backup with the key file into a new collection");
        }
        keys.requireOpens(parent);
    }
}
