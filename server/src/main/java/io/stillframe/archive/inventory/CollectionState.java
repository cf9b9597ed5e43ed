package io.stillframe.archive.inventory;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.log.Entry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A collection at one point in the order of its changes.
 *
 * @param entry the newest or, without a sound log, the one that would begin it
 * @param backups those of the reading's {@link Scope}, oldest first, whatever has become of their manifests
 * @param damage what is wrong with the log, if the manifests had to stand in for it
 */
public record CollectionState(
        Entry entry,
        Source source,
        List<BackupSummary> backups,
        @Nullable String damage) {
    public enum Source {
        LOG,
        /** Version 0.6.0 may still write here, so the manifests count. */
        NO_LOG_YET,
        /** The manifests stand in for a log that is damaged, lost or about to be made. The next writer makes it. */
        LOG_DUE
    }

    /** Only for a backup whose time the scope includes. */
    public boolean lists(String id) {
        return backups.stream().anyMatch(backup -> backup.id().equals(id))
                || entry.unread().contains(id);
    }

    public long newestTime() {
        return backups.isEmpty() ? 0 : backups.getLast().asOf();
    }

    public Set<String> ids() {
        return Stream.concat(backups.stream().map(BackupSummary::id), entry.unread().stream())
                .collect(Collectors.toCollection(HashSet::new));
    }

    public void requireLog() {
        if (source == Source.NO_LOG_YET) {
            throw ArchiveException.refused("nothing was deleted, because the collection is still as an earlier release"
                    + " wrote it. Its owner's first backup after the upgrade changes that. If no earlier release needs"
                    + " it any more, you can also run `stillframe backup reindex` on it");
        }
    }
}
