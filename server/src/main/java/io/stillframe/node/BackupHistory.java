package io.stillframe.node;

import io.stillframe.audit.Exposure;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import io.stillframe.meta.Cluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Tells the audit, which knows nothing of jobs, what backups the cluster remembers. */
final class BackupHistory {
    private static final double NANOS_PER_SECOND = 1e9;

    private BackupHistory() {}

    static CompletableFuture<List<Exposure.Backup>> of(Cluster cluster) {
        return jobs(cluster)
                .thenCombine(
                        rounds(cluster),
                        (jobs, rounds) ->
                                Stream.concat(jobs.stream(), rounds.stream()).toList());
    }

    /** Rounds have no rows, and read every few seconds, so a schedule's are named together. */
    private static CompletableFuture<List<Exposure.Backup>> rounds(Cluster cluster) {
        return cluster.callLeader(new ScheduleCalls.ListSchedules())
                .thenApply(list -> list.schedules().stream()
                        .filter(ScheduleInfo::continuous)
                        .map(each -> Exposure.Backup.atAnyTime("the continuous rounds of schedule " + each.schedule()))
                        .toList());
    }

    private static CompletableFuture<List<Exposure.Backup>> jobs(Cluster cluster) {
        return cluster.callLeader(new JobCalls.ListJobs())
                .thenApply(list -> list.jobs().stream()
                        .filter(job -> job.kind().isBackup())
                        .filter(job -> job.state() != JobState.FAILED && job.state() != JobState.CANCELLED)
                        .map(BackupHistory::describe)
                        .toList());
    }

    private static Exposure.Backup describe(JobInfo job) {
        String name = job.id() != null ? job.id() : "the unfinished job " + job.job();
        long endedAt = job.startedAt() + (long) (job.elapsedSeconds() * NANOS_PER_SECOND);
        return new Exposure.Backup(name, job.startedAt(), endedAt);
    }
}
