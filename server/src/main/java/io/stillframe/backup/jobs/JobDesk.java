package io.stillframe.backup.jobs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.backup.api.ImportCalls;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.RestoreMode;
import io.stillframe.backup.jobs.ledger.OwnerWatch;
import io.stillframe.backup.jobs.ledger.Protections;
import io.stillframe.backup.jobs.load.ImportProcedure;
import io.stillframe.backup.jobs.run.PhaseRun;
import io.stillframe.backup.jobs.state.Following;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.Order;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.Plan;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Extent;
import io.stillframe.backup.work.ExtentSet;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Renaming;
import io.stillframe.environment.Feature;
import io.stillframe.meta.MetaLeader;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers operators' calls about jobs. */
final class JobDesk {
    /** A call that starts a job waits this long for its first checks, so that most refusals come as refusals. */
    private static final Duration CHECKS_WAIT = Duration.ofSeconds(3);

    private static final Duration CHECKS_POLL = Duration.ofMillis(10);
    private static final int COVERAGE_SPANS_MAX = 10_000;

    private final Term term;
    private final JobCoordinator coordinator;
    private final JobStore store;
    private final Protections protections;
    private final Gate gate;
    private final JobView view;

    JobDesk(Term term, JobCoordinator coordinator, JobStore store, Protections protections, Gate gate) {
        this.term = term;
        this.coordinator = coordinator;
        this.store = store;
        this.protections = protections;
        this.gate = gate;
        this.view = new JobView(term, store, protections);
    }

    void open() {
        MetaLeader leader = term.leader();
        leader.handle(JobCalls.CreateBackup.class, this::backUp);
        leader.handle(JobCalls.StartRestore.class, call -> start(orderFor(call, RestoreMode.FILL)));
        leader.handle(JobCalls.StartStandby.class, call -> start(orderFor(call.restore(), RestoreMode.FOLLOW)));
        leader.handle(JobCalls.ReplaceKeys.class, call -> start(orderFor(call.restore(), RestoreMode.REPLACE)));
        leader.handle(JobCalls.DryRunReplace.class, call -> start(orderFor(call.restore(), RestoreMode.DRY_RUN)));
        leader.handle(JobCalls.RestoreInto.class, call -> start(orderFor(call)));
        leader.handle(ImportCalls.StartImport.class, call -> start(ImportProcedure.orderFor(call, term, store)));
        leader.handle(JobCalls.PromoteJob.class, call -> promote(store.require(call.job()), call.atOnce()));
        leader.handle(
                JobCalls.RestoreCluster.class,
                call -> restoreCluster(call, call.follow() ? RestoreMode.FOLLOW : RestoreMode.FILL));
        leader.handle(JobCalls.RestoreOnline.class, call -> restoreOnline(call.restore()));
        leader.handle(
                JobCalls.StartFingerprint.class,
                call -> start(Order.fingerprinting(call.requestId(), call.asOf(), Span.ALL)));
        leader.handle(
                JobCalls.FingerprintSpan.class,
                call -> start(Order.fingerprinting(call.requestId(), call.asOf(), drilled(call.span()))));
        leader.handle(
                JobCalls.RestoreSpan.class,
                call -> start(orderFor(call.restore(), RestoreMode.FILL).within(drilled(call.span()))));
        leader.handle(JobCalls.ShowJob.class, call -> show(call.job()));
        leader.handle(JobCalls.PauseJob.class, call -> setPaused(store.require(call.job()), true));
        leader.handle(JobCalls.ResumeJob.class, call -> setPaused(store.require(call.job()), false));
        leader.handle(JobCalls.CancelJob.class, call -> cancel(store.require(call.job())));
        leader.handle(JobCalls.ShowCoverage.class, call -> completedFuture(coverage(store.require(call.job()))));
        leader.handle(
                JobCalls.ListJobs.class,
                _ -> completedFuture(new JobCalls.JobList(
                        store.all().stream().map(this::describe).toList())));
    }

