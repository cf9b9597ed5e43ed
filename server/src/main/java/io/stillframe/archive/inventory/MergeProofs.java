package io.stillframe.archive.inventory;

import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.BorrowedId;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.MergeId;
import io.stillframe.archive.format.SealedFiles;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Which merged fulls have been compared with their cluster. A merge repeats any error of its inputs, so until then nothing
 * is pruned on its word. The proof is a file in the backup's folder, and goes when the backup does.
 */
public final class MergeProofs {
    /** The checksum vouches for every byte of the backup. */
    record Proved(String catalogSha256) {}

    /**
     * A cluster's newest full, and the listed ones that it was merged from.
     *
     * @param ids newest first
     * @param trusted the first that was exported or is proved
     * @param trustedAsOf its time, or else that of the last
     */
    public record Lineage(List<String> ids, @Nullable String trusted, long trustedAsOf) {}

    private final SealedFiles sealed;
    private final Inventory inventory;

    MergeProofs(SealedFiles sealed, Inventory inventory) {
        this.sealed = sealed;
        this.inventory = inventory;
    }

    /** Whether the full was exported, or has been proved. Without its key, an encrypted one's proof does not count. A borrowed one never is. */
    public boolean isTrusted(String id) {
        if (!MergeId.isMerged(id)) {
            return !BorrowedId.isBorrowed(id);
        }
        Proved proved = sealed.readIfSound(Layout.proofOf(id), Proved.class);
        Manifest backup = proved == null ? null : inventory.manifests().find(id);
        return backup != null && proofOf(backup).equals(proved);
    }

    /** Does nothing for an exported full, or one that has been deleted. */
    public void record(String id) {
        Manifest backup = MergeId.isMerged(id) ? inventory.manifests().find(id) : null;
        if (backup != null) {
            sealed.putIfAbsent(Layout.proofOf(id), proofOf(backup), Layout.folderOf(id));
            if (inventory.manifests().find(id) == null) {
                sealed.destination().deleteIfAllowed(List.of(Layout.proofOf(id)));
            }
        }
    }

    /** Empty if the cluster has no full, or its newest is the known one. Only otherwise is the whole log read. */
    public Optional<Lineage> lineageUnless(String clusterId, @Nullable String knownId) {
        List<BackupSummary> recent =
                fulls(clusterId, Scope.chainsFrom(clusterId, sealed.keys().encrypts(), Long.MAX_VALUE));
        if (recent.isEmpty() || recent.getFirst().id().equals(knownId)) {
            return Optional.empty();
        }
        List<BackupSummary> line = new ArrayList<>(recent.subList(0, 1));
        for (BackupSummary full :
                MergeId.isMerged(line.getFirst().id()) ? fulls(clusterId, Scope.ALL) : List.<BackupSummary>of()) {
            if (MergeId.isMergedFrom(line.getLast().id(), full.id())) {
                line.add(full);
            }
        }
        Optional<BackupSummary> trusted =
                line.stream().filter(full -> isTrusted(full.id())).findFirst();
        return Optional.of(new Lineage(
                line.stream().map(BackupSummary::id).toList(),
                trusted.map(BackupSummary::id).orElse(null),
                trusted.orElse(line.getLast()).asOf()));
    }

    private static Proved proofOf(Manifest backup) {
        return new Proved(backup.catalog().tailSha256());
    }

    /** Newest first. */
    private List<BackupSummary> fulls(String clusterId, Scope scope) {
        return inventory.snapshot(scope).backups().reversed().stream()
                .filter(full -> full.startsChain()
                        && full.clusterId().equals(clusterId)
                        && full.encrypted() == sealed.keys().encrypts())
                .toList();
    }
}
