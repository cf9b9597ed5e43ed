package io.stillframe.backup.jobs.state;

import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.MetaTable;

/** Gives out ids that are never used again, even after their rows have been deleted. */
public final class Counter {
    public static final String KEY = "last";

    public record Row(long value) {}

    private final MetaTable<Row> table;

    public Counter(MetaLeader leader, String name) {
        table = leader.table(name, Row.class);
    }

    /** The id is taken once the changes are committed, which must happen before the next call. */
    public long next(Changes changes) {
        long next = last() + 1;
        changes.put(table, KEY, new Row(next));
        return next;
    }

    public long last() {
        Row row = table.get(KEY);
        return row == null ? 0 : row.value();
    }
}
