package io.stillframe.node;

import io.stillframe.audit.Exposure;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import io.stillframe.meta.Cluster;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Tells the audit, which knows nothing of jobs, what backups the cluster remembers. */
final class BackupHistory {
    private static final double NANOS_PER_SECOND = 1e9;

    private BackupHistory() {}

    static CompletableFuture<List<Exposure.Backup>> of(Cluster cluster) {
        return cluster.callLeader(new JobCalls.ListJobs())
                .thenCombine(
                        cluster.callLeader(new ScheduleCalls.ListSchedules()),
                        (jobs, schedules) -> Stream.concat(
                                        backups(jobs.jobs()), rounds(jobs.jobs(), schedules.schedules()))
                                .toList());
    }

    /**
     * Rounds have no rows, and read every few seconds, so a schedule's are named together. Only its jobs tell of a
     * schedule that was dropped, and not whether it made rounds.
     */
    private static Stream<Exposure.Backup> rounds(List<JobInfo> jobs, List<ScheduleInfo> schedules) {
        Stream<String> ofDropped = jobs.stream()
                .map(JobInfo::schedule)
                .filter(Objects::nonNull)
                .distinct()
                .filter(id -> schedules.stream().noneMatch(each -> each.schedule() == id))
                .map(id -> "any continuous rounds of the dropped schedule " + id);
        Stream<String> ofPresent = schedules.stream()
                .filter(ScheduleInfo::continuous)
                .map(each -> "the continuous rounds of schedule " + each.schedule());
        return Stream.concat(ofDropped, ofPresent).map(Exposure.Backup::atAnyTime);
    }

    private static Stream<Exposure.Backup> backups(List<JobInfo> jobs) {
        return jobs.stream()
                .filter(job -> job.kind().isBackup())
                .filter(job -> job.state() != JobState.FAILED && job.state() != JobState.CANCELLED)
                .map(BackupHistory::describe);
    }

    private static Exposure.Backup describe(JobInfo job) {
        String name = job.id() != null ? job.id() : "the unfinished job " + job.job();
        long endedAt = job.startedAt() + (long) (job.elapsedSeconds() * NANOS_PER_SECOND);
        return new Exposure.Backup(name, job.startedAt(), endedAt);
    }
}
