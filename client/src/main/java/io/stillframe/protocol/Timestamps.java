package io.stillframe.protocol;

import java.time.Instant;

/** Timestamps, which are close to nanoseconds since 1970, as people read them. */
public final class Timestamps {
    private Timestamps() {}

    public static Instant toInstant(long timestamp) {
        return Instant.EPOCH.plusNanos(timestamp);
    }

    /** The exact number, which commands take, then the time in UTC: {@code 1500000000 (1970-01-01T00:00:01.500Z)}. */
    public static String format(long timestamp) {
        return timestamp + " (" + toInstant(timestamp) + ")";
    }
}
