package io.stillframe.archive;

import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Identity;
import io.stillframe.archive.format.MergeId;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.inventory.CollectionState;
import io.stillframe.archive.inventory.Inventory;
import io.stillframe.archive.inventory.Scope;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * What a collection's owner has lately written there, so that a second reading shows whether it is at work. Workers merge,
 * and operators pin and delete, also after its death. None of that counts, and nor does what is left
 * of a former owner's jobs.
 *
 * @param written names of backups and files
 * @param lastBackup the time of its newest backup, or 0
 * @param lastRound the time of its newest round, or 0
 * @param lastChange that of the newest of its shortest rounds that has any version, or 0
 * @param exports the ids of its recent jobs that have begun to write, and are not listed
 */
public record OwnerSigns(
        String owner, Set<String> written, long lastBackup, long lastRound, long lastChange, List<String> exports) {
    /** A schedule runs a full, an incremental and two rounds at once. */
    private static final int UNFINISHED_MAX = 8;

    /** Empty if the collection is this cluster's, or nobody's. */
    static Optional<OwnerSigns> read(
            Inventory inventory, String clusterId, long now, BiPredicate<String, String> isJobOf) {
        CollectionState recent = inventory.snapshot(Scope.since(now - Scope.RECENT_NANOS));
        Identity identity = recent.entry().identity();
        if (identity == null || identity.owner().equals(clusterId)) {
            return Optional.empty();
        }
        long since = Math.max(0, Math.min(now, recent.newestTime()) - Scope.RECENT_NANOS);
        List<BackupSummary> listed = recent.backups();
        Set<String> written = new HashSet<>();
        listed.forEach(backup -> written.add(backup.id()));
        List<String> unfinished = inventory.destination().listAfter(Layout.DATA, Layout.idAt(since)).reversed().stream()
                .filter(id -> Layout.isId(id)
                        && !written.contains(id)
                        && (id.contains(identity.cluster()) || isJobOf.test(id, identity.cluster())))
                .limit(UNFINISHED_MAX)
                .toList();
        written.removeIf(MergeId::isMerged);
        for (String id : unfinished) {
            inventory.destination().listFirst(Layout.folderOf(id)).forEach(file -> written.add(id + "/" + file));
        }
        List<BackupSummary> rounds = listed.stream()
                .filter(backup -> backup.clusterId().equals(identity.cluster()) && RoundId.isRound(backup.id()))
                .toList();
        long lastChange = rounds.stream()
                .filter(round -> round.versions() > 0 && RoundId.levelOf(round.id()) == 0)
                .mapToLong(BackupSummary::asOf)
                .max()
                .orElse(0);
        List<String> exports = unfinished.stream()
                .filter(id ->
                        isJobOf.test(id, identity.cluster()) && !Layout.startedBefore(id, now - Scope.RECENT_NANOS))
                .toList();
        return Optional.of(new OwnerSigns(
                identity.owner(),
                written,
                listed.stream()
                        .filter(backup -> backup.clusterId().equals(identity.cluster()))
                        .mapToLong(BackupSummary::asOf)
                        .max()
                        .orElse(0),
                rounds.isEmpty() ? 0 : rounds.getLast().asOf(),
                lastChange,
                exports));
    }

    public boolean hasExportFrom(long time) {
        return exports.stream().anyMatch(id -> !Layout.startedBefore(id, time));
    }

    public boolean showsWorkSince(OwnerSigns earlier) {
        return !owner.equals(earlier.owner) || !earlier.written.containsAll(written);
    }
}
