package io.stillframe.backup.jobs;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.Configuration;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.jobs.ledger.ChainsAfterRepair;
import io.stillframe.backup.jobs.ledger.Inheritance;
import io.stillframe.backup.jobs.ledger.Ledger;
import io.stillframe.backup.jobs.ledger.Protections;
import io.stillframe.backup.jobs.ledger.ReadTimes;
import io.stillframe.backup.jobs.load.ImportProcedure;
import io.stillframe.backup.jobs.load.OnlineProcedure;
import io.stillframe.backup.jobs.load.RestoreProcedure;
import io.stillframe.backup.jobs.run.Deadline;
import io.stillframe.backup.jobs.run.Defects;
import io.stillframe.backup.jobs.run.PhaseRun;
import io.stillframe.backup.jobs.run.Procedure;
import io.stillframe.backup.jobs.save.BackupProcedure;
import io.stillframe.backup.jobs.save.FingerprintProcedure;
import io.stillframe.backup.jobs.save.MergeProcedure;
import io.stillframe.backup.jobs.save.Merger;
import io.stillframe.backup.jobs.state.Fork;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobOutcome;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.Order;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.Plan;
import io.stillframe.backup.jobs.state.SavedSchedules;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Trouble;
import io.stillframe.meta.Changes;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Invariants;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives every unfinished job from its row: runs the row's phase, commits the next row, and so on. It keeps nothing
 * that matters in memory, so the next term's coordinator simply goes on from the rows.
 */
public final class JobCoordinator {
    private static final Logger LOG = LoggerFactory.getLogger(JobCoordinator.class);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(500);

    /** A collection that is new to the cluster and out of reach for this long is most likely mistyped. */
    private static final Duration OPERATOR_PATIENCE = Duration.ofSeconds(30);

    private static final Duration WARN_AFTER = Duration.ofMinutes(1);
    private static final Duration WATCH_PERIOD = Duration.ofSeconds(1);

    /** Each job costs every node a few open files' worth of memory. */
    private static final int UNFINISHED_MAX = 32;

    private final Term term;
    private final JobStore store;
    private final Protections protections;
    private final ReadTimes times;
    private final Ledger ledger;
    private final ChainsAfterRepair chains;
    private final Gate gate;
    private final Summariser summariser;
    private final Inheritance inheritance;
    private final Procedure backups;
    private final RestoreProcedure restores;
    private final Procedure imports;
    private final Procedure fingerprints;
    private final Procedure merges;
    private final Map<Long, PhaseRun> runs = new TreeMap<>();
    private BiConsumer<Job, Changes> endListener = (_, _) -> {};
    private long assignments;

    private JobCoordinator(Term term, SavedSchedules schedules, Merger merger) {
        this.term = term;
        this.store = new JobStore(term);
        this.ledger = new Ledger(term, store);
        this.chains = new ChainsAfterRepair(term.leader(), ledger);
        this.gate = new Gate(term, store, ledger);
        this.times = new ReadTimes(term, store, ledger);
        this.protections = new Protections(term, times);
        this.summariser = new Summariser(term, store);
        this.inheritance = new Inheritance(term, store, schedules, ledger);
        this.backups = new BackupProcedure(term, store, times, ledger, chains, inheritance, schedules);
        this.restores = new RestoreProcedure(term, store, times, ledger, inheritance, schedules);
        this.imports = new ImportProcedure(term, store, restores);
        this.fingerprints = new FingerprintProcedure(term, store, times);
        this.merges = new MergeProcedure(term, store, merger);
    }

