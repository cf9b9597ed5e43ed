package io.stillframe.backup.schedule;

import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import io.stillframe.backup.jobs.Coordinator;
import io.stillframe.backup.jobs.Job;
import io.stillframe.backup.jobs.Order;
import io.stillframe.backup.jobs.Term;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes schedules for operators, and speaks up when backups are not being made. */
final class ScheduleView {
    /** A cluster that was backed up by hand this recently is taken to be looked after. */
    private static final Duration BY_HAND_COUNTS_FOR = Duration.ofHours(25);

    private final Term term;
    private final Coordinator coordinator;
    private final ScheduleStore store;
    private final Pruning pruning;
    private final ContinuousSchedules continuous;
    private final MergingSchedules merging;
    private final Surveys surveys;

    ScheduleView(
            Term term,
            Coordinator coordinator,
            ScheduleStore store,
            Pruning pruning,
            ContinuousSchedules continuous,
            MergingSchedules merging,
            Surveys surveys) {
        this.surveys = surveys;
        this.merging = merging;
        this.continuous = continuous;
        this.term = term;
        this.coordinator = coordinator;
        this.store = store;
        this.pruning = pruning;
    }

    ScheduleCalls.ScheduleList list() {
        return new ScheduleCalls.ScheduleList(
                store.all().stream().map(this::describe).toList(), whyBackupsStopped());
    }

    ScheduleInfo describe(Schedule schedule) {
        Schedule.Series incremental = schedule.incremental();
        return new ScheduleInfo(
                schedule.id(),
                schedule.location().uri(),
                schedule.full().cron(),
                incremental == null ? null : incremental.cron(),
                TimeUnit.NANOSECONDS.toSeconds(schedule.keepNanos()),
                schedule.paused() ? 0 : schedule.full().next(),
                incremental == null || schedule.paused() ? 0 : incremental.next(),
                continuous.lastSuccess(schedule),
                coordinator.unfinishedOf(schedule.id()).stream().map(Job::id).toList(),
                schedule.missed(),
                schedule.paused(),
                schedule.continuous(),
                continuous.lagSeconds(schedule),
                merging.describe(schedule));
    }

    /** The greatest of any schedule that merges. */
    @Nullable
    Double unprovedSeconds() {
        return store.all().stream()
                .flatMap(schedule -> Stream.ofNullable(merging.describe(schedule)))
                .map(ScheduleCalls.Merging::unprovedSeconds)
                .filter(Objects::nonNull)
                .max(Double::compare)
                .orElse(null);
    }

    /** The greatest lag of any continuous schedule. */
    @Nullable
    Double lagSeconds() {
        return store.all().stream()
                .map(continuous::lagSeconds)
                .filter(Objects::nonNull)
                .max(Double::compare)
                .orElse(null);
    }

    List<String> warnings() {
        List<String> warnings = new ArrayList<>();
        String stopped = whyBackupsStopped();
        if (stopped != null) {
            warnings.add("the cluster is not being backed up: " + stopped);
        }
        for (Schedule schedule : store.all()) {
            if (schedule.paused() && stopped == null) {
                warnings.add(schedule + " is paused");
            }
            if (schedule.missed() != null) {
                warnings.add(schedule + " missed a backup: " + schedule.missed());
            }
            surveys.warning(schedule).ifPresent(warnings::add);
            warnings.addAll(continuous.warnings(schedule));
            warnings.addAll(merging.warnings(schedule));
            String trouble = pruning.trouble(schedule.id());
            if (trouble != null) {
                warnings.add(schedule + " " + trouble);
            }
            surveys.damage(schedule).ifPresent(damage -> warnings.add(schedule + " found that " + damage));
        }
        return warnings.stream().distinct().toList();
    }

    /** Null for a cluster that has never had a schedule or taken another's place, since nothing has stopped there. */
    private @Nullable String whyBackupsStopped() {
        List<Schedule> schedules = store.all();
        if (!schedules.isEmpty()) {
            return schedules.stream().allMatch(Schedule::paused)
                    ? "every schedule is paused. See `schedule list`, and run `schedule resume`"
                    : null;
        }
        List<Job> complete = coordinator.all().stream()
                .filter(job -> job.state() == JobState.COMPLETE)
                .toList();
        if (complete.stream().anyMatch(this::isRecentBackupByHand)) {
            return null;
        }
        if (store.lastId() > 0) {
            return "its last schedule was dropped. Run `schedule create`";
        }
        return complete.stream().anyMatch(job -> job.order().restoresAllKeys())
                ? "it was restored, and has no schedule. Run `schedule create`"
                : null;
    }

    private boolean isRecentBackupByHand(Job job) {
        return job.kind().isBackup()
                && job.order().schedule() == Order.BY_OPERATOR
                && term.time() - job.startedAt() < BY_HAND_COUNTS_FOR.toNanos();
    }
}
