package io.stillframe.archive;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.inventory.View;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Finds the writes that a former owner saved after its successor's fork. They may have no other copy. Any thread may call. */
final class DroppedWrites {
    private record Reading(long fork, long until, boolean foundAny) {}

    private final Archive archive;

    /** The last for each cluster, since it may cost a whole incremental. */
    private final Map<String, Reading> readings = new ConcurrentHashMap<>();

    DroppedWrites(Archive archive) {
        this.archive = archive;
    }

    /** Also true if that cannot be told. The last backup of a switchover has versions and ends after the fork, but has no later one. */
    boolean areIn(View all, String clusterId, long fork) {
        long until = all.snapshot().backups().stream()
                .filter(backup -> backup.clusterId().equals(clusterId) && backup.versions() > 0)
                .mapToLong(BackupSummary::asOf)
                .reduce(fork, Math::max);
        Reading last = readings.get(clusterId);
        if (last != null && last.fork() == fork && last.until() == until) {
            return last.foundAny();
        }
        boolean foundAny;
        try {
            foundAny = !archive.follower().wroteNothing(clusterId, fork, until);
        } catch (ArchiveException unreadable) {
            if (unreadable.mayPass()) {
                return true;
            }
            foundAny = true;
        }
        readings.put(clusterId, new Reading(fork, until, foundAny));
        return foundAny;
    }
}
