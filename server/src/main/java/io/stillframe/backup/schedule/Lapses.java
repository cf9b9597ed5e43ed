package io.stillframe.backup.schedule;

import io.stillframe.backup.api.JobState;
import io.stillframe.backup.jobs.JobCoordinator;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.Order;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.protocol.Timestamps;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells when backups that an operator counts on are not being made. See journal/no-silent-failure.md. */
final class Lapses {
    /** A cluster that is backed up this often is taken to be looked after. */
    private static final Duration DAILY = Duration.ofHours(25);

    /** A backup that is no later than this is just being made. */
    static final Duration ON_TIME = Duration.ofMinutes(1);

    /** A backup's timestamp may be slightly before the time at which its run fell due. */
    private static final Duration CLOCK_MARGIN = Duration.ofSeconds(5);

    /** The most frequent schedule has ended, and the next most frequent is far rarer. */
    private record Thinning(String ended, Schedule left, long gapNanos) {
        @Override
        public String toString() {
            return ended + ", and schedule " + left.id() + " next runs at " + Timestamps.toInstant(left.nextRun())
                    + ". Resume or replace the first. If the second is enough, drop the first and then run `schedule resume "
                    + left.id() + "`";
        }
    }

    private final Term term;
    private final JobCoordinator coordinator;
    private final ScheduleStore store;
    private final ContinuousSchedules continuous;

    Lapses(Term term, JobCoordinator coordinator, ScheduleStore store, ContinuousSchedules continuous) {
        this.term = term;
        this.coordinator = coordinator;
        this.store = store;
        this.continuous = continuous;
    }

    /** For how long a backup has been due that would be later than all that the schedule can restore. */
    double overdueSeconds(Schedule schedule) {
        long newest = continuous.newestRestorable(schedule);
        long since = Math.max(newest > 0 ? newest : beganAt(schedule), schedule.retimedAt());
        long due = schedule.continuous() || (newest == 0 && schedule.createdAt() == 0)
                ? since
                : schedule.firstRunAfter(since + (newest > 0 ? CLOCK_MARGIN.toNanos() : 0));
        return Duration.ofNanos(Math.max(0, term.time() - due)).toMillis() / 1e3;
    }

    /** Null for a cluster that has never had a schedule or taken another's place, since nothing has stopped there. */
    @Nullable
    String whyBackupsStopped() {
        List<Schedule> schedules = store.all();
        if (!schedules.isEmpty() && schedules.stream().allMatch(Schedule::paused)) {
            return "every schedule is paused. See `schedule list`, and run `schedule resume`";
        }
        List<Job> complete = coordinator.all().stream()
                .filter(job -> job.state() == JobState.COMPLETE)
                .toList();
        if (complete.stream().anyMatch(this::isRecentBackupByHand)) {
            return null;
        }
        boolean isLoading = coordinator.unfinished().stream().anyMatch(Job::isServing);
        if (isLoading && !schedules.isEmpty() && schedules.stream().allMatch(schedule -> schedule.lastSuccess() == 0)) {
            return "no schedule has borrowed a full, and none can be exported until the restore has loaded all keys";
        }
        if (!schedules.isEmpty()) {
            return thinning()
                    .filter(thinning -> thinning.gapNanos() > DAILY.toNanos())
                    .map(Thinning::toString)
                    .orElse(null);
        }
        if (store.lastId() > 0) {
            return "its last schedule was dropped. Run `schedule create`";
        }
        return complete.stream().anyMatch(job -> job.order().restoresAllKeys()) || isLoading
                ? "it was restored, and has no schedule. Run `schedule create`"
                : null;
    }

    Optional<String> warning() {
        return Optional.ofNullable(whyBackupsStopped())
                .map(why -> "the cluster is not being backed up: " + why)
                .or(() -> thinning().map(thinning -> "the cluster is backed up less often than before: " + thinning));
    }

    private Optional<Thinning> thinning() {
        long now = term.time();
        Stream<Thinning> ofAnyLeft = store.all().stream()
                .filter(schedule -> !schedule.paused())
                .min(Comparator.comparingLong(schedule -> schedule.longestGapNanos(now)))
                .stream()
                .flatMap(left -> {
                    long gapNanos = left.longestGapNanos(now);
                    Stream<String> paused = store.all().stream()
                            .filter(other -> other.paused() && other.longestGapNanos(now) < gapNanos / 2)
                            .map(other -> "schedule " + other.id() + " is paused");
                    Stream<String> dropped = store.unreplaced().stream()
                            .filter(other -> other.gapNanos() < gapNanos / 2)
                            .map(other -> "schedule " + other.id() + " was dropped");
                    return Stream.concat(paused, dropped).map(ended -> new Thinning(ended, left, gapNanos));
                });
        return ofAnyLeft.findFirst();
    }

    /** A schedule that came with a restore has no time of creation. */
    private long beganAt(Schedule schedule) {
        long began = schedule.createdAt() > 0
                ? schedule.createdAt()
                : coordinator.ledger().breaks().recoveredAt();
        return began > 0
                ? began
                : coordinator.all().stream().mapToLong(Job::startedAt).reduce(term.time(), Math::min);
    }

    private boolean isRecentBackupByHand(Job job) {
        return job.kind().isBackup()
                && job.order().schedule() == Order.BY_OPERATOR
                && term.time() - job.startedAt() < DAILY.toNanos();
    }
}
