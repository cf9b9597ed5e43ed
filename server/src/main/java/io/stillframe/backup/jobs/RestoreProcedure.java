package io.stillframe.backup.jobs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.Chain;
import io.stillframe.archive.RestoreSlice;
import io.stillframe.backup.api.RestoreMode;
import io.stillframe.backup.restore.Fence;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.OpenCollection;
import io.stillframe.backup.work.Strays;
import io.stillframe.backup.work.Trouble;
import io.stillframe.backup.work.Work;
import io.stillframe.meta.Changes;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.Setting;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Invariants;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A restore: check the span; split and fence it; check again; load; lift the fence. A {@link Standby} follows its
 * collection before the last step. One that replaces live keys writes only what differs.
 *
 * <p>The fence is what makes it happen all at once: nobody reads or writes the span from before the first row until
 * after the last. A restore that is given up after loading first raises its fence with another token, so that a late
 * load from a frozen node is refused, and then takes the span back to its {@link Baseline}.
 */
final class RestoreProcedure implements Procedure {
    /** The keys stay closed meanwhile. */
    private static final Duration ADVICE_TIMEOUT = Duration.ofSeconds(5);

    private record Chosen(@Nullable String collectionId, RestoreSource source) {
        RestorePlan plan(Closure closure, Following following) {
            Chain chain = source.chain();
            String cluster = chain.backups().getFirst().clusterId();
            return RestorePlan.of(
                    new RestorePlan.Source(chain.ids(), cluster, collectionId, source.mayLackKeys()),
                    chain.asOf(),
                    closure,
                    following);
        }
    }

    private final Term term;
    private final JobStore store;
    private final ReadTimes times;
    private final Ledger ledger;
    private final Inheritance inheritance;
    private final SavedSchedules schedules;
    private final Standby standby;
    private final RestoreRanges ranges;
    private final RestoreHolds holds;

    RestoreProcedure(
            Term term,
            JobStore store,
            ReadTimes times,
            Ledger ledger,
            Inheritance inheritance,
            SavedSchedules schedules) {
        this.term = term;
        this.store = store;
        this.times = times;
        this.ledger = ledger;
        this.inheritance = inheritance;
        this.schedules = schedules;
        this.standby = new Standby(term, times, inheritance);
        this.ranges = new RestoreRanges(term.leader());
        this.holds = new RestoreHolds(term, store);
        holds.start();
        new HistoryForFeeds(term, store, new Protections(term, times)).start();
        term.leader()
                .addWarnings(() -> store.unfinished().stream()
                        .filter(job -> job.phase() == Phase.FOLLOWING)
                        .flatMap(job -> standby.warning(job).stream())
                        .toList());
    }

    @Override
    public CompletableFuture<Job> step(Job job, PhaseRun run) {
        if (isDryRun(job) && !job.phase().isSteerable()) {
            return completedFuture(job.in(Phase.ENDED)); // It was given up, and has nothing to undo.
        }
        if (job.isOutcomeUnknown()) {
            return completedFuture(job.in(Phase.ENDED)); // The repair lifts its fences.
        }
        RestoreFences fences = new RestoreFences(term, times, job, run);
        return switch (job.phase()) {
            case PREPARING -> prepare(job, run, fences);
            case FENCING ->
                isDryRun(job) ? beginDryRun(job) : splitAndFence(job, run, fences, nodes -> divide(job, nodes));
            case WORKING ->
                isDryRun(job)
                        ? run.work(workOf(job, fences.current()))
                                .thenApply(outcome -> job.with(outcome).in(Phase.ENDED))
                        : fences.seal().thenCompose(_ -> load(job, run, fences.current()));
            case FOLLOWING ->
                standby.step(job, run)
                        .thenCompose(next ->
                                next.succeeds() ? afterLastWrite(next, Phase.FINISHING) : completedFuture(next));
            case ERASING -> undo(job, run, fences).thenCompose(_ -> afterLastWrite(job, Phase.FINISHING));
            case UNFENCING ->
                job.restore().visibleAt().isEmpty()
                        ? afterLastWrite(job, Phase.UNFENCING)
                        : fences.lift(fences.current()).thenApply(_ -> job.in(Phase.ENDED));
            case FINISHING ->
                (job.succeeds()
                                ? open(job, fences).thenCompose(_ -> ranges.finish(job, run))
                                : fences.lift(fences.undoing()))
                        .thenApply(_ -> job.in(Phase.ENDED));
            case ENDED -> throw Invariants.broken("an ended job takes no steps");
        };
    }

