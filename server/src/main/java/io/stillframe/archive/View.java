package io.stillframe.archive;

import io.stillframe.archive.format.BackupSummary;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A snapshot, and what some of its manifests have shown.
 *
 * @param since the time from which it has every backup
 * @param hidden by id, the listed backups that are not among the contents, since their manifests are damaged or unreadable
 */
record View(Snapshot snapshot, Contents contents, long since, Map<String, BackupSummary> hidden) {
    /** The backups that a new one may build on, and that may take the place of others. */
    RestorableTimes dependable() {
        return new RestorableTimes(contents.backups()).without(leaving());
    }

    /** The listed backups that are not known to be damaged. One that the store cannot read may be sound. */
    RestorableTimes possiblySound() {
        return new RestorableTimes(Stream.concat(
                        contents.backups().stream(),
                        contents.unreadable().stream().flatMap(id -> Stream.ofNullable(hidden.get(id))))
                .toList());
    }

    Set<String> leaving() {
        return Set.copyOf(snapshot.entry().leaving());
    }
}
