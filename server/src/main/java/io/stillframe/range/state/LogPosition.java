package io.stillframe.range.state;

import io.stillframe.raft.Entry;
import io.stillframe.raft.Raft;

/** The last entry that a replica has applied. */
public record LogPosition(long index, long term, long timestamp) {
    public static final long FIRST_INDEX = 1;
    public static final LogPosition NONE = new LogPosition(0, 0, 0);

    /** Where a new range's log begins. Its writes are stamped above the timestamp. */
    public static LogPosition first(long timestamp) {
        return new LogPosition(FIRST_INDEX, Raft.FIRST_TERM, timestamp);
    }

    static LogPosition of(Entry entry) {
        return new LogPosition(entry.index(), entry.term(), entry.timestamp());
    }
}
