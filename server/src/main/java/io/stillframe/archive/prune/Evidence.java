package io.stillframe.archive.prune;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BackupSummary;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The backups that have been read back whole, and so may take the place of others, and those that a deletion found
 * it would need. Reading one can take many nodes hours, so that is left to the caller, who then tries again.
 */
public final class Evidence {
    private final Set<String> readBack;
    private final Set<String> asked = new LinkedHashSet<>();

    private boolean awaitsSanction;

    public Evidence(Collection<String> readBack) {
        this.readBack = Set.copyOf(readBack);
    }

    /** The ids of the backups for want of which something was not deleted. */
    public List<String> wanted() {
        return asked.stream().filter(id -> !readBack.contains(id)).toList();
    }

    /** Whether no deletion is left that has a use for it. */
    public boolean isSpent() {
        return !awaitsSanction && wanted().isEmpty();
    }

    void keepUntilSanctioned() {
        awaitsSanction = true;
    }

    /** Whether a deletion has asked for this backup, be it read back or not. */
    public boolean wasAskedFor(String id) {
        return asked.contains(id);
    }

    boolean has(BackupSummary backup) {
        return readBack.contains(backup.id());
    }

    /** Whether all have been read back. Any that has not is wanted from now on. */
    boolean askFor(Collection<BackupSummary> backups) {
        backups.forEach(backup -> asked.add(backup.id()));
        return backups.stream().allMatch(this::has);
    }

    /** What to tell an operator who waits for a deletion on this backup's word. */
    public static String refusal(String backupId, @Nullable String damage) {
        return "nothing was deleted, because backup " + backupId + " cannot be restored: " + damage;
    }

    /** Runs a check of the backup, and says in a refusal what follows from it. */
    public static void require(String backupId, Runnable check) {
        try {
            check.run();
        } catch (ArchiveException failure) {
            if (failure.isRetryable()) {
                throw failure;
            }
            throw ArchiveException.refused(
                    failure.mayPass()
                            ? "nothing was deleted, because backup " + backupId + " could not be checked: "
                                    + failure.getMessage()
                            : refusal(backupId, failure.getMessage()));
        }
    }
}
