package io.stillframe.backup.schedule;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.Archive;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.ScheduleCalls.CreateSchedule;
import io.stillframe.backup.api.ScheduleCalls.DropSchedule;
import io.stillframe.backup.api.ScheduleCalls.ListSchedules;
import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import io.stillframe.backup.api.ScheduleCalls.ScheduleList;
import io.stillframe.backup.jobs.Coordinator;
import io.stillframe.backup.jobs.Counter;
import io.stillframe.backup.jobs.Job;
import io.stillframe.backup.jobs.Order;
import io.stillframe.backup.jobs.Protections;
import io.stillframe.backup.jobs.Term;
import io.stillframe.backup.schedule.Schedule.Series;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Trouble;
import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.Protection;
import io.stillframe.meta.Setting;
import io.stillframe.meta.Table;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Starts each schedule's backups. A schedule runs at most one full and one incremental at a time, so incrementals go
 * on during a long full, and a run that falls due while the last is unfinished is skipped and reported.
 */
public final class Scheduler {
    private static final Duration TICK = Duration.ofMillis(500);
    private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(10);
    private static final int SCHEDULES_MAX = 12;

    private final Term term;
    private final MetaLeader leader;
    private final Coordinator coordinator;
    private final Protections protections;
    private final Pruning pruning;
    private final Table<Schedule> schedules;
    private final Counter ids;

    private Scheduler(Term term, Coordinator coordinator) {
        this.term = term;
        this.leader = term.leader();
        this.coordinator = coordinator;
        this.protections = new Protections(term);
        this.pruning = new Pruning(term, coordinator);
        this.schedules = leader.table("schedules.1", Schedule.class);
        this.ids = new Counter(leader, "schedule-ids.1");
    }

    /** Runs the schedules, and answers the calls about them, until the term ends. */
    public static void start(Term term, Coordinator coordinator) {
        Scheduler scheduler = new Scheduler(term, coordinator);
        MetaLeader leader = term.leader();
        coordinator.onJobEnd(scheduler::onJobEnd);
        leader.repeat(TICK, scheduler::tick);
        leader.addWarnings(scheduler::warnings);
        leader.handle(CreateSchedule.class, scheduler::create);
        leader.handle(DropSchedule.class, call -> scheduler.drop(call.schedule()));
        leader.handle(
                ListSchedules.class,
                _ -> completedFuture(new ScheduleList(
                        scheduler.all().stream().map(scheduler::describe).toList())));
    }

    private CompletableFuture<ScheduleInfo> create(CreateSchedule call) {
        if (call.keepNanos() < 0) {
            throw new StillframeException(ErrorCode.ERR, "the time to keep backups for cannot be negative");
        }
        Location location = Location.parse(call.uri(), call.keyFile());
        Series full = Series.starting(call.full(), term.time());
        Series incremental = call.incremental() == null ? null : Series.starting(call.incremental(), term.time());
        // Better to hear of a wrong destination or key file now than in the night.
        CompletableFuture<Void> listed = term.archives().run(location, Archive::list);
        return Futures.withTimeout(term.cluster().loop(), listed, CHECK_TIMEOUT, "listing " + location.uri())
                .handle((_, failure) -> {
                    if (failure != null) {
                        throw new StillframeException(
                                ErrorCode.ERR, Trouble.of(failure).reason());
                    }
                    return describe(add(call, location, full, incremental));
                });
    }

    private Schedule add(CreateSchedule call, Location location, Series full, @Nullable Series incremental) {
        for (Schedule other : all()) {
            if (other.location().uri().equals(location.uri())) {
                if (other.requestId() == call.requestId()) {
                    return other;
                }
                throw new StillframeException(
                        ErrorCode.ERR,
                        "schedule " + other.id() + " already backs up to " + location.uri() + ". Drop it first");
            }
        }
        if (all().size() >= SCHEDULES_MAX) {
            throw new StillframeException(ErrorCode.ERR, "there are " + SCHEDULES_MAX + " schedules. Drop one first");
        }
        Changes changes = leader.changes();
        Schedule schedule = new Schedule(
                ids.next(changes), call.requestId(), location, call.keepNanos(), full, incremental, 0, false);
        put(schedule, changes).commit();
        return schedule;
    }

    /** Dropping one twice succeeds, since the first answer may have been lost. */
    private CompletableFuture<Call.Ok> drop(long id) {
        if (id < 1 || id > ids.last()) {
            throw new StillframeException(ErrorCode.ERR, "there is no schedule " + id + "; `schedule list` shows them");
        }
        leader.changes().delete(schedules, Term.rowKey(id)).release(owner(id)).commit();
        pruning.forget(id);
        return completedFuture(new Call.Ok());
    }

