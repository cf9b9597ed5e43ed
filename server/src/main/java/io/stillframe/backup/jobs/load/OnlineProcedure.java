package io.stillframe.backup.jobs.load;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.read.RestoreSlice;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.RestoreMode;
import io.stillframe.backup.jobs.ledger.Inheritance;
import io.stillframe.backup.jobs.ledger.Ledger;
import io.stillframe.backup.jobs.run.PhaseRun;
import io.stillframe.backup.jobs.run.Procedure;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.restore.PieceLoader;
import io.stillframe.backup.work.Work;
import io.stillframe.meta.Changes;
import io.stillframe.meta.NodeStatus;
import io.stillframe.protocol.Call;
import io.stillframe.range.state.FenceToken;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * A restore whose cluster serves from the start. It fixes the birth and lifts the gate first, which takes the same time at any size.
 * Only then does it read catalogs, make ranges and load them, while nodes fetch by themselves what requests cannot wait for. It has no
 * fence of its own, and nothing to undo. See {@code journal/online-restore.md}.
 */
public record OnlineProcedure(
        Term term, JobStore store, RestorePlanner planner, FencedLoad load, Ledger ledger, Inheritance inheritance)
        implements Procedure {
    /** A node that takes longer goes on by itself, and must not keep the others closed. */
    private static final Duration OPENING_WAIT = Duration.ofSeconds(3);

    public static String warning(JobInfo job) {
        String left = job.secondsLeft() == null ? "" : ", with about " + job.secondsLeft() + " s left";
        String obstacle = job.state() == JobState.PAUSED
                ? ". It is paused"
                : job.waitingFor() == null ? "" : ". It waits for " + job.waitingFor();
        return "job %d has restored %d%% of the keys%s. Requests for the others wait or are refused%s"
                .formatted(job.job(), (int) (100 * job.progress()), left, obstacle);
    }

    void answerNodes() {
        term.leader().handle(PieceLoader.FindOnlineRestore.class, _ -> {
            Work.Load work = store.all().stream()
                    .filter(Job::isIrrevocable)
                    .map(OnlineProcedure::workOf)
                    .findFirst()
                    .orElse(null);
            boolean hasEnded =
                    store.unfinished().stream().noneMatch(job -> job.order().mode() == RestoreMode.ONLINE);
            return completedFuture(new PieceLoader.OnlineRestore(work, hasEnded));
        });
    }

    @Override
    public CompletableFuture<Job> step(Job job, PhaseRun run) {
        return switch (job.phase()) {
            case PREPARING ->
                isReplacement(job)
                        ? planner.resume(job, run)
                        : planner.prepare(job, run)
                                .thenCompose(planned -> tryOnNodes(planned, run)
                                        .thenCompose(_ -> load.afterLastWrite(planned, Phase.FENCING)));
            case FENCING -> open(job, run).thenApply(_ -> job.in(Phase.WORKING));
            case WORKING ->
                job.restore().expectedBytes() == 0
                        ? makeRanges(job, run)
                        : run.work(workOf(job))
                                .thenApply(outcome -> job.with(outcome).in(Phase.FINISHING));
            case FINISHING ->
                inheritance
                        .takeSettingsLate(job)
                        .thenCompose(_ -> load.ranges().finish(job, run))
                        .thenApply(_ -> job.in(Phase.ENDED));
            case FOLLOWING, ERASING, UNFENCING, ENDED -> throw job.hasNoSuchStep();
        };
    }

    /** Whether it only goes on for the job that gave the cluster its birth, and that a repair has lost. */
    private boolean isReplacement(Job job) {
        long bearer = ledger.forks().jobOfBirth();
        return bearer != 0 && bearer < job.id();
    }

    private static Work.Load workOf(Job job) {
        return new Work.Load(FenceToken.UNLOADED, job.expectedCollection(), job.chain(), job.asOf(), null);
    }

    /** The last check before there is no way back: now that the backups are held, some node must find them all there. */
    private CompletableFuture<?> tryOnNodes(Job job, PhaseRun run) {
        run.waitFor("the nodes to open the backups");
        List<CompletableFuture<Call.Ok>> tries = term.leader().nodes().stream()
                .filter(NodeStatus::live)
                .map(node -> term.cluster().call(node.id(), new PieceLoader.OpenBackups(workOf(job)), OPENING_WAIT))
                .toList();
        return Futures.all(tries).exceptionally(failure -> {
            if (tries.stream().allMatch(CompletableFuture::isCompletedExceptionally)) {
                throw new CompletionException(failure);
            }
            return List.of();
        });
    }

    private CompletableFuture<?> open(Job job, PhaseRun run) {
        RestoreFences fences = load.fences(job, run);
        if (isReplacement(job)) {
            return fences.lift(fences.unloaded());
        }
        return inheritance
                .take(job)
                .thenCompose(_ -> ledger.forks().forkFor(job, inheritance.expected(job)))
                .thenCompose(_ -> ledger.clusterFence().beforeOpening(job))
                .thenCompose(_ -> fences.lift(fences.unloaded()))
                .thenCompose(_ -> ledger.clusterFence().open())
                .thenRun(() -> {
                    if (ledger.source() == null) {
                        Changes changes = term.leader().changes();
                        ledger.noteSource(job, changes);
                        changes.commit();
                    }
                });
    }

    private CompletableFuture<Job> makeRanges(Job job, PhaseRun run) {
        run.waitFor("the catalogs to be read, and the ranges to be split");
        int nodes = load.liveNodes();
        return planner.divide(job, nodes)
                .thenCompose(division -> load.ranges()
                        .begin(job, run, division, nodes)
                        .thenApply(_ -> job.with(
                                job.restore().expecting(Math.max(1, RestoreSlice.bytesOf(division.slices()))))));
    }
}