    private CompletableFuture<JobInfo> backUp(JobCalls.CreateBackup call) {
        Order order = orderFor(call);
        if (call.takeOver()) {
            OwnerWatch.requireServing(term);
        }
        return call.takeOver() && !call.force() && earlier(order).isEmpty()
                ? new OwnerWatch(term, coordinator.ledger(), order.collection())
                        .requireQuiet()
                        .thenCompose(_ -> start(order))
                : start(order);
    }

    private Order orderFor(JobCalls.CreateBackup call) {
        // An incremental always holds every version in its window.
        return new Order(
                call.requestId(),
                call.incremental() ? JobKind.INCREMENTAL : JobKind.FULL,
                Location.parse(call.uri(), call.keyFile())
                        .withTakeOver(call.takeOver())
                        .withPace(call.pace())
                        .withFingerprint(call.fingerprint()),
                call.asOf(),
                call.withHistory() && !call.incremental(),
                Span.ALL,
                Order.BY_OPERATOR);
    }

    private Order orderFor(JobCalls.RestoreInto call) {
        if (call.into().isEmpty() || call.into().length() > Limits.KEY_BYTES_MAX) {
            throw new StillframeException(
                    ErrorCode.ERR, "--into needs a prefix of 1 to " + Limits.KEY_BYTES_MAX + " bytes");
        }
        return orderFor(
                call.restore(), RestoreMode.FILL, new Renaming(call.restore().prefix(), call.into()));
    }

    private Order orderFor(JobCalls.StartRestore call, RestoreMode mode) {
        return orderFor(call, mode, null);
    }

