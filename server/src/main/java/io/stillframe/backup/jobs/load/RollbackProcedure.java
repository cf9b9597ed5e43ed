package io.stillframe.backup.jobs.load;

import io.stillframe.backup.jobs.run.PhaseRun;
import io.stillframe.backup.jobs.run.Procedure;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.RestorePlan;
import io.stillframe.backup.restore.Fence;
import io.stillframe.backup.work.Work;
import java.util.concurrent.CompletableFuture;

/** A restore over live keys, which writes only what differs. */
record RollbackProcedure(RestorePlanner planner, FencedLoad load) implements Procedure {

    @Override
    public CompletableFuture<Job> step(Job job, PhaseRun run) {
        return switch (job.phase()) {
            case PREPARING -> planner.prepare(job, run);
            case FENCING -> load.fence(job, run, nodes -> planner.divide(job, nodes));
            case WORKING ->
                load.load(job, run, token -> comparison(job, token, false))
                        .thenCompose(outcome -> load.afterLastWrite(job.with(outcome), Phase.FINISHING));
            case ERASING -> load.undo(job, run, (fences, fence) -> takeBack(job.restore(), fences, fence));
            case UNFENCING -> load.unfence(job, run);
            case FINISHING -> load.finish(job, run);
            case FOLLOWING, ENDED -> throw job.hasNoSuchStep();
        };
    }

    static Work comparison(Job job, long token, boolean dryRun) {
        return new Work.Replace(
                token,
                job.expectedCollection(),
                job.chain(),
                job.asOf(),
                job.restore().baselineAt(),
                dryRun);
    }

    /** The job has protected the versions beneath its own. */
    private static CompletableFuture<?> takeBack(RestorePlan plan, RestoreFences fences, Fence fence) {
        return fences.walk(span -> fence.takeBack(span, plan.baselineAt()));
    }
}
