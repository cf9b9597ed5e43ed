package io.stillframe.backup.schedule;

import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.jobs.Chore;
import io.stillframe.backup.jobs.JobCoordinator;
import io.stillframe.backup.jobs.Succession;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.Order;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.schedule.Schedule.Series;
import io.stillframe.backup.switchover.SwitchoverService;
import io.stillframe.backup.work.Location;
import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaLeader;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Starts each schedule's backups. A schedule runs at most one full and one incremental at a time, so incrementals go
 * on during a long full, and a run that falls due while the last is unfinished is skipped and reported.
 */
public final class Scheduler {
    private static final Duration TICK = Duration.ofMillis(500);
    private static final Duration ROUND_TICK = Duration.ofMillis(100);

    /** A run that the last coordinator has just started may still lie ahead by this one's clock. */
    private static final Duration CLOCK_MARGIN = Duration.ofSeconds(10);

    private final Term term;
    private final MetaLeader leader;
    private final JobCoordinator coordinator;
    private final ScheduleStore store;
    private final DeletionPermits permits;
    private final Pruning pruning;
    private final ContinuousSchedules continuous;
    private final HeldHistory held;
    private final Surveys surveys;
    private final BorrowedFulls borrowed;
    private final MergingSchedules merging;
    private final ScheduledDrills drills;

    /** The schedules whose next runs this term has checked. */
    private final Set<Long> retimed = new HashSet<>();

    private Scheduler(Term term, JobCoordinator coordinator, ScheduleStore store, Crews crews, CrewMerger merger) {
        this.term = term;
        this.leader = term.leader();
        this.coordinator = coordinator;
        this.store = store;
        this.continuous = new ContinuousSchedules(term, coordinator, store, crews);
        this.held = new HeldHistory(term, coordinator.times(), store, continuous);
        this.borrowed = new BorrowedFulls(term, coordinator, store);
        this.surveys = new Surveys(term, coordinator, store, held, continuous, borrowed);
        this.permits = new DeletionPermits(term, store);
        this.pruning = new Pruning(term, coordinator, store, crews, permits);
        this.merging = new MergingSchedules(term, coordinator, store, crews, merger, pruning, continuous);
        this.drills = new ScheduledDrills(term, coordinator, store, crews, continuous);
    }

    /** Runs the jobs and the schedules, and answers the calls about them, until the term ends. */
    public static SchedulesInRepair start(Term term) {
        ScheduleStore store = new ScheduleStore(term);
        Crews crews = new Crews(term, store);
        CrewMerger merger = new CrewMerger(term, store, crews);
        JobCoordinator coordinator = JobCoordinator.start(term, store, merger);
        Scheduler scheduler = new Scheduler(term, coordinator, store, crews, merger);
        Lapses lapses = new Lapses(term, coordinator, store, scheduler.continuous);
        Copies copies = new Copies(term, store, scheduler.continuous, scheduler.permits, scheduler.pruning::stewardOf);
        ScheduleView view = new ScheduleView(
                lapses,
                copies,
                scheduler.drills,
                coordinator,
                scheduler.store,
                scheduler.pruning,
                scheduler.continuous,
                scheduler.merging,
                scheduler.surveys,
                scheduler.borrowed);
        store.all().forEach(schedule -> store.doubt(schedule.id()));
        // The last coordinator may have been in the middle of it.
        store.all().stream()
                .filter(schedule -> schedule.lastSuccess() > 0)
                .forEach(schedule -> scheduler.pruning.request(schedule.id()));
        coordinator.onJobEnd(scheduler::onJobEnd);
        Chore<Schedule> ticking = new Chore<>(schedule -> "schedule " + schedule.id(), scheduler::tick);
        term.repeatWithTime(TICK, () -> ticking.runFor(store.all()));
        term.repeatWithTime(TICK, scheduler.pruning::forgetDropped);
        term.repeatWithTime(ROUND_TICK, scheduler.continuous::advance);
        term.repeatWithTime(ROUND_TICK, copies::advance);
        term.leader().repeat(ROUND_TICK, scheduler.permits::advance);
        term.repeatWithTime(
                ROUND_TICK,
                () -> crews.advance(id -> scheduler.merging.jobOf(id).isPresent()));
        term.repeatWithTime(TICK, scheduler.merging::advanceAll);
        term.repeatWithTime(TICK, scheduler.drills::advance);
        term.leader().reportBackupLag(view::lagSeconds);
        term.leader().reportUnprovedAge(view::unprovedSeconds);
        term.leader().addWarnings(ticking::warnings);
        term.leader().addWarnings(view::warnings);
        Alterations alterations = new Alterations(
                term, store, scheduler.held, scheduler.continuous, scheduler.merging, scheduler.pruning, lapses);
        new ScheduleDesk(
                        term,
                        store,
                        view,
                        alterations,
                        copies,
                        scheduler.permits,
                        scheduler.borrowed,
                        coordinator.relays()::isFollowing)
                .open();
        SwitchoverService.lead(term, coordinator, store);
        Succession.start(term, scheduler::collectionsInUse);
        return new SchedulesInRepair(coordinator, store, scheduler.continuous);
    }

