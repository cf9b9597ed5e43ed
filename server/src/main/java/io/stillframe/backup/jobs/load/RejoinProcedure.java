package io.stillframe.backup.jobs.load;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.format.RangeStarts;
import io.stillframe.backup.jobs.ledger.Inheritance;
import io.stillframe.backup.jobs.ledger.Ledger;
import io.stillframe.backup.jobs.run.PhaseRun;
import io.stillframe.backup.jobs.run.Procedure;
import io.stillframe.backup.jobs.run.RestoreRanges;
import io.stillframe.backup.jobs.state.Fork;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.Rejoin;
import io.stillframe.backup.jobs.state.RestorePlan;
import io.stillframe.backup.work.Work;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Makes a former source a standby of its successor, without a copy. It is a rollback of all keys that stays closed: to
 * this cluster's own state at the {@link Fork} or, if its history no longer reaches that, to the successor's newest backup. Until
 * that is done, giving up leaves the keys as they were. From then on the job is a plain standby. See journal/rejoin.md.
 */
record RejoinProcedure(
        RejoinPlanner planner, FencedLoad load, RollbackProcedure rollbacks, Ledger ledger, Inheritance inheritance)
        implements Procedure {

    @Override
    public CompletableFuture<Job> step(Job job, PhaseRun run) {
        return switch (job.phase()) {
            case PREPARING -> planner.prepare(job, run, load.fences(job, run));
            case FENCING -> closeAndFence(job, run);
            case WORKING -> {
                run.waitFor(job.chain().isEmpty() ? "its keys to go back to the fork" : "every key to be compared");
                yield load.load(job, run, token -> workOf(job, token))
                        .thenCompose(_ -> inheritance.standDown(run::isStopped))
                        .thenApply(_ -> asStandby(job, run));
            }
            case ERASING, UNFENCING, FINISHING, FOLLOWING, ENDED ->
                rollbacks
                        .step(job, run)
                        .thenCompose(next -> next.hasEnded() && !run.isStopped()
                                ? ledger.clusterFence().noteKeysAreBack().thenApply(_ -> next)
                                : completedFuture(next));
        };
    }

    /** The cluster's fence, unlike the job's, leaves the history readable, so the command can save it as a feed. */
    private CompletableFuture<Job> closeAndFence(Job job, PhaseRun run) {
        Rejoin rejoin = requireNonNull(job.restore().rejoin());
        Rejoin.Unsaved unsaved = rejoin.unsaved();
        if (unsaved == null) {
            return load.fence(job, run, _ -> completedFuture(new RestoreRanges.Division(List.of(), RangeStarts.NONE)));
        }
        if (unsaved.closedAt() != 0) {
            run.waitFor("`restore --rejoin` to save the writes that will be dropped");
            return new CompletableFuture<>();
        }
        run.waitFor("the cluster to be closed");
        String successor = requireNonNull(job.sourceCluster());
        return ledger.clusterFence()
                .close(successor, "cluster " + successor + " has taken its place")
                .thenApply(at ->
                        job.with(job.restore().rejoining(rejoin.with(new Rejoin.Unsaved(at, unsaved.reference())))));
    }

    private static Work workOf(Job job, long token) {
        return job.chain().isEmpty()
                ? new Work.Revert(
                        token, requireNonNull(job.restore().rejoin()).fork().forkedAt())
                : RollbackProcedure.comparison(job, token, false);
    }

    /** Moving the baseline gives up the way back to the former keys. */
    private Job asStandby(Job job, PhaseRun run) {
        if (!run.isStopped()) {
            ledger.noteSucceeded();
        }
        RestorePlan plan = job.restore();
        return job.with(job.order().following(requireNonNull(plan.rejoin()).fork()))
                .with(plan.withBaselineAt(plan.baselineAt()).rejoining(null))
                .in(Phase.FOLLOWING);
    }
}
