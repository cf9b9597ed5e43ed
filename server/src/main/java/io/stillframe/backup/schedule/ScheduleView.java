package io.stillframe.backup.schedule;

import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import io.stillframe.backup.jobs.JobCoordinator;
import io.stillframe.backup.jobs.state.Job;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes schedules for operators, and speaks up when backups are not being made. */
final class ScheduleView {
    private final JobCoordinator coordinator;
    private final ScheduleStore store;
    private final Pruning pruning;
    private final ContinuousSchedules continuous;
    private final MergingSchedules merging;
    private final Surveys surveys;
    private final BorrowedFulls borrowed;
    private final Lapses lapses;
    private final Copies copies;
    private final ScheduledDrills drills;

    ScheduleView(
            Lapses lapses,
            Copies copies,
            ScheduledDrills drills,
            JobCoordinator coordinator,
            ScheduleStore store,
            Pruning pruning,
            ContinuousSchedules continuous,
            MergingSchedules merging,
            Surveys surveys,
            BorrowedFulls borrowed) {
        this.borrowed = borrowed;
        this.surveys = surveys;
        this.merging = merging;
        this.continuous = continuous;
        this.lapses = lapses;
        this.copies = copies;
        this.drills = drills;
        this.coordinator = coordinator;
        this.store = store;
        this.pruning = pruning;
    }

    ScheduleCalls.ScheduleList list() {
        return new ScheduleCalls.ScheduleList(
                store.all().stream().map(this::describe).toList(),
                hasRejoined() ? null : lapses.whyBackupsStopped(),
                standby());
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
                hasRejoined() ? null : continuous.lagSeconds(schedule),
                merging.describe(schedule),
                drills.describe(schedule),
                hasRejoined() ? 0 : lapses.overdueSeconds(schedule),
                surveys.keyId(schedule),
                schedule.options(),
                copies.describe(schedule),
                borrowed.describe(schedule),
                hasRejoined() ? List.of() : warnings(schedule));
    }

    /** The greatest of any schedule that merges. */
    @Nullable
    Double unprovedSeconds() {
        return inUse().flatMap(schedule -> Stream.ofNullable(merging.describe(schedule)))
                .map(ScheduleCalls.Merging::unprovedSeconds)
                .filter(Objects::nonNull)
                .max(Double::compare)
                .orElse(null);
    }

    /** The greatest lag of any continuous schedule. */
    @Nullable
    Double lagSeconds() {
        return inUse().map(continuous::lagSeconds)
                .filter(Objects::nonNull)
                .max(Double::compare)
                .orElse(null);
    }

    List<String> warnings() {
        if (hasRejoined()) {
            return List.of();
        }
        List<String> warnings = new ArrayList<>();
        lapses.warning().ifPresent(warnings::add);
        boolean stopped = lapses.whyBackupsStopped() != null;
        for (Schedule schedule : store.all()) {
            if (schedule.paused() && !stopped) {
                warnings.add(schedule + " is paused");
            }
            warnings.addAll(warnings(schedule));
        }
        return warnings;
    }

    private List<String> warnings(Schedule schedule) {
        List<String> warnings = new ArrayList<>();
        if (schedule.missed() != null) {
            warnings.add(schedule + " missed a backup: " + schedule.missed());
        }
        surveys.warning(schedule).ifPresent(warnings::add);
        surveys.keyChange(schedule).ifPresent(warnings::add);
        borrowed.warning(schedule).ifPresent(warnings::add);
        warnings.addAll(continuous.warnings(schedule));
        warnings.addAll(merging.warnings(schedule));
        warnings.addAll(copies.warnings(schedule));
        drills.warnings(schedule).forEach(warning -> warnings.add(schedule + " " + warning));
        pruning.troubles(schedule).forEach(trouble -> warnings.add(schedule + " " + trouble));
        surveys.damage(schedule).ifPresent(damage -> warnings.add(schedule + " found that " + damage));
        return warnings.stream().distinct().toList();
    }

    private Stream<Schedule> inUse() {
        return hasRejoined() ? Stream.of() : store.all().stream();
    }

    /** A former source keeps its schedules for its next promotion. Until then no backup is due from it. */
    private boolean hasRejoined() {
        return coordinator.unfinished().stream().anyMatch(job -> job.order().hasRejoined());
    }

    private @Nullable JobState standby() {
        return coordinator.all().stream()
                .filter(job -> job.order().restoresAllKeys())
                .max(Comparator.comparingLong(Job::id))
                .filter(job -> job.order().mode().follows())
                .map(Job::state)
                .orElse(null);
    }
}