    private Stream<Location> collectionsInUse() {
        return Stream.concat(
                store.all().stream().filter(schedule -> !schedule.paused()).map(Schedule::location),
                coordinator.unfinished().stream()
                        .filter(job -> !job.paused())
                        .flatMap(job -> Stream.ofNullable(job.order().location())));
    }

    private void tick(Schedule schedule) {
        saveBeforeLettingGo(schedule);
        held.keepUpToDate(current(schedule));
        if (retimed.add(schedule.id())) {
            bringForward(current(schedule), JobKind.FULL);
            bringForward(current(schedule), JobKind.INCREMENTAL);
        }
        startIfDue(current(schedule), JobKind.FULL);
        startIfDue(current(schedule), JobKind.INCREMENTAL);
        startIfRoundsCannotGoOn(current(schedule));
        if (merging.takeNeedForExport(current(schedule))) {
            start(current(schedule), JobKind.FULL, term.time());
        }
        merging.advance(current(schedule));
        surveys.runIfDue(current(schedule));
        pruning.runIfDue(current(schedule), drills.neededFrom(schedule));
    }

    private Schedule current(Schedule earlier) {
        return Objects.requireNonNull(store.find(earlier.id()));
    }

    /** An earlier release may have read the timetable as naming fewer times. */
    private void bringForward(Schedule schedule, JobKind kind) {
        Series series = schedule.series(kind);
        if (series != null) {
            Series fresh = series.after(term.time() + CLOCK_MARGIN.toNanos());
            if (fresh.next() < series.next()) {
                store.save(schedule.with(kind, fresh));
            }
        }
    }

    private void startIfDue(Schedule schedule, JobKind kind) {
        long now = term.time();
        Series series = schedule.series(kind);
        // A full from after a switchover's last write would pass for the backup of that write, whose moment it lacks.
        boolean waits =
                kind == JobKind.FULL && coordinator.ledger().clusterFence().isOfSwitchover();
        if (series != null && series.next() <= now && !schedule.paused() && !waits) {
            start(schedule.with(kind, series.after(now)), kind, series.next());
        }
    }

    private void saveBeforeLettingGo(Schedule schedule) {
        if (!isUnderWay(schedule, JobKind.INCREMENTAL) && held.takeLastChance(schedule)) {
            start(schedule, JobKind.INCREMENTAL, term.time());
        }
    }

    private boolean isUnderWay(Schedule schedule, JobKind kind) {
        return coordinator.unfinishedOf(schedule.id()).stream().anyMatch(job -> job.kind() == kind);
    }

    private void startIfRoundsCannotGoOn(Schedule schedule) {
        JobKind kind = kindFor(schedule, JobKind.INCREMENTAL);
        if (!isUnderWay(schedule, kind) && continuous.takeNeedForJob(schedule, kind)) {
            start(schedule, JobKind.INCREMENTAL, term.time());
        }
    }

    /** An incremental with nothing to follow becomes a full, which also gives a new schedule its first backup. */
    private JobKind kindFor(Schedule schedule, JobKind due) {
        long reached = Math.max(schedule.lastSuccess(), store.reachOf(schedule).saved());
        return schedule.chained() && reached >= leader.gcThreshold() ? due : JobKind.FULL;
    }