    /** Takes up the jobs, and answers the calls about them, until the term ends. */
    public static JobCoordinator start(Term term, SavedSchedules schedules, Merger merger) {
        JobCoordinator coordinator = new JobCoordinator(term, schedules, merger);
        // A row that is saved from here on has its own turn.
        List<Job> found = coordinator.store.unfinished();
        coordinator.reconciler().start();
        new JobDesk(term, coordinator, coordinator.store, coordinator.protections, coordinator.gate).open();
        new RejoinDesk(
                        term,
                        coordinator,
                        coordinator.store,
                        new JobView(term, coordinator.store, coordinator.protections))
                .open();
        new SuccessorWatch(term, coordinator.store, coordinator.ledger, schedules).start();
        new SuccessorDesk(term, coordinator.store, coordinator.ledger).open();
        coordinator.ledger.clusterFence().start(coordinator.ledger);
        SavedUnsettled.serve(term);
        new Janitor(term, coordinator.store).start();
        Chore<Job> watching = new Chore<>(job -> "job " + job.id(), coordinator::watch);
        term.repeatWithTime(WATCH_PERIOD, () -> watching.runFor(coordinator.unfinished()));
        term.leader().addWarnings(watching::warnings);
        term.leader().addWarnings(coordinator::outageWarnings);
        term.leader().addWarnings(coordinator::deadlineWarnings);
        term.leader().addWarnings(coordinator.times::warnings);
        term.leader().addWarnings(coordinator::loadingWarnings);
        term.leader().ended().whenComplete((_, _) -> coordinator.runs.values().forEach(PhaseRun::stop));
        coordinator.inheritance.start();
        found.forEach(coordinator::begin);
        return coordinator;
    }

    /** The listener may add to the commit that ends a job. */
    public void onJobEnd(BiConsumer<Job, Changes> listener) {
        endListener = listener;
    }

    public ReadTimes times() {
        return times;
    }

    public Ledger ledger() {
        return ledger;
    }

    public Relays relays() {
        return new Relays(term, this, store, inheritance);
    }

    public Reconciler reconciler() {
        return new Reconciler(term, this, store);
    }

    public ChainsAfterRepair chains() {
        return chains;
    }

    /** What a backup saves besides the keys. */
    public Configuration configuration() {
        return inheritance.own();
    }

    public List<Job> unfinished() {
        return store.unfinished();
    }

    public List<Job> unfinishedOf(long schedule) {
        return unfinished().stream()
                .filter(job -> job.order().schedule() == schedule)
                .toList();
    }

    /** Also the ended ones that are still on record. */
    public Collection<Job> all() {
        return store.all();
    }

    /** Starts a job in one commit with the changes. If it is refused, nothing is committed. */
    public Job create(Order order, Changes changes) {
        gate.requireAllowed(order);
        List<Job> others = store.unfinished();
        if (others.size() >= UNFINISHED_MAX) {
            throw new StillframeException(
                    ErrorCode.ERR, others.size() + " jobs are unfinished already. Wait for one, or cancel it");
        }
        for (Job other : others) {
            if (order.kind().loadsKeys()
                    && other.kind().loadsKeys()
                    && other.order().span().overlaps(order.span())) {
                throw new StillframeException(
                        ErrorCode.ERR,
                        "job " + other.id() + (other.kind() == JobKind.IMPORT ? " is importing" : " is restoring")
                                + " some of those keys. Wait for it" + (other.isIrrevocable() ? "" : ", or cancel it"));
            }
        }
        Job job = store.newJob(order, changes);
        save(job, changes);
        return job;
    }

    /**
     * Makes this cluster a standby of its successor, without a copy. Whatever it has taken since the fork is dropped unseen,
     * so it must have been closed by then. A repeat gives the same job, unless that came to nothing.
     */
    public Job followSuccessor(Location collection, Fork fork) {
        return store.all().stream()
                .filter(job -> fork.equals(job.order().fork()) && (!job.hasEnded() || job.succeeds()))
                .findFirst()
                .orElseGet(() -> create(
                        Order.rejoining(0, collection.withCluster(fork.successor()), false, fork),
                        term.leader().changes()));
    }

    /** From 0 to 1. */
    public double progressOf(Job job) {
        return new JobView(term, store, protections)
                .describe(job, runs.get(job.id()))
                .progress();
    }

