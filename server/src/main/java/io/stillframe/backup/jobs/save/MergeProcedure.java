package io.stillframe.backup.jobs.save;

import io.stillframe.archive.format.MergeId;
import io.stillframe.backup.jobs.run.PhaseRun;
import io.stillframe.backup.jobs.run.Procedure;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.MergingPlan;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Output;
import io.stillframe.backup.work.Totals;
import io.stillframe.meta.Changes;
import io.stillframe.runtime.Invariants;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A schedule's merged full. It resumes from the receipts in its collection, so its checkpoints only show its progress. */
public record MergeProcedure(Term term, JobStore store, Merger merger) implements Procedure {
    private static final int CHECKPOINTS_MAX = 1_000;

    @Override
    public CompletableFuture<Job> step(Job job, PhaseRun run) {
        return switch (job.phase()) {
            case PREPARING ->
                run.cancellingOnStop(merger.plan(job))
                        .thenApply(outline -> job.named(outline.id())
                                .with(new MergingPlan(job.order().asOf(), outline.bytes()))
                                .in(Phase.WORKING));
            case WORKING ->
                run.cancellingOnStop(merger.merge(job, share -> checkpoint(job, run, share)))
                        .thenApply(id -> job.named(id).with(run.success()).in(Phase.ENDED));
            default -> throw Invariants.broken("a merge is never " + job.phase());
        };
    }

    /** Deletes what a merge that was given up has written. If that fails, the files go a day later. */
    @Override
    public void onEnd(Job job, Changes changes) {
        if (!job.succeeds() && MergeId.isMerged(job.name())) {
            term.archives()
                    .run(job.order().collection(), archive -> archive.merges().forget(job.name()));
        }
    }

    private void checkpoint(Job job, PhaseRun run, double share) {
        long expected = ((MergingPlan) job.plan()).expectedBytes();
        long added = (long) (share * expected) - store.totals(job.id()).logicalBytes();
        if (added > (share < 1 ? expected / CHECKPOINTS_MAX : 0) && !run.isStopped()) {
            run.goOn();
            store.checkpoint(job.id(), List.of(Output.of(List.of(), new Totals(0, added, 0, 0), null)));
        }
    }
}
