package io.stillframe.protocol;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * How long a written value lasts, in cluster time.
 *
 * <p>Timestamps count nanoseconds and end in the year 2262, but programs ask for lifetimes of a thousand years. So from
 * the year 2255 on, a deadline counts milliseconds. Deadlines keep their order.
 *
 * @param amount milliseconds or a timestamp, as the kind says
 */
public record Lifetime(Kind kind, long amount) {
    public static final Lifetime UNLIMITED = new Lifetime(Kind.UNLIMITED, 0);

    /** The key keeps the deadline that it has, if any. */
    public static final Lifetime KEPT = new Lifetime(Kind.KEPT, 0);

    /** About three million years. */
    public static final long MILLIS_MAX = 100_000_000_000_000_000L;

    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final long FAR_MILLIS = 9_000_000_000_000L;
    private static final long FAR = FAR_MILLIS * NANOS_PER_MILLI;

    public enum Kind {
        UNLIMITED,
        KEPT,
        /** So many milliseconds from the write's timestamp. */
        MILLIS,
        /** Until a timestamp. If that has passed, the write deletes its key. */
        UNTIL
    }

    /** Counted from the write's timestamp, and rounded up to whole milliseconds. It must be positive. */
    public static Lifetime of(Duration duration) {
        long millis = TimeUnit.MILLISECONDS.convert(duration);
        boolean roundsUp = !duration.isNegative() && duration.toNanosPart() % NANOS_PER_MILLI != 0;
        return new Lifetime(Kind.MILLIS, roundsUp ? millis + 1 : millis);
    }

    public static Lifetime until(long timestamp) {
        return new Lifetime(Kind.UNTIL, timestamp);
    }

    /** The one that a version with this {@linkplain Version#expires deadline} has. */
    public static Lifetime ofDeadline(long expires) {
        return expires == Version.NEVER ? UNLIMITED : until(expires);
    }

    /** The deadline for a positive number of milliseconds since 1970. */
    public static long deadlineAtMillis(long epochMillis) {
        return epochMillis < FAR_MILLIS ? epochMillis * NANOS_PER_MILLI : FAR + (epochMillis - FAR_MILLIS);
    }

    /** The whole milliseconds from 1970 to a deadline. */
    public static long epochMillisOf(long deadline) {
        return deadline < FAR ? deadline / NANOS_PER_MILLI : FAR_MILLIS + (deadline - FAR);
    }

    public boolean isUnlimited() {
        return kind == Kind.UNLIMITED;
    }

    /** The deadline of a version with this timestamp, or {@link Version#NEVER}. Not for {@link #KEPT}. */
    public long deadlineFrom(long timestamp) {
        return switch (kind) {
            case UNLIMITED -> Version.NEVER;
            case UNTIL -> amount;
            case MILLIS -> {
                long whole = deadlineAtMillis(epochMillisOf(timestamp) + amount);
                yield whole < FAR ? whole + timestamp % NANOS_PER_MILLI : whole;
            }
            case KEPT -> throw new IllegalStateException("the deadline depends on the key");
        };
    }

    boolean isValid() {
        return switch (kind) {
            case UNLIMITED, KEPT -> amount == 0;
            case MILLIS -> 0 < amount && amount <= MILLIS_MAX;
            case UNTIL -> amount > 0;
        };
    }
}
