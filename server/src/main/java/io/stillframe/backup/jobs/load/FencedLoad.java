package io.stillframe.backup.jobs.load;

import io.stillframe.archive.read.RestoreSlice;
import io.stillframe.backup.jobs.ledger.ClusterFence;
import io.stillframe.backup.jobs.ledger.Inheritance;
import io.stillframe.backup.jobs.ledger.Ledger;
import io.stillframe.backup.jobs.ledger.ReadTimes;
import io.stillframe.backup.jobs.run.Defects;
import io.stillframe.backup.jobs.run.PhaseRun;
import io.stillframe.backup.jobs.run.RestoreRanges;
import io.stillframe.backup.jobs.state.Baseline;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobOutcome;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.SpanClosing;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.restore.Fence;
import io.stillframe.backup.work.Trouble;
import io.stillframe.backup.work.Work;
import io.stillframe.meta.Changes;
import io.stillframe.meta.NodeStatus;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.LongFunction;

/**
 * The steps of every job that writes keys: split and fence the span; check it; load; lift the fence.
 *
 * <p>The fence is what makes it happen all at once: nobody reads or writes the span from before the first row until
 * after the last. A job that is given up after loading first raises its fence with another token, so that a late
 * load from a frozen node is refused, and then takes the span back to its {@link Baseline}.
 */
final class FencedLoad {
    /** The keys stay closed meanwhile. */
    private static final Duration ADVICE_TIMEOUT = Duration.ofSeconds(5);

    private final Term term;
    private final ReadTimes times;
    private final Ledger ledger;
    private final Inheritance inheritance;
    private final RestoreRanges ranges;

    FencedLoad(Term term, ReadTimes times, Ledger ledger, Inheritance inheritance) {
        this.term = term;
        this.times = times;
        this.ledger = ledger;
        this.inheritance = inheritance;
        this.ranges = new RestoreRanges(term.leader());
    }

    static Phase afterGivingUp(Phase phase) {
        return switch (phase) {
            case PREPARING -> Phase.ENDED;
            case FENCING -> Phase.UNFENCING;
            default -> Phase.ERASING;
        };
    }

    RestoreFences fences(Job job, PhaseRun run) {
        return new RestoreFences(term, times, job, run);
    }

    RestoreRanges ranges() {
        return ranges;
    }

    int liveNodes() {
        return Math.max(
                1, (int) term.leader().nodes().stream().filter(NodeStatus::live).count());
    }

    /** For an empty span. */
    CompletableFuture<Job> splitAndFence(
            Job job, PhaseRun run, IntFunction<CompletableFuture<RestoreRanges.Division>> divideAmongNodes) {
        return fence(
                job,
                run,
                nodes -> divideAmongNodes
                        .apply(nodes)
                        .thenCompose(division ->
                                ranges.begin(job, run, division, nodes).thenApply(_ -> division)));
    }

    /** Closes the span once it has been divided, and gives the job with its baseline, about to work. */
    CompletableFuture<Job> fence(
            Job job, PhaseRun run, IntFunction<CompletableFuture<RestoreRanges.Division>> divideAmongNodes) {
        run.waitFor("the ranges to be split and fenced");
        RestoreFences fences = fences(job, run);
        return divideAmongNodes
                .apply(liveNodes())
                .thenCompose(division -> fences.raise(fences.current())
                        .thenCompose(_ -> fences.baseline())
                        .thenApply(baseline -> job.with(
                                        job.restore().fenced(baseline, RestoreSlice.bytesOf(division.slices())))
                                .in(Phase.WORKING)));
    }

    /** Has the nodes do the work, which is given the fence's token. */
    CompletableFuture<JobOutcome> load(Job job, PhaseRun run, LongFunction<Work> work) {
        RestoreFences fences = fences(job, run);
        return fences.seal()
                .thenCompose(_ -> run.work(work.apply(fences.current().token()))
                        .exceptionallyCompose(failure -> withAdvice(job, failure)));
    }

