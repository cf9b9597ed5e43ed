package io.stillframe.backup.switchover;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.RestoreMode;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import io.stillframe.backup.jobs.JobCoordinator;
import io.stillframe.backup.jobs.Relays;
import io.stillframe.backup.jobs.ledger.ClusterFence;
import io.stillframe.backup.jobs.state.BackupPlan;
import io.stillframe.backup.jobs.state.Fork;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.SavedSchedules;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.switchover.SwitchoverCalls.CommitMove;
import io.stillframe.backup.switchover.SwitchoverCalls.Departure;
import io.stillframe.backup.switchover.SwitchoverCalls.Estate;
import io.stillframe.backup.switchover.SwitchoverCalls.FollowSuccessor;
import io.stillframe.backup.switchover.SwitchoverCalls.PauseSource;
import io.stillframe.backup.switchover.SwitchoverCalls.Paused;
import io.stillframe.backup.switchover.SwitchoverCalls.Rejoined;
import io.stillframe.backup.switchover.SwitchoverCalls.ResumeSource;
import io.stillframe.backup.switchover.SwitchoverCalls.SaveLastWrites;
import io.stillframe.backup.switchover.SwitchoverCalls.Saving;
import io.stillframe.backup.work.Location;
import io.stillframe.meta.MetaTable;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The source's desk. */
final class Departures {
    /** Well within clients' usual timeout, and long enough for a range to elect a leader. */
    static final Duration PAUSE_MAX = Duration.ofSeconds(5);

    /** Between the commit and the first try, so that no export competes with the opening, and between tries. */
    private static final Duration SAVE_PAUSE = Duration.ofSeconds(2);

    private static final String KEY = "last";

    private final Term term;
    private final JobCoordinator coordinator;
    private final SavedSchedules saved;
    private final ClusterFence fence;
    private final Supplier<List<String>> owed;
    private final MetaTable<Departure> table;

    /** Of the pause that this term has begun. A later term ends it at once. */
    private @Nullable Long attempt;

    private long pausedNanos;
    private long nextSaveNanos;
    private boolean isSaving;

    /** Of the last move whose writes this term has saved by itself. */
    private @Nullable Long savedAttempt;

    /** {@code owed} gives the schedules that an earlier switchover has yet to resume here. */
    Departures(Term term, JobCoordinator coordinator, SavedSchedules saved, Supplier<List<String>> owed) {
        this.saved = saved;
        this.term = term;
        this.coordinator = coordinator;
        this.owed = owed;
        fence = coordinator.ledger().clusterFence();
        table = term.leader().table("departures.1", Departure.class);
        nextSaveNanos = term.cluster().loop().nanoTime();
    }

    void open() {
        term.leader().handle(PauseSource.class, this::pause);
        term.leader().handle(ResumeSource.class, this::resume);
        term.leader().handle(CommitMove.class, this::commit);
        term.leader().handle(SaveLastWrites.class, this::save);
        term.leader().handle(FollowSuccessor.class, this::follow);
        term.leader().addWarnings(this::warnings);
        noteProgress();
    }

    /** The last writes are saved even if the command has died. Its schedules run on, since the standby may never have opened. */
    void tick() {
        noteProgress();
        Departure row = unfinished();
        long nowNanos = term.cluster().loop().nanoTime();
        if (row != null && !isSaving && nowNanos - nextSaveNanos >= 0 && !Objects.equals(savedAttempt, row.attempt())) {
            isSaving = true;
            saveAll(row).whenComplete((saving, failure) -> {
                isSaving = false;
                leaveSavingToTheCommand();
                if (failure == null && saving.done()) {
                    savedAttempt = row.attempt();
                }
            });
        }
    }

    private void leaveSavingToTheCommand() {
        nextSaveNanos = term.cluster().loop().nanoTime() + SAVE_PAUSE.toNanos();
    }

    private void noteProgress() {
        term.leader().noteSwitchover(holdsPause() || unfinished() != null);
    }

    /** The move, from its commit until this cluster has begun to follow, by the command or by an operator's. */
    private @Nullable Departure unfinished() {
        Departure row = committed();
        return row != null && row.pauseSeconds() == null && coordinator.relays().standing() == null && !fence.isErased()
                ? row
                : null;
    }

    boolean holdsPause() {
        return attempt != null
                && fence.isPaused()
                && !fence.isClosed()
                && term.cluster().loop().nanoTime() - pausedNanos < PAUSE_MAX.toNanos();
    }

    @Nullable
    Departure committed() {
        Departure row = table.get(KEY);
        return row != null && row.isCommitted() && fence.isClosed() && row.reopenedAt() == fence.reopenedAt()
                ? row
                : null;
    }