    /** Ends a job that may still fail. */
    public void fail(Job job, String reason) {
        giveUp(job, JobState.FAILED, reason);
    }

    /** The names of backups that failed or were cancelled, and that a late node may have written to after the sweep. */
    public Set<String> abandonedNames() {
        return store.all().stream()
                .filter(job -> job.swept() && !job.succeeds())
                .map(Job::name)
                .collect(Collectors.toSet());
    }

    /** The restores and imports that had closed keys, and were over by the time. */
    public Set<Long> loadsOverBy(long time) {
        return store.all().stream()
                .filter(job -> Stream.ofNullable(job.restoreWindow()).anyMatch(window -> window.last() < time))
                .map(Job::id)
                .collect(Collectors.toSet());
    }

    @Nullable
    PhaseRun runOf(long job) {
        return runs.get(job);
    }

    void save(Job job) {
        save(job, term.leader().changes());
    }

    /** Takes the job back to its work, which then includes the spans. */
    void redo(Job job, List<Span> spans) {
        store.deleteCheckpointsIn(job.id(), spans);
        save(job.backAtWork());
    }

    void giveUp(Job job, JobState state, @Nullable String error) {
        Invariants.check(!job.isIrrevocable(), "a restore is not given up once clients may write");
        JobOutcome outcome = new JobOutcome(state, term.time(), store.totals(job.id()), error, null);
        save(job.with(outcome).in(procedure(job).afterGivingUp(job.phase())));
    }

    void save(Job job, Changes changes) {
        protections.apply(job, changes);
        PhaseRun run = runs.remove(job.id());
        if (run != null) {
            run.stop();
        }
        if (job.hasEnded()) {
            LOG.info(
                    "Job {} ({}) is {}{}",
                    job.id(),
                    job.kind(),
                    job.state(),
                    job.error() == null ? "" : ": " + job.error());
            if (job.succeeds()) {
                job.order().fingerprintAt(job.asOf()).ifPresent(order -> follow(job, order));
            }
            procedure(job).onEnd(job, changes);
            endListener.accept(job, changes);
        }
        store.put(job, changes).commit().thenRun(() -> term.cluster().loop().execute(() -> begin(job)));
    }

    /** The new job is committed first, so that no failure loses it. */
    private void follow(Job ended, Order order) {
        try {
            create(order, term.leader().changes());
        } catch (StillframeException refusal) {
            LOG.warn("No {} job follows job {}: {}", order.kind(), ended.id(), refusal.getMessage());
        }
    }

    /** A row that has been replaced meanwhile has its own commit, and its own turn here. */
    private void begin(Job job) {
        if (!job.hasEnded()
                && !job.paused()
                && store.find(job.id()) == job
                && !term.leader().ended().isDone()) {
            PhaseRun run = new PhaseRun(term, store, job, () -> ++assignments);
            runs.put(job.id(), run);
            attempt(job, run);
        }
    }

    private void attempt(Job job, PhaseRun run) {
        if (run.isStopped()) {
            return;
        }
        // The step's last checks and the commit of its row happen in one turn of the loop, with nothing in between.
        CompletableFuture<Void> saved = Futures.attempt(() -> {
                    term.requireTime();
                    return procedure(job).step(job, run);
                })
                .thenAccept(next -> {
                    if (!run.isStopped()) {
                        save(next);
                    }
                });
        saved.whenComplete((_, failure) -> {
            if (failure != null && !run.isStopped()) {
                onFailure(job, run, Futures.unwrap(failure));
            }
        });
    }

