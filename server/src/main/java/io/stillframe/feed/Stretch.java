package io.stillframe.feed;

import io.stillframe.history.Break;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import java.util.Comparator;
import java.util.List;

/**
 * Keys whose versions a consumer has been given up to and including {@code from}.
 *
 * @param begun whether it is the one key that the present pass has left half read
 * @param startedAt when the feed was started from a bare timestamp, or 0 if that is not known. An earlier feed may have
 *     given the consumer any version up to then
 * @param unknownRepairsFrom the keys were last read before any repair that ended at or after this; 0 if that is not known
 */
record Stretch(Span span, long from, boolean begun, long startedAt, long unknownRepairsFrom) {
    /** Refuses a feed that a break in history would leave with a wrong copy. */
    void requirePassable(List<Break> periods, long to) {
        periods.stream()
                .filter(period -> stops(period, to))
                .min(Comparator.comparing(Break::cause))
                .ifPresent(period -> {
                    throw refusal(period);
                });
    }

    /** Keys that are still closed stop nothing yet: their job may be given up, and they cannot be scanned. */
    private boolean stops(Break period, long to) {
        boolean isOver = period.until() <= to;
        // A pass takes no consumer into a period, but for the key that it is in the middle of.
        boolean passesThrough = begun && period.since() > 0 && isOver;
        boolean isInside = period.breaks(span, from, from) && !passesThrough;
        return switch (period.cause()) {
            case LOSS -> isInside || period.breaks(span, from, startedAt) || wasPassedUnaware(period);
            case BIRTH, UNNOTED_BIRTH, FOUNDING -> isInside && isOver;
            // An older feed gets inside only while its range is quiet, and so has missed no row.
            case LOAD, ROLLBACK -> isInside && isOver && period.since() <= startedAt;
            case UNKNOWN_LOAD -> period.breaks(span, from, to);
            case UNDONE_LOAD -> false;
        };
    }

    /** The lost nodes' time may have been ahead of the repair's, so a feed that is beyond the period can have lost writes. */
    private boolean wasPassedUnaware(Break loss) {
        return endsWithRepair(loss)
                && unknownRepairsFrom > 0
                && unknownRepairsFrom <= loss.until()
                && loss.breaks(span, 0, from);
    }

    /** What a pass that has met these breaks gives its keys. */
    static long unknownRepairsFrom(List<Break> periods) {
        return 1
                + periods.stream()
                        .filter(Stretch::endsWithRepair)
                        .mapToLong(Break::until)
                        .max()
                        .orElse(0);
    }

    /** A loss from time 0 may be only of old history, which ends long before its repair. */
    private static boolean endsWithRepair(Break period) {
        return period.cause() == Break.Cause.LOSS && period.since() > 0;
    }

    private StillframeException refusal(Break period) {
        String reason = switch (period.cause()) {
            case LOSS -> "`range repair` may have lost writes since then in";
            case BIRTH, UNNOTED_BIRTH, FOUNDING -> "that is before this cluster was restored from another's backups of";
            case UNKNOWN_LOAD -> "`range repair` could not tell how a later restore or import ended in";
            case LOAD, ROLLBACK, UNDONE_LOAD -> "a restore or an import was then in the middle of loading";
        };
        // The consumer may have no right to know keys outside its feed.
        Span keys = period.span().intersect(span);
        return new StillframeException(ErrorCode.TOOOLD, """
                the feed is at %d, and %s the keys %s. Scan the keys and start a feed from the scan's time, which must \
                be %d or later""".formatted(from, reason, keys, period.until()));
    }
}