    @Nullable
    String objection() {
        if (coordinator.ledger().isRepairing()) {
            return "`range repair` is under way. Finish it first";
        }
        return coordinator.unfinished().stream()
                .filter(job -> job.kind().loadsKeys() && job.order().mode() != RestoreMode.DRY_RUN)
                .map(job -> "job " + job.id() + " is loading keys. Wait for it, or cancel it")
                .findFirst()
                .orElse(null);
    }

    /** Its call passes through the loop that changes settings and users. So it has every change that a pause has not refused. */
    CompletableFuture<Estate> estate() {
        return schedules()
                .thenApply(all -> new Estate(
                        coordinator.configuration(),
                        term.leader().settings().users(),
                        all.stream()
                                .filter(schedule ->
                                        !schedule.paused() || owed.get().contains(schedule.uri()))
                                .map(ScheduleInfo::uri)
                                .toList()));
    }

    private CompletableFuture<Paused> pause(PauseSource call) {
        if (!isPausedFor(call.attempt())) {
            if (fence.token() != call.fence() || fence.isClosed() || fence.isPaused()) {
                throw new StillframeException(
                        ErrorCode.UNAVAILABLE, "the source has been paused, closed or opened meanwhile");
            }
            requireNoObjection();
            Departure row = new Departure(
                    call.attempt(), call.to().clusterId(), fence.reopenedAt(), call.collection(), term.time(), 0, null);
            fence.pause(call.to(), term.leader().changes().put(table, KEY, row));
            attempt = call.attempt();
            pausedNanos = term.cluster().loop().nanoTime();
            noteProgress();
        }
        return fence.settled().thenCompose(_ -> term.cluster().now().thenCombine(estate(), Paused::new));
    }

    private CompletableFuture<Call.Ok> resume(ResumeSource call) {
        if (isPausedFor(call.attempt())) {
            fence.resume(term.leader().changes());
        }
        return completedFuture(new Call.Ok());
    }

    /** The answer waits for the commit, and not for the ranges, which refuse clients already. */
    private CompletableFuture<Call.Ok> commit(CommitMove call) {
        Departure row = table.get(KEY);
        if (row == null || row.attempt() != call.attempt() || (committed() == null && !isPausedFor(call.attempt()))) {
            throw new StillframeException(
                    ErrorCode.UNAVAILABLE,
                    "the source has ended its pause, which may last %d s at most".formatted(PAUSE_MAX.toSeconds()));
        }
        if (!row.isCommitted()) {
            requireNoObjection();
            Departure moved = new Departure(
                    row.attempt(),
                    row.to(),
                    row.reopenedAt(),
                    row.collection(),
                    row.pausedAt(),
                    call.lastWrite(),
                    null);
            fence.redirect(call.to(), term.leader().changes().put(table, KEY, moved));
            leaveSavingToTheCommand();
        }
        return completedFuture(new Call.Ok());
    }

    private boolean isPausedFor(long asking) {
        return holdsPause() && Objects.equals(attempt, asking);
    }

    private void requireNoObjection() {
        String objection = objection();
        if (objection != null) {
            throw new StillframeException(ErrorCode.ERR, "the source cannot be switched over: " + objection);
        }
    }

    /** The successor can borrow its first full only from a collection that reaches the last write. */
    private CompletableFuture<Saving> save(SaveLastWrites call) {
        Departure row = requireCommitted(call.lastWrite());
        if (row.pauseSeconds() != null) {
            return completedFuture(new Saving(true, 0));
        }
        leaveSavingToTheCommand();
        return saveAll(row)
                .thenCompose(saving -> call.giveUp() || saving.done()
                        ? stopBackups(row).thenApply(_ -> new Saving(true, 0))
                        : completedFuture(saving));
    }

    private CompletableFuture<Saving> saveAll(Departure row) {
        return schedules().thenCompose(all -> {
            List<CompletableFuture<Saving>> savings = new ArrayList<>();
            all.stream().filter(schedule -> !schedule.paused()).forEach(schedule -> savings.add(saveBy(schedule, row)));
            if (all.stream()
                    .noneMatch(
                            schedule -> schedule.uri().equals(row.collection().uri()))) {
                usedByJobs(row.collection()).ifPresent(used -> savings.add(saveTo(used.uri(), used.keyFile(), row)));
            }
            return Futures.all(savings)
                    .thenApply(each -> new Saving(
                            each.stream().allMatch(Saving::done),
                            each.stream().mapToLong(Saving::progress).sum()));
        });
    }