    private void tick() {
        startDue(JobKind.FULL);
        startDue(JobKind.INCREMENTAL);
        for (Schedule schedule : all()) {
            String objection = schedule.chained() ? protections.diskObjection(schedule.lastSuccess()) : null;
            if (objection != null && schedule.incremental() != null) {
                Schedule unchained = schedule.withChain(schedule.lastSuccess(), false)
                        .withMissed(
                                JobKind.INCREMENTAL,
                                "incrementals have stopped, because " + objection
                                        + ". The schedule's next backup will be a full one");
                put(unchained, leader.changes()).release(owner(schedule.id())).commit();
            }
            pruning.runIfDue(schedule);
        }
    }

    private void startDue(JobKind kind) {
        long now = term.time();
        for (Schedule schedule : all()) {
            Series series = schedule.series(kind);
            if (series != null && series.next() <= now) {
                start(schedule.with(kind, series.after(now)), kind, series.next());
            }
        }
    }

    /** An incremental with nothing to follow becomes a full, which also gives a new schedule its first backup. */
    private void start(Schedule schedule, JobKind due, long dueAt) {
        boolean canFollow = schedule.chained() && schedule.lastSuccess() >= leader.gcThreshold();
        JobKind kind = canFollow ? due : JobKind.FULL;
        Job earlier = running(schedule).stream()
                .filter(job -> job.kind() == kind)
                .findFirst()
                .orElse(null);
        String skipped = "the " + due + " backup due at " + Timestamps.toInstant(dueAt) + " was skipped: ";
        if (earlier != null) {
            String why = skipped + "job " + earlier.id() + " has not ended";
            // A full that began for this same moment stands in for the incremental, and a broken chain keeps its
            // reason.
            boolean explained = kind != due && (earlier.startedAt() >= dueAt || schedule.missed() != null);
            put(explained ? schedule : schedule.withMissed(due, why), leader.changes())
                    .commit();
            return;
        }
        try {
            coordinator.create(
                    Order.scheduled(schedule.id(), kind, schedule.location()), put(schedule, leader.changes()));
        } catch (StillframeException refusal) {
            put(schedule.withMissed(due, skipped + refusal.getMessage()), leader.changes())
                    .commit();
        }
    }

    private void onJobEnd(Job job, Changes changes) {
        Schedule schedule = schedules.get(Term.rowKey(job.order().schedule()));
        if (schedule == null) {
            return;
        }
        if (job.state() == JobState.COMPLETE) {
            onSuccess(schedule, job, changes);
            return;
        }
        String why = "job " + job.id() + " (" + job.kind() + ") "
                + (job.error() == null ? "was cancelled" : "failed: " + job.error());
        // Passing troubles never fail a job, so the next incremental would only fail in the same way.
        boolean broken = job.kind() == JobKind.INCREMENTAL && job.state() == JobState.FAILED;
        put(
                schedule.withMissed(job.kind(), why).withChain(schedule.lastSuccess(), schedule.chained() && !broken),
                changes);
        if (broken) {
            changes.release(owner(schedule.id()));
        }
    }

    /** The protection moves on in the commit that ends the job, so there is no moment without one. */
    private void onSuccess(Schedule schedule, Job job, Changes changes) {
        long newest = Math.max(schedule.lastSuccess(), job.plan().asOf());
        Schedule next = schedule.withMissed(job.kind(), null).withChain(newest, true);
        put(schedule.chained() ? next : next.withMissed(JobKind.INCREMENTAL, null), changes);
        if (schedule.incremental() != null) {
            long expiresAt = term.time()
                    + leader.settings().get(Setting.HISTORY_MAX_HOLD).toNanos();
            changes.protect(new Protection(owner(schedule.id()), newest, expiresAt));
        }
        pruning.request(schedule.id());
    }

    private List<String> warnings() {
        List<String> warnings = new ArrayList<>();
        for (Schedule schedule : all()) {
            String name =
                    "schedule " + schedule.id() + " (" + schedule.location().uri() + ")";
            if (schedule.missed() != null) {
                warnings.add(name + " missed a backup: " + schedule.missed());
            }
            if (pruning.failure(schedule.id()) != null) {
                warnings.add(name + " could not delete old backups: " + pruning.failure(schedule.id()));
            }
        }
        return warnings;
    }

    private ScheduleInfo describe(Schedule schedule) {
        Series incremental = schedule.incremental();
        return new ScheduleInfo(
                schedule.id(),
                schedule.location().uri(),
                schedule.full().cron(),
                incremental == null ? null : incremental.cron(),
                TimeUnit.NANOSECONDS.toSeconds(schedule.keepNanos()),
                schedule.full().next(),
                incremental == null ? 0 : incremental.next(),
                schedule.lastSuccess(),
                running(schedule).stream().map(Job::id).toList(),
                schedule.missed());
    }

    private List<Job> running(Schedule schedule) {
        return coordinator.unfinished().stream()
                .filter(job -> job.order().schedule() == schedule.id())
                .toList();
    }

    private List<Schedule> all() {
        return List.copyOf(schedules.rows().values());
    }

    private Changes put(Schedule schedule, Changes changes) {
        return changes.put(schedules, Term.rowKey(schedule.id()), schedule);
    }

    private static String owner(long id) {
        return "schedule " + id;
    }
}
