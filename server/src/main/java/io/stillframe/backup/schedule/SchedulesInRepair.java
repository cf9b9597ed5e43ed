package io.stillframe.backup.schedule;

import io.stillframe.backup.jobs.JobCoordinator;
import io.stillframe.backup.jobs.JobsInRepair;
import io.stillframe.backup.work.Location;
import io.stillframe.meta.Changes;
import io.stillframe.protocol.Json;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** What a repair of ranges needs of the schedules, and does to them. */
public final class SchedulesInRepair {

    private final JobsInRepair jobs;
    private final ScheduleStore store;
    private final ContinuousSchedules continuous;

    SchedulesInRepair(JobCoordinator coordinator, ScheduleStore store, ContinuousSchedules continuous) {
        this.jobs = new JobsInRepair(coordinator);
        this.store = store;
        this.continuous = continuous;
    }

    /** The rows that keep the schedules of a refounded metadata group from pruning. */
    public static Map<String, byte[]> amendments(Map<String, byte[]> rows) {
        return rows.keySet().stream()
                .filter(name -> name.startsWith(ScheduleStore.SCHEDULES + "/"))
                .collect(Collectors.toMap(
                        name -> ScheduleStore.UNCONFIRMED + name.substring(ScheduleStore.SCHEDULES.length()),
                        _ -> Json.toBytes(true)));
    }

    /** The ids of those that would prune, had an operator confirmed them. */
    public List<Long> unconfirmed() {
        return store.all().stream()
                .filter(schedule -> schedule.keepNanos() > 0)
                .map(Schedule::id)
                .filter(store::isUnconfirmed)
                .toList();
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
        jobs.ledger().setPlanning(underWay);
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
