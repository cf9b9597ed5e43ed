package io.stillframe.backup.schedule;

import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.work.Location;
import org.jspecify.annotations.Nullable;

/**
 * A schedule's row in the metadata group.
 *
 * @param lastSuccess the highest timestamp among its complete backups, or 0
 * @param chained whether an incremental can follow what is in the collection
 */
record Schedule(
        long id,
        long requestId,
        Location location,
        long keepNanos,
        Series full,
        @Nullable Series incremental,
        long lastSuccess,
        boolean chained) {

    /**
     * The runs of one kind.
     *
     * @param missed why one was not made, until a later one succeeds
     */
    record Series(String cron, long next, @Nullable String missed) {
        static Series starting(String cron, long now) {
            return new Series(cron, Timetable.next(cron, now), null);
        }

        /** However many runs fell due while the cluster was down, they count as one. */
        Series after(long now) {
            return new Series(cron, Timetable.next(cron, now), missed);
        }

        Series withMissed(@Nullable String why) {
            return new Series(cron, next, why);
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
                ? new Schedule(id, requestId, location, keepNanos, series, incremental, lastSuccess, chained)
                : new Schedule(id, requestId, location, keepNanos, full, series, lastSuccess, chained);
    }

    Schedule withMissed(JobKind kind, @Nullable String why) {
        Series series = series(kind);
        return series == null ? this : with(kind, series.withMissed(why));
    }

    Schedule withChain(long success, boolean canFollow) {
        return new Schedule(id, requestId, location, keepNanos, full, incremental, success, canFollow);
    }
}
