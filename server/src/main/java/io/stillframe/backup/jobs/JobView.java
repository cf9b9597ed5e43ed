package io.stillframe.backup.jobs;

import io.stillframe.archive.format.Fingerprint;
import io.stillframe.backup.api.ImportedFile;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.RestoreMode;
import io.stillframe.backup.jobs.ledger.Protections;
import io.stillframe.backup.jobs.run.JobProgress;
import io.stillframe.backup.jobs.run.PhaseRun;
import io.stillframe.backup.jobs.state.BackupPlan;
import io.stillframe.backup.jobs.state.FingerprintPlan;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobOutcome;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.MergingPlan;
import io.stillframe.backup.jobs.state.Order;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.Plan;
import io.stillframe.backup.jobs.state.RestorePlan;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Totals;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Describes jobs for operators. */
final class JobView {
    private final Term term;
    private final JobStore store;
    private final Protections protections;

    JobView(Term term, JobStore store, Protections protections) {
        this.term = term;
        this.store = store;
        this.protections = protections;
    }

    JobInfo describe(Job job, @Nullable PhaseRun run) {
        JobOutcome outcome = job.outcome();
        Totals totals = outcome == null ? store.totals(job.id()) : outcome.totals();
        Fingerprint fingerprint = outcome == null ? null : outcome.fingerprint();
        Location location = job.order().location();
        long until = job.hasEnded() && outcome != null ? outcome.at() : term.time();
        long schedule = job.order().schedule();
        return new JobInfo(
                job.id(),
                job.kind(),
                job.state(),
                location == null ? null : location.uri(),
                job.plan() instanceof BackupPlan backup ? backup.shownFrom() : 0,
                job.kind() != JobKind.IMPORT && job.plan() instanceof Plan.Settled settled ? settled.asOf() : 0,
                job.startedAt(),
                TimeUnit.NANOSECONDS.toMillis(Math.max(0, until - job.startedAt())) / 1e3,
                totals.logicalBytes(),
                job.succeeds() || job.phase() == Phase.FOLLOWING ? 1 : fraction(job, run),
                run == null ? 0 : run.progress().bytesPerSecond(),
                run == null ? null : run.progress().secondsLeft(),
                run == null ? null : run.waitingFor(),
                historyHeldSeconds(job),
                job.error(),
                job.state() == JobState.COMPLETE && (job.kind().isBackup() || job.kind() == JobKind.MERGE)
                        ? job.name()
                        : null,
                totals.versions(),
                job.kind().isBackup() ? totals.storedBytes() : totals.logicalBytes(),
                totals.scannedBytes(),
                fingerprint == null ? null : fingerprint.hex(),
                fingerprint == null ? keysToImport(job) : (Long) fingerprint.keys(),
                schedule == Order.BY_OPERATOR ? null : (Long) schedule,
                lagSeconds(job),
                job.phase() == Phase.FOLLOWING && job.following().needsKey(),
                mayLackKeys(job.plan()),
                job.order().mode().compares() && (outcome == null || job.succeeds()) ? totals.changes() : null,
                job.order().mode() == RestoreMode.DRY_RUN,
                job.isServing());
    }

    private static @Nullable Long keysToImport(Job job) {
        ImportedFile file = job.order().file();
        return file != null && (job.outcome() == null || job.succeeds()) ? (Long) file.keys() : null;
    }

    private static boolean mayLackKeys(Plan plan) {
        return switch (plan) {
            case BackupPlan backup -> backup.mayLackKeys();
            case RestorePlan restore -> restore.source().mayLackKeys();
            case FingerprintPlan _, MergingPlan _, Plan.Pending _ -> false;
        };
    }

    private @Nullable Double lagSeconds(Job job) {
        if (job.phase() != Phase.FOLLOWING) {
            return null;
        }
        return TimeUnit.NANOSECONDS.toMillis(Math.max(0, term.time() - job.asOf())) / 1e3;
    }

    private double fraction(Job job, @Nullable PhaseRun run) {
        return (run == null ? new JobProgress(term, store, job) : run.progress()).fraction();
    }

    private long historyHeldSeconds(Job job) {
        long now = term.time();
        long oldest = job.hasEnded() ? now : protections.neededBy(job).orElse(now);
        // In a young cluster nothing has been collected yet, and the threshold is no real time.
        return TimeUnit.NANOSECONDS.toSeconds(now - Math.min(now, oldest == 0 ? job.startedAt() : oldest));
    }
}
