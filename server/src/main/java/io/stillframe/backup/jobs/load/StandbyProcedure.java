package io.stillframe.backup.jobs.load;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.backup.jobs.run.PhaseRun;
import io.stillframe.backup.jobs.run.Procedure;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.meta.Changes;
import java.util.concurrent.CompletableFuture;

/** A fill that stays closed, and is kept up to date by a {@link Standby} until it is promoted. */
final class StandbyProcedure implements Procedure {
    private final Standby standby;
    private final FencedLoad load;
    private final FillProcedure fills;
    private final FirstLoad firstLoad;

    StandbyProcedure(Term term, JobStore store, Standby standby, FencedLoad load, FillProcedure fills) {
        this.standby = standby;
        this.load = load;
        this.fills = fills;
        this.firstLoad = new FirstLoad(term, load, fills);
        term.leader()
                .addWarnings(() -> store.unfinished().stream()
                        .filter(job -> job.phase() == Phase.FOLLOWING)
                        .flatMap(job -> standby.warning(job).stream())
                        .toList());
    }

    @Override
    public CompletableFuture<Job> step(Job job, PhaseRun run) {
        return switch (job.phase()) {
            case WORKING -> firstLoad.step(job, run);
            case FOLLOWING ->
                standby.step(job, run)
                        .thenCompose(next ->
                                next.succeeds() ? load.afterLastWrite(next, Phase.FINISHING) : completedFuture(next));
            case PREPARING, FENCING, ERASING, UNFENCING, FINISHING, ENDED -> fills.step(job, run);
        };
    }

    @Override
    public void onEnd(Job job, Changes changes) {
        standby.close(job);
    }
}
