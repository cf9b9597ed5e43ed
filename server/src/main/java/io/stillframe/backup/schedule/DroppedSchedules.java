package io.stillframe.backup.schedule;

import io.stillframe.backup.jobs.state.KnownSaved;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.environment.Feature;
import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaTable;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** How far dropped schedules had saved, since their rounds leave no other trace in the cluster, and how often they ran. */
final class DroppedSchedules {
    private static final int REMEMBERED_MAX = 32;

    private static final String MOST_FREQUENT = "most-frequent";

    /** A dropped schedule for which no operator has yet named another. */
    record Unreplaced(long id, long gapNanos) {}

    private final Term term;
    private final MetaTable<Unreplaced> unreplaced;
    private final MetaTable<KnownSaved> table;

    DroppedSchedules(Term term) {
        this.term = term;
        this.unreplaced = term.leader().table("unreplaced-schedules.1", Unreplaced.class);
        this.table = term.leader().table("dropped-schedules.1", KnownSaved.class);
    }

    Stream<KnownSaved> sightings() {
        return table.rows().values().stream();
    }

    Optional<Unreplaced> unreplaced() {
        return Optional.ofNullable(unreplaced.get(MOST_FREQUENT));
    }

    /** Version 0.7.1 would leave the row in place when the schedule is replaced. */
    void awaitReplacement(Schedule schedule, Changes changes) {
        long gapNanos = schedule.longestGapNanos(term.time());
        if (term.cluster().has(Feature.SCHEDULE_POLICY)
                && unreplaced().filter(other -> other.gapNanos() <= gapNanos).isEmpty()) {
            changes.put(unreplaced, MOST_FREQUENT, new Unreplaced(schedule.id(), gapNanos));
        }
    }

    Changes noteReplaced(Changes changes) {
        return unreplaced().isPresent() ? changes.delete(unreplaced, MOST_FREQUENT) : changes;
    }

    /** Adds to the commit that drops the schedule. The one that reached least far makes room. */
    void add(long schedule, KnownSaved reached, Changes changes) {
        if (reached.asOf() == 0) {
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
