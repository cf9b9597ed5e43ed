package io.stillframe.slow;

import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.ScheduleCalls;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the threads that backups use were working for.
 *
 * @param includeBackups false if they worked only for restores, imports, fingerprints or feeds
 */
record Jobs(List<String> names, boolean includeBackups) {
    /** If the metadata group does not answer. */
    static final Jobs UNKNOWN = new Jobs(List.of(), true);

    private static final int NAMES_MAX = 3;

    static Jobs since(long timestamp, List<JobInfo> all, List<ScheduleCalls.ScheduleInfo> schedules) {
        List<JobInfo> jobs = all.reversed().stream()
                .filter(job -> !job.state().isFinal() || job.startedAt() + job.elapsedSeconds() * 1e9 >= timestamp)
                .toList();
        Stream<String> continuous = schedules.stream()
                .filter(ScheduleCalls.ScheduleInfo::continuous)
                .map(schedule -> "schedule " + schedule.schedule() + " (continuous)");
        // A schedule also prunes, copies and drills.
        return new Jobs(
                Stream.concat(jobs.stream().map(job -> "job " + job.job() + " (" + job.kind() + ")"), continuous)
                        .limit(NAMES_MAX)
                        .toList(),
                !schedules.isEmpty()
                        || jobs.stream().anyMatch(job -> job.kind().isBackup() || job.kind() == JobKind.MERGE));
    }

    String describe() {
        String kind = includeBackups ? "backups" : "jobs and feeds";
        return names.isEmpty() ? kind : kind + " [" + String.join(", ", names) + "]";
    }
}
