package io.stillframe.backup.schedule;

import static java.util.Objects.requireNonNull;

import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.tasks.Crew;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/** Each schedule's {@link Crew}. Only a schedule that merges or drills looks for workers. */
final class Crews {
    private final Term term;
    private final ScheduleStore store;
    private final Map<Long, Crew> crews = new TreeMap<>();

    Crews(Term term, ScheduleStore store) {
        this.term = term;
        this.store = store;
        term.leader().ended().whenComplete((_, _) -> crews.values().forEach(Crew::close));
    }

    Crew of(Schedule schedule) {
        Crew crew = crews.computeIfAbsent(schedule.id(), _ -> new Crew(term, schedule.location()));
        crew.moveTo(schedule.location());
        crew.useWorkers(usesWorkers(schedule), crews.values());
        return crew;
    }

    /** A job goes on when its schedule is dropped. */
    Crew of(Job job) {
        Schedule schedule = store.find(job.order().schedule());
        if (schedule != null) {
            return of(schedule);
        }
        Crew crew = crews.computeIfAbsent(
                job.order().schedule(), _ -> new Crew(term, job.order().collection()));
        crew.useWorkers(true, crews.values());
        return crew;
    }

    private static boolean usesWorkers(Schedule schedule) {
        return schedule.merges() || schedule.policy().drill() != null;
    }

    void advance(LongPredicate hasMergeJob) {
        // These go first, since the job of a dropped schedule may have an earlier key than the workers.
        for (Schedule schedule : store.all()) {
            Crew crew = of(schedule);
            if (usesWorkers(schedule) && (!schedule.paused() || schedule.lastSuccess() > 0)) {
                crew.exchangeIfDue();
            }
        }
        for (long id : List.copyOf(crews.keySet())) {
            if (store.find(id) != null) {
                continue;
            }
            if (hasMergeJob.test(id)) {
                requireNonNull(crews.get(id)).exchangeIfDue();
            } else {
                requireNonNull(crews.remove(id)).close();
            }
        }
    }
}
