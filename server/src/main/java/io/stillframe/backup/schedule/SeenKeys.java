package io.stillframe.backup.schedule;

import io.stillframe.backup.jobs.state.Term;
import io.stillframe.environment.Feature;
import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaTable;
import io.stillframe.protocol.Timestamps;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Remembers the key of each schedule's collection, so that every operator learns of a change, whoever has made it and however. */
final class SeenKeys {
    /** Long enough for a daily look at {@code status}. */
    private static final Duration CHANGE_NAMED_FOR = Duration.ofHours(25);

    record Seen(String keyId, long since, @Nullable String formerKeyId) {}

    private final Term term;
    private final ScheduleStore store;
    private final MetaTable<Seen> rows;

    SeenKeys(Term term, ScheduleStore store) {
        this.term = term;
        this.store = store;
        this.rows = term.leader().table("seen-keys.1", Seen.class);
    }

    /** It also forgets the schedules that have been dropped. */
    void note(long schedule, String keyId) {
        Seen last = rows.get(Term.rowKey(schedule));
        if ((last != null && last.keyId().equals(keyId))
                || !term.cluster().has(Feature.SEEN_KEYS)
                || term.leader().ended().isDone()) {
            return;
        }
        Changes changes = term.leader().changes();
        rows.rows().keySet().stream()
                .filter(key -> store.all().stream()
                        .noneMatch(each -> Term.rowKey(each.id()).equals(key)))
                .toList()
                .forEach(key -> changes.delete(rows, key));
        changes.put(rows, Term.rowKey(schedule), new Seen(keyId, term.time(), last == null ? null : last.keyId()))
                .commit();
    }

    Optional<String> warning(Schedule schedule) {
        return Optional.ofNullable(rows.get(Term.rowKey(schedule.id())))
                .filter(seen -> seen.formerKeyId() != null && term.time() - seen.since() < CHANGE_NAMED_FOR.toNanos())
                .map(seen ->
                        "%s found at %s that its collection's key has changed from %s to %s. Later backups need the new key, so make sure that you have it"
                                .formatted(
                                        schedule,
                                        Timestamps.toInstant(seen.since()),
                                        seen.formerKeyId(),
                                        seen.keyId()));
    }
}
