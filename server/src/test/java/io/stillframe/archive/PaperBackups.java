package io.stillframe.archive;

import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.RestoreNote;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Backups without any files, for code that only chooses among backups. */
final class PaperBackups {

    private PaperBackups() {}

    static BackupSummary of(String id, Kind kind, long from, long asOf) {
        return of(id, History.CLUSTER, kind, from, asOf, null, List.of());
    }

    static BackupSummary of(
            String id,
            String clusterId,
            Kind kind,
            long from,
            long asOf,
            @Nullable String keyId,
            List<RestoreNote> restores) {
        return new BackupSummary(id, clusterId, kind, from, asOf, restores, 1, 1, keyId, false, false, false);
    }
}
