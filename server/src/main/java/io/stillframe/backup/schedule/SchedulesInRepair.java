package io.stillframe.backup.schedule;

import io.stillframe.backup.jobs.Coordinator;
import io.stillframe.backup.jobs.JobsInRepair;
import io.stillframe.backup.work.Location;
import io.stillframe.meta.Changes;
import java.util.List;

/** What a repair of ranges needs of the schedules, and does to them. */
public final class SchedulesInRepair {

    private final JobsInRepair jobs;
    private final ScheduleStore store;
    private final ContinuousSchedules continuous;

    SchedulesInRepair(Coordinator coordinator, ScheduleStore store, ContinuousSchedules continuous) {
        this.jobs = new JobsInRepair(coordinator);
        this.store = store;
        this.continuous = continuous;
    }

    public JobsInRepair jobs() {
        return jobs;
    }

    /** Without those of schedules that came with a restore, and have never run here. */
    public List<Location> collections() {
        return store.all().stream()
                .filter(schedule -> !schedule.paused() || schedule.lastSuccess() > 0)
                .map(Schedule::location)
                .toList();
    }

    /** While this is set, no round runs and no backup begins. */
    public void setPlanning(boolean underWay) {
        jobs.windows().setPlanning(underWay);
        continuous.advance();
    }

    /** Has each schedule whose rounds would need earlier history go on from a full. */
    public void unchainBefore(long historyFrom, Changes changes) {
        for (Schedule schedule : store.all()) {
            if (schedule.chained() && store.reachOf(schedule).folded() < historyFrom) {
                store.put(schedule.withChained(false), changes);
            }
            store.doubt(schedule.id());
        }
    }
}
