package io.stillframe.history;

import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.function.LongPredicate;

/**
 * A break in a span's history: a time at which this cluster has no state of those keys, or may lack versions. See {@code
 * journal/breaks-in-history.md}.
 *
 * @param until when the keys opened again; {@link #UNENDED} while they have not
 * @param job the restore or import whose row tells of it, or 0
 */
public record Break(Span span, long since, long until, Cause cause, long job) {
    public static final long UNENDED = Long.MAX_VALUE;

    /** Of several that apply, the first explains most. */
    public enum Cause {
        /** A repair may have lost versions. From time 0, it could not bring back the old history. */
        LOSS,
        /** The history starts at the period's end. Earlier timestamps may be another cluster's. */
        BIRTH,
        /** The same, by a release before 0.6.0. Its backups claim the earlier time, so every new manifest tells of it. */
        UNNOTED_BIRTH,
        /** The cluster had yet to be formed. */
        FOUNDING,
        /** A restore or an import that a repair knows only from backups, which do not say whether it was given up. */
        UNKNOWN_LOAD,
        /** A restore or an import that is complete, or may yet be. */
        LOAD,
        /** A load over live keys, beside which backups read those keys as they were before. Ranges know it as a load. */
        ROLLBACK,
        /** One that was given up, and so leaves the values as it found them. */
        UNDONE_LOAD
    }

    public Break(Span span, long since, long until, Cause cause) {
        this(span, since, until, cause, 0);
    }

    public boolean contains(long timestamp) {
        return since <= timestamp && timestamp < until;
    }

    /** Whether the history of some of the keys is not whole at some time from {@code first} to {@code last}, inclusive. */
    public boolean breaks(Span keys, long first, long last) {
        return Math.max(since, first) <= Math.min(until - 1, last) && span.overlaps(keys);
    }

    /** Whether the version is one that a restore wrote and took back, or one that took it back. */
    public boolean hasUndone(Version version) {
        return cause == Cause.UNDONE_LOAD
                && since < version.timestamp()
                && version.timestamp() <= until
                && span.contains(version.key());
    }

    /**
     * Whether lists of versions leave this one out. They have an old value that was put back, since reads give that version.
     *
     * @param isReplacedBy whether the key has a later version at or before a time
     */
    public boolean hides(Version version, LongPredicate isReplacedBy) {
        return hasUndone(version) && (!version.seenAt(until).isLive() || isReplacedBy.test(until));
    }
}