    private Order orderFor(JobCalls.StartRestore call, RestoreMode mode, @Nullable Renaming renaming) {
        if (mode == RestoreMode.FOLLOW && call.asOf() != JobCalls.NEWEST) {
            throw new StillframeException(
                    ErrorCode.ERR, "--follow goes on to the newest state, so it takes no --as-of");
        }
        if (mode.compares() && call.prefix().isEmpty()) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "--replace needs a --prefix. For all keys, form a new cluster with `init --restore`");
        }
        if (call.prefix().length() > Limits.KEY_BYTES_MAX) {
            throw new StillframeException(ErrorCode.TOOLARGE, "the prefix is longer than any key");
        }
        Location location = Location.parse(call.uri(), call.keyFile()).withCluster(call.cluster());

        Span span = Span.ofPrefix(renaming == null ? call.prefix() : renaming.to());
        return new Order(
                call.requestId(),
                JobKind.RESTORE,
                location,
                call.asOf(),
                false,
                span,
                Order.BY_OPERATOR,
                mode,
                call.acceptIncomplete(),
                renaming,
                null);
    }

    private Span drilled(Span span) {
        if (!term.cluster().has(Feature.DRILLS)) {
            throw Feature.DRILLS.refusal();
        }
        if (!span.endsAfter(span.start())) {
            throw new StillframeException(ErrorCode.ERR, "no key can lie in " + span);
        }
        return span;
    }

    private CompletableFuture<JobInfo> restoreOnline(JobCalls.RestoreCluster call) {
        if (!term.cluster().has(Feature.ONLINE_RESTORES)) {
            throw Feature.ONLINE_RESTORES.refusal();
        }
        if (call.follow()) {
            throw new StillframeException(
                    ErrorCode.ERR, "a standby serves nothing, so --online does not go with --follow");
        }
        return restoreCluster(call, RestoreMode.ONLINE);
    }

    private CompletableFuture<JobInfo> restoreCluster(JobCalls.RestoreCluster call, RestoreMode mode) {
        Order order = orderFor(
                new JobCalls.StartRestore(
                        call.requestId(),
                        call.uri(),
                        call.keyFile(),
                        call.asOf(),
                        Key.EMPTY,
                        call.cluster(),
                        call.acceptIncomplete()),
                mode);
        return start(gate.earlierRestore(order).map(Job::order).orElse(order));
    }

    private CompletableFuture<JobInfo> start(Order order) {
        if (order.asOf() < 0) {
            throw new StillframeException(ErrorCode.ERR, "a timestamp cannot be negative");
        }
        Job job = earlier(order).orElseGet(() -> create(order));
        return afterChecks(job.id(), term.cluster().loop().nanoTime());
    }

    private Optional<Job> earlier(Order order) {
        return store.all().stream().filter(job -> job.order().equals(order)).findFirst();
    }

    private Job create(Order order) {
        if (!order.kind().loadsKeys() && order.asOf() != JobCalls.NEWEST) {
            protections.requireRetained(order.asOf());
        }
        return coordinator.create(order, term.leader().changes());
    }

    private CompletableFuture<JobInfo> afterChecks(long id, long sinceNanos) {
        Job job = store.require(id);
        PhaseRun run = coordinator.runOf(id);
        if (job.state() == JobState.FAILED && job.plan() instanceof Plan.Pending) {
            return Futures.failed(ErrorCode.ERR, String.valueOf(job.error()));
        }
        boolean checking = job.phase() == Phase.PREPARING && (run == null || !run.isSetBack());
        if (!checking || term.cluster().loop().nanoTime() - sinceNanos > CHECKS_WAIT.toNanos()) {
            return show(id);
        }
        return Futures.delay(term.cluster().loop(), CHECKS_POLL).thenCompose(_ -> afterChecks(id, sinceNanos));
    }

    private CompletableFuture<JobInfo> setPaused(Job job, boolean paused) {
        if (job.paused() != paused || job.hasEnded()) {
            requireSteerable(job, paused ? "paused" : "resumed");
            coordinator.save(job.withPaused(paused));
        }
        return show(job.id());
    }

    private CompletableFuture<JobInfo> promote(Job job, boolean atOnce) {
        if (job.order().mode() == RestoreMode.REJOIN && job.phase().isSteerable()) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "job %d has yet to make this cluster a standby. Wait for that or, to serve the keys as they were, cancel it and run `stillframe reopen`"
                            .formatted(job.id()));
        }
        if (!job.order().mode().follows()) {
            throw new StillframeException(
                    ErrorCode.ERR, "job " + job.id() + " is not a restore that was started with --follow");
        }
        Following following = job.following();
        Following promoted =
                following.promoted(atOnce ? Following.Promotion.AT_ONCE : Following.Promotion.AFTER_CATCHING_UP);
        if (!job.succeeds()) {
            requireSteerable(job, "promoted");
            if (job.paused() || !promoted.equals(following)) {
                coordinator.save(job.with(promoted).withPaused(false));
            }
        }
        return show(job.id());
    }

    private CompletableFuture<JobInfo> cancel(Job job) {
        if (job.isIrrevocable() && !job.hasEnded()) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "job " + job.id()
                            + " cannot be cancelled, since its cluster takes writes. To start again, stop the nodes and"
                            + " give them empty directories");
        }
        if (job.isStuckAtManifest(term.time())) {
            coordinator.giveUpOnManifest(job, JobState.CANCELLED, "may yet appear. `backup list` shows whether it has");
        } else if (job.outcome() == null || job.outcome().state() != JobState.CANCELLED) {
            requireSteerable(job, "cancelled");
            coordinator.giveUp(job, JobState.CANCELLED, null);
        }
        return show(job.id());
    }

    private static void requireSteerable(Job job, String action) {
        if (!job.phase().isSteerable()) {
            String state = job.hasEnded() ? job.state().toString() : "finishing";
            throw new StillframeException(
                    ErrorCode.ERR, "job " + job.id() + " is " + state + ", and can no longer be " + action);
        }
    }

    private JobCalls.Coverage coverage(Job job) {
        if (job.hasEnded()) {
            return new JobCalls.Coverage(List.of());
        }
        ExtentSet done = new ExtentSet();
        store.checkpoints(job.id()).forEach(output -> output.extents().forEach(done::add));
        return new JobCalls.Coverage(done.toList().stream()
                .limit(COVERAGE_SPANS_MAX)
                .map(Extent::span)
                .toList());
    }

    private CompletableFuture<JobInfo> show(long id) {
        return completedFuture(describe(store.require(id)));
    }

    private JobInfo describe(Job job) {
        return view.describe(job, coordinator.runOf(job.id()));
    }
}
