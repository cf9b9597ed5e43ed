package io.stillframe.backup.schedule;

import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.jobs.Chore;
import io.stillframe.backup.jobs.Coordinator;
import io.stillframe.backup.jobs.Job;
import io.stillframe.backup.jobs.Order;
import io.stillframe.backup.jobs.Protections;
import io.stillframe.backup.jobs.Term;
import io.stillframe.backup.schedule.Schedule.Series;
import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaLeader;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import java.time.Duration;
import java.util.Objects;

/**
 * Starts each schedule's backups. A schedule runs at most one full and one incremental at a time, so incrementals go
 * on during a long full, and a run that falls due while the last is unfinished is skipped and reported.
 */
public final class Scheduler {
    private static final Duration TICK = Duration.ofMillis(500);
    private static final Duration ROUND_TICK = Duration.ofMillis(100);
    private static final String NEXT_IS_FULL = ". The schedule's next backup will be a full one";

    private final Term term;
    private final MetaLeader leader;
    private final Coordinator coordinator;
    private final Protections protections;
    private final ScheduleStore store;
    private final Pruning pruning;
    private final ContinuousSchedules continuous;

    private Scheduler(Term term, Coordinator coordinator, ScheduleStore store) {
        this.term = term;
        this.leader = term.leader();
        this.coordinator = coordinator;
        this.protections = new Protections(term, coordinator.times());
        this.store = store;
        this.continuous = new ContinuousSchedules(term, coordinator, store);
        this.pruning = new Pruning(term, coordinator, store);
    }

    /** Runs the jobs and the schedules, and answers the calls about them, until the term ends. */
    public static void start(Term term) {
        ScheduleStore store = new ScheduleStore(term);
        Coordinator coordinator = Coordinator.start(term, store);
        Scheduler scheduler = new Scheduler(term, coordinator, store);
        ScheduleView view =
                new ScheduleView(term, coordinator, scheduler.store, scheduler.pruning, scheduler.continuous);
        // The last coordinator may have been in the middle of it.
        store.all().stream()
                .filter(schedule -> schedule.lastSuccess() > 0)
                .forEach(schedule -> scheduler.pruning.request(schedule.id()));
        coordinator.onJobEnd(scheduler::onJobEnd);
        Chore<Schedule> ticking = new Chore<>(schedule -> "schedule " + schedule.id(), scheduler::tick);
        term.leader().repeat(TICK, () -> ticking.runFor(store.all()));
        term.leader().repeat(TICK, scheduler.pruning::forgetDropped);
        term.leader().repeat(ROUND_TICK, scheduler.continuous::advance);
        term.leader().reportBackupLag(view::lagSeconds);
        term.leader().addWarnings(ticking::warnings);
        term.leader().addWarnings(view::warnings);
        new ScheduleDesk(term, scheduler.store, view).open();
    }

    private void tick(Schedule schedule) {
        startIfDue(schedule, JobKind.FULL);
        startIfDue(current(schedule), JobKind.INCREMENTAL);
        startIfRoundsCannotGoOn(current(schedule));
        letGoIfDisksAreFull(current(schedule));
        pruning.runIfDue(current(schedule));
    }

    private Schedule current(Schedule earlier) {
        return Objects.requireNonNull(store.find(earlier.id()));
    }

    /** Rounds need only the last few minutes, so a schedule that has them gives up the folding, and not its chain. */
    private void letGoIfDisksAreFull(Schedule schedule) {
        String objection = schedule.chained() ? protections.diskObjection(schedule.heldFrom()) : null;
        if (objection == null || schedule.incremental() == null) {
            return;
        }
        if (!roundsKeepChain(schedule)) {
            String why = "incrementals have stopped, because " + objection + NEXT_IS_FULL;
            store.unchain(schedule.withMissed(JobKind.INCREMENTAL, why), leader.changes())
                    .commit();
        } else if (continuous.neededFrom(schedule) > schedule.heldFrom()) {
            holdOnlyForRounds(schedule, leader.changes()).commit();
        }
    }