    private void start(Schedule schedule, JobKind due, long dueAt) {
        JobKind kind = kindFor(schedule, due);
        Job earlier = coordinator.unfinishedOf(schedule.id()).stream()
                .filter(job -> job.kind() == kind)
                .findFirst()
                .orElse(null);
        String skipped = "the " + due + " backup due at " + Timestamps.toInstant(dueAt) + " was skipped: ";
        if (earlier != null) {
            String why = skipped + "job " + earlier.id() + " has not ended";
            // A full that began for this same moment stands in for the incremental, and a broken chain keeps its
            // reason.
            boolean explained = kind != due && (earlier.startedAt() >= dueAt || schedule.missed() != null);
            store.save(explained ? schedule : schedule.withMissed(due, why, term.time()));
            return;
        }
        if (due == JobKind.FULL
                && kindFor(schedule, JobKind.INCREMENTAL) != JobKind.FULL
                && merging.mergesNext(schedule)) {
            merging.start(schedule, dueAt);
            return;
        }
        try {
            coordinator.create(
                    Order.scheduled(schedule.id(), kind, schedule.location()), store.put(schedule, leader.changes()));
        } catch (StillframeException refusal) {
            store.save(schedule.withMissed(due, skipped + refusal.getMessage(), term.time()));
        }
    }

    private void onJobEnd(Job job, Changes changes) {
        if (job.kind() == JobKind.MERGE) {
            merging.onEnd(job, changes);
            return;
        }
        Schedule schedule = store.find(job.order().schedule());
        if (schedule == null) {
            return;
        }
        store.doubt(schedule.id());
        if (job.state() == JobState.COMPLETE) {
            onSuccess(schedule, job, changes);
            return;
        }
        if (borrowed.precedesBirth(job)) {
            return;
        }
        String why = "job " + job.id() + " (" + job.kind() + ") "
                + (job.error() == null ? "was cancelled" : "failed: " + job.error());
        store.put(schedule.withMissed(job.kind(), why, term.time()), changes);
    }

    /**
     * Notes what the job itself has added, so that neither the hold nor the next run waits for a survey. A job that starts
     * later than the hold does not move it, since the time between is still to be saved.
     */
    private void onSuccess(Schedule schedule, Job job, Changes changes) {
        long asOf = job.asOf();
        Schedule next = schedule.madeUpFor(job.kind(), job.startedAt()).withSuccess(asOf);
        boolean joinsOn = job.backup().holdsHistory() && job.backup().oldest() <= schedule.heldFrom();
        if (joinsOn || schedule.lastSuccess() == 0 || held.hasLost(schedule)) {
            next = next.withCoveredTo(Math.max(schedule.heldFrom(), asOf), term.time());
        }
        if (!schedule.chained() && schedule.continuesAt(job.order().collection())) {
            next = next.withChained(true).madeUpFor(JobKind.INCREMENTAL, term.time());
            store.putReach(schedule, store.reachOf(schedule).atLeast(asOf), changes);
            if (schedule.continuous() && schedule.lastSuccess() > 0) {
                continuous.noteGap(schedule.id());
            }
        }
        if (next.incremental() != null && (endedEarly(job) || endedAtEarlierMerge(job))) {
            next = next.with(JobKind.INCREMENTAL, next.incremental().dueAt(term.time()));
        }
        held.put(next, changes);
        if (job.kind() == JobKind.FULL) {
            merging.onExported(schedule);
        }
        continuous.allowJob(schedule.id());
        pruning.request(schedule.id());
    }

    private boolean endedAtEarlierMerge(Job job) {
        return coordinator.all().stream()
                .anyMatch(merge ->
                        merge.kind() == JobKind.MERGE && merge.order().asOf() == job.asOf() && merge.id() < job.id());
    }

    private boolean endedEarly(Job job) {
        return coordinator.times().earlyEnd(job.backup().oldest(), term.time()).equals(OptionalLong.of(job.asOf()));
    }
}
