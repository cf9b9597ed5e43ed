package io.stillframe.backup.schedule;

import io.stillframe.backup.jobs.Sighting;
import io.stillframe.backup.jobs.Term;
import io.stillframe.environment.Release;
import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaTable;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.Stream;

/** How far dropped schedules had saved. Their rounds leave no other trace in the cluster. */
final class DroppedSchedules {
    private static final int REMEMBERED_MAX = 32;

    private final Term term;
    private final MetaTable<Sighting> table;

    DroppedSchedules(Term term) {
        this.term = term;
        this.table = term.leader().table("dropped-schedules.1", Sighting.class);
    }

    Stream<Sighting> sightings() {
        return table.rows().values().stream();
    }

    /** Adds to the commit that drops the schedule. The one that reached least far makes room. */
    void add(long schedule, Sighting reached, Changes changes) {
        if (reached.asOf() == 0 || !term.cluster().hasReached(Release.V0_7_1)) {
            return;
        }
        table.rows().entrySet().stream()
                .sorted(Comparator.comparingLong(row -> -row.getValue().asOf()))
                .skip(REMEMBERED_MAX - 1)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(key -> changes.delete(table, key));
        changes.put(table, Term.rowKey(schedule), reached);
    }
}
