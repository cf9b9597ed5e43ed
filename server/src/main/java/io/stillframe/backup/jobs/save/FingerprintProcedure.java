package io.stillframe.backup.jobs.save;

import io.stillframe.archive.format.Fingerprint;
import io.stillframe.backup.jobs.ledger.ReadTimes;
import io.stillframe.backup.jobs.run.PhaseRun;
import io.stillframe.backup.jobs.run.Procedure;
import io.stillframe.backup.jobs.state.FingerprintPlan;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobOutcome;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.Portion;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Output;
import io.stillframe.backup.work.Work;
import io.stillframe.mvcc.Selection;
import io.stillframe.runtime.Invariants;
import java.util.concurrent.CompletableFuture;

/** A fingerprint: an export that hashes its pages and stores none of them. */
public record FingerprintProcedure(Term term, JobStore store, ReadTimes times) implements Procedure {
    @Override
    public CompletableFuture<Job> step(Job job, PhaseRun run) {
        return switch (job.phase()) {
            case PREPARING ->
                term.cluster()
                        .now()
                        .thenApply(now -> job.with(new FingerprintPlan(times.choose(job.order(), now)))
                                .in(Phase.WORKING));
            case WORKING ->
                hash(Selection.stateAt(job.asOf()), run)
                        .thenCompose(done -> record(job, run).thenApply(_ -> done))
                        .thenApply(
                                done -> job.with(new JobOutcome(done.state(), done.at(), done.totals(), null, sum(job)))
                                        .in(Phase.ENDED));
            default -> throw Invariants.broken("a fingerprint is never " + job.phase());
        };
    }

    private CompletableFuture<JobOutcome> hash(Selection state, PhaseRun run) {
        return run.read(times.portions(state), read -> new Work.Hash(read.to(), Portion.expiredBy(state, read)));
    }

    private CompletableFuture<Void> record(Job job, PhaseRun run) {
        Location location = job.order().location();
        if (location == null) {
            return CompletableFuture.completedFuture(null);
        }
        run.waitFor("the destination");
        String clusterId = term.cluster().clusterId();
        Fingerprint fingerprint = sum(job);
        return term.archives().run(location, archive -> archive.recordFingerprint(clusterId, job.asOf(), fingerprint));
    }

    private Fingerprint sum(Job job) {
        return Output.fingerprintOf(store.checkpoints(job.id())).orElseThrow();
    }
}
