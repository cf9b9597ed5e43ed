package io.stillframe.backup.feed;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.ClosedPeriod;
import java.util.Comparator;
import java.util.List;

/** Refuses a feed that a break in history would leave with a wrong copy. */
final class Breaks {
    private Breaks() {}

    static void requirePassable(List<ClosedPeriod> periods, Stretch stretch, long to) {
        periods.stream()
                .filter(period -> stops(period, stretch, to))
                .min(Comparator.comparing(ClosedPeriod::cause))
                .ifPresent(period -> {
                    throw refusal(period, stretch);
                });
    }

    /** Keys that are still closed stop nothing yet: their job may be given up, and they cannot be scanned. */
    private static boolean stops(ClosedPeriod period, Stretch stretch, long to) {
        Span keys = stretch.span();
        long from = stretch.from();
        boolean isOver = period.until() <= to;
        // A pass takes no consumer into a period, but for the key that it is in the middle of.
        boolean passesThrough = stretch.begun() && period.since() > 0 && isOver;
        boolean isInside = period.breaks(keys, from, from) && !passesThrough;
        return switch (period.cause()) {
            case LOSS ->
                isInside || period.breaks(keys, from, stretch.startedAt()) || wasPassedUnaware(period, stretch);
            case BIRTH -> isInside && isOver;
            // An older feed gets inside only while its range is quiet, and so has missed no row.
            case LOAD -> isInside && isOver && period.since() <= stretch.startedAt();
            case UNKNOWN_LOAD -> period.breaks(keys, from, to);
            case UNDONE_LOAD -> false;
        };
    }

    /** The lost nodes' time may have been ahead of the repair's, so a feed that is beyond the period can have lost writes. */
    private static boolean wasPassedUnaware(ClosedPeriod loss, Stretch stretch) {
        return endsWithRepair(loss)
                && stretch.unknownRepairsFrom() > 0
                && stretch.unknownRepairsFrom() <= loss.until()
                && loss.breaks(stretch.span(), 0, stretch.from());
    }

    /** See {@link Stretch}. */
    static long unknownRepairsFrom(List<ClosedPeriod> periods) {
        return 1
                + periods.stream()
                        .filter(Breaks::endsWithRepair)
                        .mapToLong(ClosedPeriod::until)
                        .max()
                        .orElse(0);
    }

    /** A loss from time 0 may be only of old history, which ends long before its repair. */
    private static boolean endsWithRepair(ClosedPeriod period) {
        return period.cause() == ClosedPeriod.Cause.LOSS && period.since() > 0;
    }

    private static StillframeException refusal(ClosedPeriod period, Stretch stretch) {
        String reason = switch (period.cause()) {
            case LOSS -> "`range repair` may have lost writes since then in";
            case BIRTH -> "that is before this cluster was restored from another's backups of";
            case UNKNOWN_LOAD -> "`range repair` could not tell how a later restore or import ended in";
            case LOAD, UNDONE_LOAD -> "a restore or an import was then in the middle of loading";
        };
        // The consumer may have no right to know keys outside its feed.
        Span keys = period.span().intersect(stretch.span());
        return new StillframeException(ErrorCode.TOOOLD, """
                the feed is at %d, and %s the keys %s. Scan the keys and start a feed from the scan's time, which must \
                be %d or later""".formatted(stretch.from(), reason, keys, period.until()));
    }
}