    /** Whether its rounds still have a chain to add to, and the history since the last of them may be kept. */
    private boolean roundsKeepChain(Schedule schedule) {
        return continuous.hasChain(schedule)
                && (continuous.keepsUp(schedule)
                        || (protections.isShortOfSpace()
                                && protections.isWithinRetention(
                                        store.reachOf(schedule).saved())));
    }

    private Changes holdOnlyForRounds(Schedule schedule, Changes changes) {
        Schedule moved = schedule.withSuccess(schedule.lastSuccess(), continuous.neededFrom(schedule));
        // A hold that has outlasted history.max-hold is gone, and its history with it.
        if (historyFor(moved) >= leader.gcThreshold()) {
            store.protect(moved, historyFor(moved), changes);
        }
        return store.put(moved, changes);
    }

    private long historyFor(Schedule schedule) {
        return coordinator.times().historyFor(schedule.heldFrom());
    }

    private void startIfDue(Schedule schedule, JobKind kind) {
        long now = term.time();
        Series series = schedule.series(kind);
        if (series != null && series.next() <= now && !schedule.paused()) {
            start(schedule.with(kind, series.after(now)), kind, series.next());
        }
    }

    private void startIfRoundsCannotGoOn(Schedule schedule) {
        JobKind kind = kindFor(schedule, JobKind.INCREMENTAL);
        boolean underWay = coordinator.unfinishedOf(schedule.id()).stream().anyMatch(job -> job.kind() == kind);

        if (!underWay && continuous.takeNeedForJob(schedule, kind)) {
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
            store.save(explained ? schedule : schedule.withMissed(due, why));
            return;
        }
        try {
            coordinator.create(
                    Order.scheduled(schedule.id(), kind, schedule.location()), store.put(schedule, leader.changes()));
        } catch (StillframeException refusal) {
            store.save(schedule.withMissed(due, skipped + refusal.getMessage()));
        }
    }

    private void onJobEnd(Job job, Changes changes) {
        Schedule schedule = store.find(job.order().schedule());
        if (schedule == null) {
            return;
        }
        if (job.state() == JobState.COMPLETE) {
            onSuccess(schedule, job, changes);
            return;
        }
        String why = "job " + job.id() + " (" + job.kind() + ") "
                + (job.error() == null ? "was cancelled" : "failed: " + job.error());
        if (job.kind() != JobKind.INCREMENTAL || job.state() != JobState.FAILED) {
            store.put(schedule.withMissed(job.kind(), why), changes);
        } else if (roundsKeepChain(schedule)) {
            holdOnlyForRounds(schedule.withMissed(job.kind(), why), changes);
        } else {
            // Passing troubles never fail a job, so the next incremental would only fail in the same way.
            store.unchain(schedule.withMissed(job.kind(), why + NEXT_IS_FULL), changes);
        }
    }

    /**
     * The protection moves on in the commit that ends the job, so there is no moment without one. A full leaves it
     * where it is, since the time between the last incremental and that full is still to be saved.
     */
    private void onSuccess(Schedule schedule, Job job, Changes changes) {
        long asOf = job.plan().asOf();
        boolean leavesGap =
                job.kind() == JobKind.FULL && schedule.chained() && historyFor(schedule) >= leader.gcThreshold();
        Schedule next = schedule.withMissed(job.kind(), null)
                .withSuccess(
                        Math.max(schedule.lastSuccess(), asOf),
                        leavesGap ? schedule.heldFrom() : Math.max(schedule.coveredTo(), asOf));
        store.put(schedule.chained() ? next : next.withMissed(JobKind.INCREMENTAL, null), changes);
        if (schedule.incremental() != null && !leavesGap) {
            store.protect(next, historyFor(next), changes);
        }
        if (schedule.continuous() && !schedule.chained() && schedule.lastSuccess() > 0) {
            continuous.noteGap(schedule.id());
        }
        continuous.allowJob(schedule.id());
        pruning.request(schedule.id());
    }
}
