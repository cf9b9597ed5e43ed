package io.stillframe.archive;

import io.stillframe.archive.format.BackupSummary;
import java.util.List;

/** The backups of a {@link Chain} that has been chosen, before their manifests are read. */
record Route(List<BackupSummary> backups, long asOf) {
    List<String> ids() {
        return backups.stream().map(BackupSummary::id).toList();
    }

    /** The first few, and as many more as it takes to reach a time, if they do. */
    Route start(int count, long leastAsOf) {
        int size = Math.min(count, backups.size());
        while (size < backups.size() && backups.get(size - 1).asOf() < leastAsOf) {
            size++;
        }
        return new Route(backups.subList(0, size), backups.get(size - 1).asOf());
    }
}