    private CompletableFuture<Saving> saveBy(ScheduleInfo schedule, Departure row) {
        // A full has only its own moment. The round after it has the last write's.
        boolean awaitsRound = schedule.continuous()
                && coordinator.all().stream()
                        .anyMatch(job -> job.kind() == JobKind.FULL
                                && job.plan() instanceof BackupPlan plan
                                && plan.asOf() == schedule.lastSuccess());
        boolean done = (schedule.lastSuccess() >= row.lastWrite() && !awaitsRound) || schedule.lastSuccess() == 0;
        return done || schedule.continuous()
                ? completedFuture(new Saving(done, schedule.lastSuccess()))
                : saveTo(schedule.uri(), requireNonNull(schedule.options()).keyFile(), row);
    }

    /** If it is refused or fails, the successor exports a full instead. */
    private CompletableFuture<Saving> saveTo(String uri, @Nullable String keyFile, Departure row) {
        return term.cluster()
                .callLeader(new JobCalls.CreateBackup(row.attempt(), uri, keyFile, true, JobCalls.NEWEST, false))
                .handle((job, failure) -> failure == null
                        ? new Saving(job.state().isFinal(), job.scannedBytes())
                        : new Saving(!Futures.isTransient(failure), 0));
    }

    private CompletableFuture<?> stopBackups(Departure row) {
        requireCommitted(row.lastWrite());
        saved.pauseAll();
        return Futures.all(coordinator.unfinished().stream()
                .filter(job -> job.kind().isBackup() || job.kind() == JobKind.MERGE)
                // One that is publishing its manifest can no longer be cancelled, and need not be.
                .map(job -> term.cluster()
                        .callLeader(new JobCalls.CancelJob(job.id()))
                        .handle((_, _) -> true))
                .toList());
    }

    private CompletableFuture<Rejoined> follow(FollowSuccessor call) {
        return schedules().thenApply(all -> {
            Departure row = requireCommitted(call.lastWrite());
            Location collection = all.stream()
                    .filter(schedule -> schedule.uri().equals(row.collection().uri()))
                    .map(schedule -> Location.parse(
                            schedule.uri(), requireNonNull(schedule.options()).keyFile()))
                    .findFirst()
                    .or(() -> usedByJobs(row.collection()).map(used -> Location.parse(used.uri(), used.keyFile())))
                    .orElseGet(() -> Location.parse(
                            row.collection().uri(), row.collection().keyFile()));
            String id = row.collection().id();
            Relays.Standing standby = coordinator.relays().standing();
            Double pauseSeconds = row.pauseSeconds();
            if (pauseSeconds != null && standby != null) {
                return new Rejoined(standby.job(), standby.notReady() == null, pauseSeconds);
            }
            if (pauseSeconds != null) {
                throw new StillframeException(
                        ErrorCode.ERR,
                        "the job that was to follow the successor has failed or been cancelled; see `stillframe job list`");
            }
            Job job = coordinator.followSuccessor(
                    id == null ? collection : collection.withId(id),
                    new Fork(row.to(), call.birth().asOf(), call.birth().at()));
            Departure finished = new Departure(
                    row.attempt(),
                    row.to(),
                    row.reopenedAt(),
                    row.collection(),
                    row.pausedAt(),
                    row.lastWrite(),
                    call.pauseSeconds());
            term.leader().changes().put(table, KEY, finished).commit();
            noteProgress();
            return new Rejoined(job.id(), false, call.pauseSeconds());
        });
    }

    /** The collection, as this cluster has last named it and its key. */
    private Optional<Location> usedByJobs(Location collection) {
        return coordinator.all().stream()
                .flatMap(job -> Stream.ofNullable(job.order().location()))
                .filter(collection::isSameCollection)
                .reduce((_, later) -> later);
    }

    private Departure requireCommitted(long lastWrite) {
        Departure row = committed();
        if (row == null || row.lastWrite() != lastWrite) {
            throw new StillframeException(ErrorCode.ERR, "the former source has been opened again meanwhile");
        }
        return row;
    }

    private CompletableFuture<List<ScheduleInfo>> schedules() {
        return term.cluster()
                .callLeader(new ScheduleCalls.ListSchedules())
                .thenApply(ScheduleCalls.ScheduleList::schedules);
    }

    private List<String> warnings() {
        if (holdsPause()) {
            return List.of("a switchover has paused the cluster while it relays the last writes, for %d s at most"
                    .formatted(PAUSE_MAX.toSeconds()));
        }
        Departure row = committed();
        FindSuccessor.Reply notice = term.leader().settings().fence();
        FindSuccessor.Successor to = notice == null ? null : notice.successor();
        return row == null || row.pauseSeconds() != null
                ? List.of()
                : List.of(
                        "the switchover to cluster %s is committed. It has yet to see that cluster open, and to make this one its standby. If its command has ended, repeat `stillframe switchover --to %s`"
                                .formatted(row.to(), to == null ? "ADDR" : String.join(",", to.addresses())));
    }
}
