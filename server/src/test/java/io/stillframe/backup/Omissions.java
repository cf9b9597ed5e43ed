package io.stillframe.backup;

import io.stillframe.archive.Archive;
import io.stillframe.archive.History;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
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
            versions.removeIf(version -> version.timestamp() == timestamp);
            History.backUpExactly(
                    archive,
                    new BackupSpec(
                            backup.id() + "-planted",
                            clusterId,
                            backup.kind(),
                            backup.from(),
                            backup.asOf(),
                            List.of()),
                    versions);
            archive.deletions().delete(Set.of(backup.id()), Long.MAX_VALUE, Runnable::run);
        }
        return true;
    }
}
