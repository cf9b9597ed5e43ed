package io.stillframe.archive.chain;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.MergeId;
import io.stillframe.protocol.Timestamps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * From when a cluster's backups surely hold its state. Releases before 0.6.0 saved the time before {@code init --restore}
 * just as if the cluster had been empty, so an earlier moment is <i>unproven</i>: only its keys, if it has any, show that it
 * came after the recovery. Releases before 0.7.1 did the same with the time before a cluster was formed.
 */
public final class ProvenPast {
    private ProvenPast() {}

    /**
     * A cluster has been formed and recovered by the time that it starts a backup, or has any version to put in one. A full may also
     * say that its own moments are sound. A merged full's id proves nothing: it has the time of its state, not of a job.
     *
     * @param backups one cluster's, oldest first
     * @param earliest the earliest moment of interest. The result is no later than this if that is proven
     */
    static long start(List<BackupSummary> backups, long earliest, Predicate<BackupSummary> hasSoundPast) {
        long firstJob = backups.stream()
                .map(BackupSummary::id)
                .filter(id -> !MergeId.isMerged(id))
                .min(Comparator.naturalOrder())
                .map(Layout::startOf)
                .orElse(Long.MAX_VALUE);
        long firstVersions = backups.stream()
                .filter(backup -> backup.versions() > 0)
                .findFirst()
                .map(BackupSummary::asOf)
                .orElse(Long.MAX_VALUE);
        long start = Math.min(firstJob, firstVersions);
        return start <= earliest
                ? earliest
                : backups.stream()
                        .filter(backup -> backup.startsChain() && backup.firstRestorable() < start)
                        .filter(hasSoundPast)
                        .mapToLong(BackupSummary::firstRestorable)
                        .reduce(start, Math::min);
    }

    /**
     * The backups without the claims to a sound past that did not consider the founding. Only a manifest tells those from the
     * others, so it asks about no full but those on which the proof of some moment from {@code earliest} on may rest.
     */
    public static List<BackupSummary> confirmed(
            List<BackupSummary> listed, long earliest, Predicate<BackupSummary> mayPrecedeFounding) {
        RestorableTimes timeline = new RestorableTimes(listed);
        Map<String, Long> provenWithoutClaims = new HashMap<>();
        List<BackupSummary> backups = new ArrayList<>();
        for (BackupSummary backup : listed) {
            long proven = provenWithoutClaims.computeIfAbsent(
                    backup.clusterId(), id -> start(timeline.backupsOf(id), earliest, _ -> false));
            boolean unfounded = backup.soundPast()
                    && Math.max(earliest, backup.firstRestorable()) < proven
                    && mayPrecedeFounding.test(backup);
            backups.add(unfounded ? backup.withoutSoundPast() : backup);
        }
        return backups;
    }

    public static ArchiveException refusalOfEmpty(ChainOutline unproven) {
        return ArchiveException.refused("as of " + Timestamps.format(unproven.asOf()) + " there are no keys in backup "
                + unproven.ids().getFirst()
                + ", whose cluster may have had yet to be restored or formed. Choose a later"
                + " time, or the backups that it was restored from");
    }
}