    /** Takes the span back to its baseline in the given way, behind a fence that shuts the job's own loads out. */
    CompletableFuture<Job> undo(Job job, PhaseRun run, BiFunction<RestoreFences, Fence, CompletableFuture<?>> way) {
        run.waitFor("its writes to be undone");
        RestoreFences fences = fences(job, run);
        Fence fence = fences.undoing();
        return ledger.clusterFence()
                .closeIfErased(job)
                .thenCompose(_ -> fences.raise(fence))
                .thenCompose(_ -> way.apply(fences, fence))
                .thenCompose(_ -> afterLastWrite(job, Phase.FINISHING));
    }

    /**
     * Every range must lift its fence with the same timestamp, so that is committed first. A backup that has chosen its
     * time counts the restore as still running.
     */
    CompletableFuture<Job> afterLastWrite(Job job, Phase next) {
        return term.nowIn(job.order().span())
                .thenApply(now -> job.with(job.restore().withVisibleAt(Math.max(now, times.highestInUse() + 1)))
                        .in(next));
    }

    /** Opens the span of a job that was given up before it wrote anything. */
    CompletableFuture<Job> unfence(Job job, PhaseRun run) {
        RestoreFences fences = fences(job, run);
        return job.restore().visibleAt().isEmpty()
                ? afterLastWrite(job, Phase.UNFENCING)
                : fences.lift(fences.current()).thenApply(_ -> job.in(Phase.ENDED));
    }

    /** Opens the span of a job that is complete, or has been undone. */
    CompletableFuture<Job> finish(Job job, PhaseRun run) {
        RestoreFences fences = fences(job, run);
        return (job.succeeds()
                        ? open(job, fences).thenCompose(_ -> ranges.finish(job, run))
                        : ledger.clusterFence().closeIfErased(job).thenCompose(_ -> fences.lift(fences.undoing())))
                .thenApply(_ -> job.in(Phase.ENDED));
    }

    void onEnd(Job job, Changes changes) {
        inheritance.forget(job, changes);
        ranges.forget(job, changes);
        ledger.noteEnd(job, changes);
    }

    /** Damage that nobody has noted shows only now, and the operator needs a time that works. */
    private CompletableFuture<JobOutcome> withAdvice(Job job, Throwable failure) {
        String source = job.restore().source().cluster();
        if (source == null || Defects.isDefect(failure) || !Trouble.of(failure).fatal()) {
            return CompletableFuture.failedFuture(failure);
        }
        String reason = Trouble.of(failure).reason();
        CompletableFuture<Optional<String>> asked = term.archives()
                .call(job.expectedCollection(), archive -> archive.view().adviceAfter(reason, source));
        return Futures.withTimeout(term.cluster().loop(), asked, ADVICE_TIMEOUT, "reading the collection")
                .exceptionally(_ -> Optional.empty())
                .thenCompose(advice -> advice.isPresent()
                        ? Futures.failed(ErrorCode.ERR, reason + ". " + advice.get())
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Void> open(Job job, RestoreFences fences) {
        boolean gated = ledger.isGated() || job.restore().closure() instanceof SpanClosing.BehindGate;
        boolean hidesPast = !gated && ledger.forks().formerClusterOf(job).isPresent();
        return inheritance
                .take(job)
                .thenCompose(_ -> ledger.forks().forkFor(job, inheritance.expected(job)))
                .thenCompose(_ -> ledger.clusterFence().beforeOpening(job))
                .thenCompose(_ -> {
                    ClusterFence fence = ledger.clusterFence();
                    boolean isBeneath = job.order().restoresAllKeys() && (fence.isPaused() || fence.isClosed());
                    return isBeneath && (gated || hidesPast)
                            ? fence.openBornAt(job.restore().visibleAt().orElseThrow())
                            : liftInTurn(job, fences, gated, hidesPast);
                });
    }

    private CompletableFuture<Void> liftInTurn(Job job, RestoreFences fences, boolean gated, boolean hidesPast) {
        return (hidesPast ? fences.lift(fences.succession()) : CompletableFuture.allOf())
                .thenCompose(_ -> fences.lift(fences.current()))
                .thenCompose(_ -> gated ? fences.lift(fences.gate()) : CompletableFuture.allOf())
                .thenCompose(_ ->
                        job.order().restoresAllKeys() ? ledger.clusterFence().open() : CompletableFuture.allOf());
    }
}
