package io.stillframe.archive;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.inventory.Tenure;
import io.stillframe.archive.inventory.View;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Finds the writes that a former owner saved after its successor's fork. They may have no other copy. Any thread may call. */
final class DroppedWrites {
    private record Reading(long until, boolean foundAny) {}

    private final Archive archive;

    /** The last for each tenure, since it may cost a whole incremental. */
    private final Map<Tenure, Reading> readings = new ConcurrentHashMap<>();

    DroppedWrites(Archive archive) {
        this.archive = archive;
    }

    /** Also true if that cannot be told. The last backup of a switchover has versions and ends after the fork, but has no later one. */
    boolean areIn(View all, Tenure tenure) {
        long until = all.snapshot().backups().stream()
                .filter(backup -> tenure.made(backup) && backup.versions() > 0)
                .mapToLong(BackupSummary::asOf)
                .reduce(tenure.leftAt(), Math::max);
        Reading last = readings.get(tenure);
        if (last != null && last.until() == until) {
            return last.foundAny();
        }
        boolean foundAny;
        try {
            foundAny = !archive.follower().wroteNothing(tenure.clusterId(), tenure.leftAt(), until);
        } catch (ArchiveException unreadable) {
            if (unreadable.mayPass()) {
                return true;
            }
            foundAny = true;
        }
        readings.put(tenure, new Reading(until, foundAny));
        return foundAny;
    }
}