    private void onFailure(Job job, PhaseRun run, Throwable failure) {
        if (Defects.isDefect(failure)) {
            onDefect(job, run, failure);
            return;
        }
        Trouble trouble = Trouble.of(failure);
        if ((trouble.fatal() || isForOperatorToMend(job, run, failure)) && job.mayFail()) {
            giveUp(job, JobState.FAILED, trouble.reason());
            return;
        }
        if (!run.isSetBack()) {
            LOG.info("Job {} ({}) waits: {}", job.id(), job.kind(), trouble.reason());
        }
        run.setBack(trouble.reason());
        Duration pause = failure instanceof ArchiveException ? run.outage().note(trouble.reason()) : RETRY_PAUSE;
        term.cluster().loop().schedule(pause, () -> attempt(job, run));
    }

    /** A job that can no longer fail stays as it is, until an operator steers it or another coordinator takes it up. */
    private void onDefect(Job job, PhaseRun run, Throwable defect) {
        LOG.error("Job {} ({}) met an internal error", job.id(), job.kind(), defect);
        String reason =
                "an internal error, which the log of node " + term.cluster().nodeId() + " shows: " + defect;
        if (job.mayFail()) {
            giveUp(job, JobState.FAILED, reason);
        } else {
            run.setBack(reason);
            run.outage().note(reason);
        }
    }

    /** A job that has begun its work, and one that a schedule started wait out an outage instead. */
    private boolean isForOperatorToMend(Job job, PhaseRun run, Throwable failure) {
        return job.phase() == Phase.PREPARING
                && job.order().schedule() == Order.BY_OPERATOR
                && failure instanceof ArchiveException refusal
                && (!refusal.isRetryable()
                        || (run.outage().hasLasted(OPERATOR_PATIENCE)
                                && !hasWorked(job.order().collection())));
    }

    /** Whether some job on record has got into the collection, so that its name is no mistake. */
    private boolean hasWorked(Location collection) {
        return store.all().stream()
                .filter(job -> job.plan() instanceof Plan.Settled)
                .map(job -> job.order().location())
                .anyMatch(location -> location != null && location.isSameCollection(collection));
    }

    private void watch(Job job) {
        PhaseRun run = runs.get(job.id());
        if (run != null) {
            run.progress().sample();
        }
        summariser.summariseIfDue(job);
        String objection = protections.objection(job, run == null ? null : run.waitingFor());
        if (objection == null) {
            return;
        }
        if (job.phase().isSteerable()) {
            giveUp(job, JobState.FAILED, objection);
        } else {
            giveUpOnManifest(job, JobState.FAILED, objection);
        }
    }

    /** Its manifest may be there after all, or be on its way, so its files must stay. */
    void giveUpOnManifest(Job backup, JobState state, String reason) {
        giveUp(backup.afterSweep(), state, "its manifest could not be confirmed, and " + reason);
    }

    private List<String> loadingWarnings() {
        JobView view = new JobView(term, store, protections);
        return store.unfinished().stream()
                .filter(job -> job.isServing() && job.phase() == Phase.WORKING)
                .map(job -> OnlineProcedure.warning(view.describe(job, runs.get(job.id()))))
                .toList();
    }

    private List<String> deadlineWarnings() {
        return store.unfinished().stream()
                .flatMap(job -> Stream.ofNullable(deadlineWarning(job)))
                .toList();
    }

    private @Nullable String deadlineWarning(Job job) {
        PhaseRun run = runs.get(job.id());
        if (run != null) {
            return run.deadlineWarning();
        }
        return job.paused() ? new Deadline(term, job).warning(null, 1) : null;
    }

    private List<String> outageWarnings() {
        return runs.entrySet().stream()
                .filter(run -> run.getValue().outage().hasLasted(WARN_AFTER))
                .map(run -> "job " + run.getKey() + " has been held up for over a minute: "
                        + run.getValue().outage().reason())
                .toList();
    }

    private Procedure procedure(Job job) {
        return switch (job.kind()) {
            case FULL, INCREMENTAL -> backups;
            case RESTORE -> restores;
            case IMPORT -> imports;
            case FINGERPRINT -> fingerprints;
            case MERGE -> merges;
        };
    }
}
