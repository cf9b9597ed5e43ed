package io.stillframe.protocol;

/**
 * Timestamps that may not show the time of day at which they were given, since most wall clocks did not agree with
 * cluster time. They are in order, and as exact as any others.
 *
 * @param to inclusive, or {@link #OPEN}
 */
public record UnsettledPeriod(
        @Timestamp long from, @Timestamp long to) {
    /** The end of a period that goes on. */
    public static final long OPEN = Long.MAX_VALUE;

    public boolean isOpen() {
        return to == OPEN;
    }

    public boolean contains(long timestamp) {
        return from <= timestamp && timestamp <= to;
    }
}