    @Override
    public Phase afterGivingUp(Phase phase) {
        return switch (phase) {
            case PREPARING -> Phase.ENDED;
            case FENCING -> Phase.UNFENCING;
            default -> Phase.ERASING;
        };
    }

    @Override
    public void onEnd(Job job, Changes changes) {
        standby.close(job);
        inheritance.forget(job, changes);
        ranges.forget(job, changes);
        ledger.noteEnd(job, changes);
    }

    /** A fence stops traffic, so whatever can be refused is refused without one. */
    private CompletableFuture<Job> prepare(Job job, PhaseRun run, RestoreFences fences) {
        run.waitFor("the collection");
        Order order = job.order();
        RestoreSpace disks = RestoreSpace.of(term.leader());
        RestoreSpace space =
                order.mode().compares() ? disks.replacing(term.leader().routes(order.span())) : disks;
        RestoringCluster cluster = RestoringCluster.of(term, store, ledger, schedules);
        OpenCollection collection = new OpenCollection(term.archives(), order.collection());
        return collection
                .call(archive -> RestoreSource.choose(archive, order, cluster))
                .thenCompose(state -> (run.isStopped() ? CompletableFuture.allOf() : holds.begin(job, state.chain()))
                        .thenCompose(_ -> collection.call(archive ->
                                new Chosen(Strays.idOf(archive), RestoreSource.examine(archive, state, order, space)))))
                .whenComplete((_, _) -> collection.close())
                .thenCompose(chosen -> inherit(job, run, chosen.source())
                        .thenCompose(_ -> fences.check())
                        .thenApply(now -> chosen.plan(closure(job.order(), fences.afterBackups(now)), job.following())))
                .thenApply(plan -> job.with(plan).in(Phase.FENCING));
    }

    /** A standby may be of another size than its source, so it keeps its own settings until it is promoted. */
    private CompletableFuture<?> inherit(Job job, PhaseRun run, RestoreSource source) {
        boolean follows = job.order().mode() == RestoreMode.FOLLOW;
        if (!run.isStopped() && job.order().restoresAllKeys() && (follows || ledger.isGated())) {
            inheritance.expect(job, source.configuration());
        }
        String cluster = source.chain().backups().getFirst().clusterId();
        CompletableFuture<?> learnt = ledger.forks().learnOf(cluster, job.order(), source.configuration());
        return follows ? learnt : learnt.thenCompose(_ -> inheritance.takeSettingsEarly(job));
    }

    /**
     * A backup beside a restore leaves the span out. For all keys it would hold none, and yet be the newest, which a
     * restore picks by default. Keys that are being replaced are saved as they were.
     */
    private Closure closure(Order order, long checkedAt) {
        if (ledger.isGated()) {
            return new Closure.BehindGate();
        }
        return order.restoresAllKeys() ? new Closure.HoldingUpBackups(checkedAt) : new Closure.Unfenced(checkedAt);
    }

    CompletableFuture<Job> splitAndFence(
            Job job,
            PhaseRun run,
            RestoreFences fences,
            IntFunction<CompletableFuture<RestoreRanges.Division>> divideAmongNodes) {
        boolean replaces = job.order().mode() == RestoreMode.REPLACE;
        run.waitFor("the ranges to be split and fenced");
        int nodes = liveNodes();
        return divideAmongNodes
                .apply(nodes)
                .thenCompose(division -> (replaces
                                ? CompletableFuture.allOf()
                                : ranges.begin(job, run, division, nodes))
                        .thenCompose(_ -> fences.raise(fences.current()))
                        .thenCompose(_ -> fences.baseline())
                        .thenApply(baseline -> job.with(
                                        job.restore().fenced(baseline, RestoreSlice.bytesOf(division.slices())))
                                .in(Phase.WORKING)));
    }

    private static boolean isDryRun(Job job) {
        return job.order().mode() == RestoreMode.DRY_RUN;
    }

    private CompletableFuture<Job> beginDryRun(Job job) {
        return divide(job, liveNodes())
                .thenCompose(division -> term.nowIn(job.order().span())
                        .thenApply(now -> job.with(
                                        job.restore().comparingWith(now, RestoreSlice.bytesOf(division.slices())))
                                .in(Phase.WORKING)));
    }

    private int liveNodes() {
        return Math.max(
                1, (int) term.leader().nodes().stream().filter(NodeStatus::live).count());
    }

