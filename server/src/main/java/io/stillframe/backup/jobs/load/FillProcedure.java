package io.stillframe.backup.jobs.load;

import io.stillframe.backup.jobs.run.PhaseRun;
import io.stillframe.backup.jobs.run.Procedure;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobOutcome;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.RestorePlan;
import io.stillframe.backup.restore.Fence;
import io.stillframe.backup.work.Work;
import java.util.concurrent.CompletableFuture;

/** A restore into a span that has no live keys. */
record FillProcedure(RestorePlanner planner, FencedLoad load) implements Procedure {

    @Override
    public CompletableFuture<Job> step(Job job, PhaseRun run) {
        return switch (job.phase()) {
            case PREPARING -> planner.prepare(job, run);
            case FENCING -> load.splitAndFence(job, run, nodes -> planner.divide(job, nodes));
            case WORKING ->
                fill(job, run).thenCompose(outcome -> load.afterLastWrite(job.with(outcome), Phase.FINISHING));
            case ERASING -> load.undo(job, run, (fences, fence) -> erase(job.restore(), fences, fence));
            case UNFENCING -> load.unfence(job, run);
            case FINISHING -> load.finish(job, run);
            case FOLLOWING, ENDED -> throw job.hasNoSuchStep();
        };
    }

    CompletableFuture<JobOutcome> fill(Job job, PhaseRun run) {
        return load.load(
                job,
                run,
                token -> new Work.Load(
                        token,
                        job.expectedCollection(),
                        job.chain(),
                        job.asOf(),
                        job.order().renaming()));
    }

    private static CompletableFuture<?> erase(RestorePlan plan, RestoreFences fences, Fence fence) {
        if (plan.isPristine()) {
            return fences.walk(fence::discard);
        }
        // Without the deletes beneath its rows, older values would come back.
        return plan.baseline() != null && plan.baseline().keptByStores()
                ? fences.walk(span -> fence.takeBack(span, plan.baselineAt()))
                : fences.dispatch(new Work.Erase(fence.token()));
    }
}
