package io.stillframe.backup.schedule;

import static java.util.Objects.requireNonNull;

import io.stillframe.backup.jobs.Term;
import io.stillframe.backup.tasks.Crew;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Each schedule's {@link Crew}. Only a schedule that merges looks for workers. */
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
        Crew crew = crews.computeIfAbsent(schedule.id(), _ -> new Crew(term, schedule.location(), schedule.merges()));
        crew.moveTo(schedule.location());
        return crew;
    }

    void advance() {
        for (long id : List.copyOf(crews.keySet())) {
            if (store.find(id) == null) {
                requireNonNull(crews.remove(id)).close();
            }
        }
        for (Schedule schedule : store.all()) {
            Crew crew = of(schedule);
            if (schedule.merges() && (!schedule.paused() || schedule.lastSuccess() > 0)) {
                crew.exchangeIfDue();
            }
        }
    }
}
