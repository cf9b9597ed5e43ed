package io.stillframe.backup.schedule;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.Policy;
import io.stillframe.backup.api.ScheduleOptions;
import io.stillframe.backup.continuous.ContinuousBackup;
import io.stillframe.backup.work.Location;
import java.util.Objects;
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
 * @param merges whether its fulls are merged where they can be.
 * @param retimedAt when it was last given another timetable, by which no earlier run is owed; or 0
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
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean merges,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long retimedAt,

        @JsonInclude(JsonInclude.Include.NON_NULL) @JsonProperty("policy") @Nullable
        Policy storedPolicy) {
    private static final String FOLD_ROUNDS_BY_DEFAULT = "@hourly";

    /** Refuses a bad timetable. */
    static Schedule starting(long id, long requestId, long now, Location location, ScheduleOptions options) {
        return new Schedule(
                        id,
                        requestId,
                        now,
                        location,
                        0,
                        Series.starting(options.full(), now),
                        null,
                        0,
                        false,
                        0,
                        0,
                        false,
                        false,
                        false,
                        0,
                        null)
                .with(options, now);
    }

    /** With those options but for the key, and the same progress. Refuses a bad timetable. */
    Schedule with(ScheduleOptions options, long now) {
        String cron =
                options.incremental() == null && options.continuous() ? FOLD_ROUNDS_BY_DEFAULT : options.incremental();
        return new Schedule(
                id,
                requestId,
                createdAt,
                location.withPace(options.pace()).withFingerprint(options.fingerprint()),
                options.keepNanos(),
                full.following(options.full(), now),
                cron == null
                        ? null
                        : incremental == null ? Series.starting(cron, now) : incremental.following(cron, now),
                lastSuccess,
                chained,
                coveredTo,
                heldSince,
                paused,
                options.continuous(),
                options.merge(),
                retimedAt,
                options.policy().equals(Policy.NONE) ? null : options.policy());
    }

    ScheduleOptions options() {
        return new ScheduleOptions(
                location.keyFile(),
                full.cron(),
                incremental == null ? null : incremental.cron(),
                continuous,
                merges,
                keepNanos,
                location.pace(),
                location.fingerprinted(),
                policy());
    }

    Policy policy() {
        return Objects.requireNonNullElse(storedPolicy, Policy.NONE);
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

        /** A run that is due stays so, and so does the news of a missed one. */
        Series following(String other, long now) {
            long first = Timetable.next(other, now);
            return other.equals(cron) ? this : new Series(other, next <= now ? next : first, missed, missedAt);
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

    long nextRun() {
        return incremental == null ? full.next() : Math.min(full.next(), incremental.next());
    }

    /** The first time after this one that either timetable names. */
    long firstRunAfter(long time) {
        long ofFulls = Timetable.next(full.cron(), time);
        return incremental == null ? ofFulls : Math.min(ofFulls, Timetable.next(incremental.cron(), time));
    }

    /** The longest that the cluster will go without a backup of it, as far as its next few runs show. */
    long longestGapNanos(long now) {
        if (continuous) {
            return ContinuousBackup.PERIOD.toNanos();
        }
        long longest = 0;
        long run = now;
        for (int i = 0; i < Series.RUNS_COMPARED; i++) {
            long following = firstRunAfter(run);
            longest = Math.max(longest, following - run);
            run = following;
        }
        return longest;
    }

    boolean hasTimetableOf(Schedule other) {
        return continuous == other.continuous
                && full.cron().equals(other.full.cron())
                && Objects.equals(options().incremental(), other.options().incremental());
    }

    Schedule withRetimedAt(long time) {
        return new Schedule(
                id,
                requestId,
                createdAt,
                location,
                keepNanos,
                full,
                incremental,
                lastSuccess,
                chained,
                coveredTo,
                heldSince,
                paused,
                continuous,
                merges,
                time,
                storedPolicy);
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
        return new Schedule(
                newId,
                0,
                0,
                location,
                keepNanos,
                full.overdue(),
                incrementals,
                0,
                false,
                0,
                0,
                true,
                continuous,
                merges,
                0,
                storedPolicy);
    }

    /** Whether it has come from another cluster or has stood down, and waits to be resumed. */
    boolean isInherited() {
        return createdAt == 0 && requestId == 0 && paused;
    }

    /** Goes on from a borrowed full. The writes since are saved first, and then a real one is due. What it missed before is another cluster's past. */
    Schedule borrowingAt(long bornAt, long now) {
        Series incrementals = incremental == null
                ? null
                : continuous
                        ? Series.starting(incremental.cron(), now)
                        : incremental.overdue().dueAt(now);
        return withOrders(
                        location,
                        full.overdue().dueAt(now + (incremental == null ? 0 : ContinuousBackup.HEAD_START.toNanos())),
                        incrementals,
                        paused)
                .withProgress(bornAt, true, bornAt, now);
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
                merges,
                retimedAt,
                storedPolicy);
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
                merges,
                retimedAt,
                storedPolicy);
    }

    @Override
    public String toString() {
        return "schedule " + id + " (" + location.uri() + ")";
    }
}
