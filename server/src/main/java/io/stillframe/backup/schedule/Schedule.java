package io.stillframe.backup.schedule;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.work.Location;
import org.jspecify.annotations.Nullable;

/**
 * A schedule's row in the metadata group. Its progress is a copy of what the collection says, which {@link Surveys}
 * puts right. A coordinator of version 0.5.0 drops {@code createdAt} and {@code heldSince}, so either may be 0.
 *
 * @param lastSuccess the highest timestamp among its complete backups, or 0
 * @param chained whether an incremental can follow what is in the collection. If not, its next backup is a full
 * @param coveredTo where the history begins that its jobs have yet to save; 0 if that is not known
 * @param heldSince when {@code coveredTo} last moved
 * @param continuous whether rounds save the changes between its incrementals
 * @param merges whether its fulls are merged where they can be. Only an upgraded cluster has such a row
 */
record Schedule(
        long id,
        long requestId,
        long createdAt,
        Location location,
        long keepNanos,
        Series full,
        @Nullable Series incremental,
        long lastSuccess,
        boolean chained,
        long coveredTo,
        long heldSince,
        boolean paused,
        boolean continuous,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean merges) {
    static Schedule starting(
            long id,
            long requestId,
            long createdAt,
            Location location,
            long keepNanos,
            Series full,
            @Nullable Series incremental,
            boolean continuous,
            boolean merges) {
        return new Schedule(
                id,
                requestId,
                createdAt,
                location,
                keepNanos,
                full,
                incremental,
                0,
                false,
                0,
                0,
                false,
                continuous,
                merges);
    }

    /**
     * The runs of one kind.
     *
     * @param missed why one was not made, until one succeeds that began at {@code missedAt} or later
     */
    record Series(String cron, long next, @Nullable String missed, long missedAt) {
        private static final int RUNS_COMPARED = 4;

        static Series starting(String cron, long now) {
            return new Series(cron, Timetable.next(cron, now), null, 0);
        }

        /** However many runs fell due while the cluster was down, they count as one. */
        Series after(long now) {
            return dueAt(Timetable.next(cron, now));
        }

        Series dueAt(long time) {
            return new Series(cron, time, missed, missedAt);
        }

        long shortestGapNanos() {
            long shortest = Long.MAX_VALUE;
            long run = next;
            for (int i = 0; i < RUNS_COMPARED; i++) {
                long following = Timetable.next(cron, run);
                shortest = Math.min(shortest, following - run);
                run = following;
            }
            return shortest;
        }

        Series overdue() {
            return new Series(cron, 0, null, 0);
        }
    }

    @Nullable
    Series series(JobKind kind) {
        return kind == JobKind.FULL ? full : incremental;
    }

    @Nullable
    String missed() {
        return full.missed() != null || incremental == null ? full.missed() : incremental.missed();
    }

    Schedule with(JobKind kind, Series series) {
        return kind == JobKind.FULL
                ? withOrders(location, series, incremental, paused)
                : withOrders(location, full, series, paused);
    }

    Schedule withMissed(JobKind kind, String why, long now) {
        Series series = series(kind);
        return series == null ? this : with(kind, new Series(series.cron(), series.next(), why, now));
    }

    /** Forgets a run of the kind that was missed by the time. */
    Schedule madeUpFor(JobKind kind, long time) {
        Series series = series(kind);
        return series == null || series.missedAt() > time
                ? this
                : with(kind, new Series(series.cron(), series.next(), null, 0));
    }

    /** The oldest history that its next backups need. */
    long heldFrom() {
        return coveredTo == 0 ? lastSuccess : coveredTo;
    }

    Schedule withSuccess(long asOf) {
        return withProgress(Math.max(lastSuccess, asOf), chained, heldFrom(), heldSince);
    }

    Schedule withCoveredTo(long timestamp, long now) {
        return timestamp == coveredTo ? this : withProgress(lastSuccess, chained, timestamp, now);
    }

    Schedule withChained(boolean followable) {
        return withProgress(lastSuccess, followable, coveredTo, heldSince);
    }

    Schedule withLocation(Location other) {
        return withOrders(other, full, incremental, paused).withChained(chained && continuesAt(other));
    }

    /** Whether backups written with that location could follow those written with its own. */
    boolean continuesAt(Location other) {
        return (location.keyFile() == null) == (other.keyFile() == null)
                && (location.id() == null || other.id() == null || location.id().equals(other.id()));
    }

    /** The same schedule for another cluster: paused, and with a full backup due as soon as it is resumed. */
    Schedule unstarted(long newId) {
        Series incrementals = incremental == null ? null : incremental.overdue();
        return starting(newId, 0, 0, location, keepNanos, full.overdue(), incrementals, continuous, merges)
                .withPaused(true);
    }

    Schedule withPaused(boolean pause) {
        return withOrders(location, full, incremental, pause);
    }

    private Schedule withOrders(Location place, Series fulls, @Nullable Series incrementals, boolean pause) {
        return new Schedule(
                id,
                requestId,
                createdAt,
                place,
                keepNanos,
                fulls,
                incrementals,
                lastSuccess,
                chained,
                coveredTo,
                heldSince,
                pause,
                continuous,
                merges);
    }

    private Schedule withProgress(long newest, boolean followable, long covered, long since) {
        return new Schedule(
                id,
                requestId,
                createdAt,
                location,
                keepNanos,
                full,
                incremental,
                newest,
                followable,
                covered,
                since,
                paused,
                continuous,
                merges);
    }

    @Override
    public String toString() {
        return "schedule " + id + " (" + location.uri() + ")";
    }
}
