package io.stillframe.backup;

import io.stillframe.archive.Archive;
import io.stillframe.archive.History;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.ReaderHolds.Hold;
import io.stillframe.archive.format.RoundId;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Plants the error that no checksum shows: an export that missed a version. */
final class Omissions {
    private Omissions() {}

    /** Replaces the incremental that has the version at this timestamp by one without it. False while a round has it, or none does. */
    static boolean tryPlant(Archive archive, String clusterId, long timestamp) {
        return tryReplace(archive, clusterId, timestamp, (backup, spec, versions) -> {
            History.backUpExactly(archive, spec, without(timestamp, versions));
            deleteDespiteHolds(archive, backup.id());
        });
    }

    /** As if they had expired. Each is left as it was. */
    static void deleteDespiteHolds(Archive archive, String id) {
        List<Hold> holds = archive.deletions().holds(0);
        holds.forEach(hold -> archive.release(hold.reader()));
        archive.deletions().delete(Set.of(id), Long.MAX_VALUE, Runnable::run);
        holds.forEach(hold -> archive.hold(hold.reader(), hold.clusterId(), hold.from(), hold.expiresAt()));
    }

    /** The same for an export that read the version, and had it confirmed, but lost it on the way to its file. */
    static boolean tryPlantInFile(Archive archive, MemoryDestination files, String clusterId, long timestamp) {
        return tryReplace(archive, clusterId, timestamp, (backup, spec, versions) -> {
            History.backUpWrongly(archive, spec, versions, without(timestamp, versions));
            files.files()
                    .keySet()
                    .removeIf(name -> name.startsWith(Layout.folderOf(backup.id()) + "/")
                            || name.equals(Layout.manifestOf(backup.id())));
            archive.reindex();
        });
    }

    private interface Replacer {
        void replace(BackupSummary backup, BackupSpec replacement, List<Version> versions);
    }

    private static List<Version> without(long timestamp, List<Version> versions) {
        return versions.stream()
                .filter(version -> version.timestamp() != timestamp)
                .toList();
    }

    private static boolean tryReplace(Archive archive, String clusterId, long timestamp, Replacer replacer) {
        List<BackupSummary> holders = archive.list().stream()
                .filter(backup -> backup.clusterId().equals(clusterId)
                        && !backup.startsChain()
                        && backup.from() < timestamp
                        && timestamp <= backup.asOf())
                .toList();
        if (holders.isEmpty() || holders.stream().map(BackupSummary::id).anyMatch(RoundId::isRound)) {
            return false;
        }
        for (BackupSummary backup : holders) {
            List<Version> versions = new ArrayList<>();
            archive.dump(backup.id()).forEachRemaining(versions::add);
            replacer.replace(
                    backup,
                    new BackupSpec(
                            backup.id() + "-planted",
                            clusterId,
                            backup.kind(),
                            backup.from(),
                            backup.asOf(),
                            List.of()),
                    versions);
        }
        return true;
    }
}
