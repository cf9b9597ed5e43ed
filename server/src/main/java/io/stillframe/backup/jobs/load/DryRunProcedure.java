package io.stillframe.backup.jobs.load;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.read.RestoreSlice;
import io.stillframe.backup.jobs.run.PhaseRun;
import io.stillframe.backup.jobs.run.Procedure;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.Term;
import java.util.concurrent.CompletableFuture;

/** Counts what a {@link RollbackProcedure} would change. It closes no key, and has nothing to undo if it is given up. */
record DryRunProcedure(Term term, RestorePlanner planner, FencedLoad load) implements Procedure {

    @Override
    public CompletableFuture<Job> step(Job job, PhaseRun run) {
        return switch (job.phase()) {
            case PREPARING -> planner.prepare(job, run);
            case FENCING -> begin(job);
            case WORKING ->
                run.work(RollbackProcedure.comparison(
                                job, load.fences(job, run).current().token(), true))
                        .thenApply(outcome -> job.with(outcome).in(Phase.ENDED));
            case ERASING, UNFENCING, FINISHING -> completedFuture(job.in(Phase.ENDED));
            case FOLLOWING, ENDED -> throw job.hasNoSuchStep();
        };
    }

    private CompletableFuture<Job> begin(Job job) {
        return planner.divide(job, load.liveNodes())
                .thenCompose(division -> term.nowIn(job.order().span())
                        .thenApply(now -> job.with(
                                        job.restore().comparingWith(now, RestoreSlice.bytesOf(division.slices())))
                                .in(Phase.WORKING)));
    }
}
