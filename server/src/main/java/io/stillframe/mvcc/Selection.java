package io.stillframe.mvcc;

/**
 * Which versions a read returns: all those in {@code (from, to]} and, if {@code withBase}, each key's newest version
 * at or before {@code from} unless that is a delete or has expired by then. It needs a GC threshold at or below {@code from}.
 */
public record Selection(long from, long to, boolean withBase) {
    public static final Selection EVERYTHING = history(0, Long.MAX_VALUE);

    public static Selection stateAt(long timestamp) {
        return new Selection(timestamp, timestamp, true);
    }

    public static Selection changes(long from, long to) {
        return new Selection(from, to, false);
    }

    public static Selection history(long from, long to) {
        return new Selection(from, to, true);
    }

    /** Whether any version stamped from {@code oldest} to {@code newest}, both inclusive, could be returned. */
    public boolean mayUse(long oldest, long newest) {
        return oldest <= to && (withBase || newest > from);
    }
}
