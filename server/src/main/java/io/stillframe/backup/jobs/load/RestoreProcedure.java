package io.stillframe.backup.jobs.load;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.backup.jobs.ledger.Inheritance;
import io.stillframe.backup.jobs.ledger.Ledger;
import io.stillframe.backup.jobs.ledger.Protections;
import io.stillframe.backup.jobs.ledger.ReadTimes;
import io.stillframe.backup.jobs.run.PhaseRun;
import io.stillframe.backup.jobs.run.Procedure;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.SavedSchedules;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.meta.Changes;
import java.util.concurrent.CompletableFuture;

/** Runs each restore by the procedure of its mode. Those share a {@link RestorePlanner} and a {@link FencedLoad}. */
public final class RestoreProcedure implements Procedure {
    private final FencedLoad load;
    private final FillProcedure fills;
    private final StandbyProcedure standbys;
    private final RollbackProcedure rollbacks;
    private final DryRunProcedure dryRuns;
    private final RejoinProcedure rejoins;
    private final OnlineProcedure online;

    public RestoreProcedure(
            Term term,
            JobStore store,
            ReadTimes times,
            Ledger ledger,
            Inheritance inheritance,
            SavedSchedules schedules) {
        load = new FencedLoad(term, times, ledger, inheritance);
        RestorePlanner planner = new RestorePlanner(term, store, times, ledger, inheritance, schedules);
        new HistoryForFeeds(term, store, new Protections(term, times)).start();
        new HistoryForRejoin(term, ledger).start();
        fills = new FillProcedure(planner, load);
        standbys = new StandbyProcedure(term, store, new Standby(term, times, inheritance), load, fills);
        rollbacks = new RollbackProcedure(planner, load);
        dryRuns = new DryRunProcedure(term, planner, load);
        rejoins = new RejoinProcedure(
                new RejoinPlanner(term, store, ledger, inheritance), load, rollbacks, ledger, inheritance);
        online = new OnlineProcedure(term, store, planner, load, ledger, inheritance);
        online.answerNodes();
    }

    FencedLoad load() {
        return load;
    }

    @Override
    public CompletableFuture<Job> step(Job job, PhaseRun run) {
        // The repair lifts its fences.
        return job.isOutcomeUnknown()
                ? completedFuture(job.in(Phase.ENDED))
                : procedureOf(job).step(job, run);
    }

    @Override
    public Phase afterGivingUp(Phase phase) {
        return FencedLoad.afterGivingUp(phase);
    }

    @Override
    public void onEnd(Job job, Changes changes) {
        procedureOf(job).onEnd(job, changes);
        load.onEnd(job, changes);
    }

    private Procedure procedureOf(Job job) {
        return switch (job.order().mode()) {
            case FILL -> fills;
            case FOLLOW -> standbys;
            case REPLACE -> rollbacks;
            case DRY_RUN -> dryRuns;
            case REJOIN -> rejoins;
            case ONLINE -> online;
        };
    }
}
