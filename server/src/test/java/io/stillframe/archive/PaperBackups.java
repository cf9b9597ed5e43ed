package io.stillframe.archive;

import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.RestoreNote;
import io.stillframe.archive.format.Section;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Manifests without any files, for code that only chooses among backups. */
final class PaperBackups {
    private static final Section NO_CATALOG = new Section("none", 0, 0, 0, 0, "", 0, 0);

    private PaperBackups() {}

    static Manifest of(String id, Kind kind, long from, long asOf) {
        return of(id, History.CLUSTER, kind, from, asOf, null, List.of());
    }

    static Manifest of(
            String id,
            String clusterId,
            Kind kind,
            long from,
            long asOf,
            @Nullable String keyId,
            List<RestoreNote> restores) {
        return new Manifest(1, id, clusterId, kind, from, asOf, restores, 1, 1, 1, 1, keyId, NO_CATALOG, null);
    }
}