    private CompletableFuture<RestoreRanges.Division> divide(Job job, int nodes) {
        long bytesMax = term.leader().settings().get(Setting.RANGE_MAX_SIZE) / 2;
        return term.archives()
                .call(
                        job.order().collection(),
                        archive -> Strays.readUnlessStray(
                                archive, expectedAt(job), () -> RestoreSource.divide(archive, job, nodes, bytesMax)));
    }

    private static Work workOf(Job job, Fence fence) {
        return job.order().mode().compares()
                ? new Work.Replace(
                        fence.token(),
                        expectedAt(job),
                        job.chain(),
                        job.asOf(),
                        job.restore().baselineAt(),
                        isDryRun(job))
                : new Work.Load(
                        fence.token(),
                        expectedAt(job),
                        job.chain(),
                        job.asOf(),
                        job.order().renaming());
    }

    private CompletableFuture<Job> load(Job job, PhaseRun run, Fence fence) {
        return run.work(workOf(job, fence))
                .exceptionallyCompose(failure -> withAdvice(job, failure))
                .thenCompose(outcome -> job.order().mode() == RestoreMode.FOLLOW
                        ? completedFuture(job.in(Phase.FOLLOWING))
                        : afterLastWrite(job.with(outcome), Phase.FINISHING));
    }

    /** Damage that nobody has noted shows only now, and the operator needs a time that works. */
    private CompletableFuture<Outcome> withAdvice(Job job, Throwable failure) {
        String source = job.restore().source().cluster();
        if (source == null || Defects.isDefect(failure) || !Trouble.of(failure).fatal()) {
            return CompletableFuture.failedFuture(failure);
        }
        String reason = Trouble.of(failure).reason();
        CompletableFuture<Optional<String>> asked =
                term.archives().call(expectedAt(job), archive -> archive.view().adviceAfter(reason, source));
        return Futures.withTimeout(term.cluster().loop(), asked, ADVICE_TIMEOUT, "reading the collection")
                .exceptionally(_ -> Optional.empty())
                .thenCompose(advice -> advice.isPresent()
                        ? Futures.failed(ErrorCode.ERR, reason + ". " + advice.get())
                        : CompletableFuture.failedFuture(failure));
    }

    static Location expectedAt(Job job) {
        String id = job.restore().source().collectionId();
        return id == null ? job.order().collection() : job.order().collection().withId(id);
    }

    private CompletableFuture<?> undo(Job job, PhaseRun run, RestoreFences fences) {
        run.waitFor("its writes to be undone");
        Fence fence = fences.undoing();
        return fences.raise(fence).thenCompose(_ -> {
            RestorePlan plan = job.restore();
            RestoreMode mode = job.order().mode();
            if (plan.isPristine()) {
                return fences.walk(fence::discard).thenApply(_ -> true);
            }
            // Without the deletes beneath its rows, older values would come back. A rollback has protected them itself.
            if (plan.baseline() != null
                    && (mode == RestoreMode.REPLACE || plan.baseline().keptByStores())) {
                return fences.walk(span -> fence.takeBack(span, plan.baselineAt()))
                        .thenApply(_ -> true);
            }
            return fences.dispatch(
                    mode == RestoreMode.REPLACE
                            ? new Work.Revert(fence.token(), plan.baselineAt())
                            : new Work.Erase(fence.token()));
        });
    }

    /**
     * Every range must lift its fence with the same timestamp, so that is committed first. A backup that has chosen its
     * time counts the restore as still running.
     */
    CompletableFuture<Job> afterLastWrite(Job job, Phase next) {
        return term.nowIn(job.order().span())
                .thenApply(now -> visibleAfter(now, job).in(next));
    }

    private Job visibleAfter(long lastWrite, Job job) {
        return job.with(job.restore().withVisibleAt(Math.max(lastWrite, times.highestInUse() + 1)));
    }

    private CompletableFuture<Void> open(Job job, RestoreFences fences) {
        boolean gated = ledger.isGated() || job.restore().closure() instanceof Closure.BehindGate;
        boolean hidesPast = !gated && ledger.forks().formerClusterOf(job).isPresent();
        return inheritance
                .take(job)
                .thenCompose(_ -> ledger.forks().forkFor(job, inheritance.expected(job)))
                .thenCompose(_ -> hidesPast ? fences.lift(fences.succession()) : CompletableFuture.allOf())
                .thenCompose(_ -> fences.lift(fences.current()))
                .thenCompose(_ -> gated ? fences.lift(fences.gate()) : CompletableFuture.allOf());
    }
}
