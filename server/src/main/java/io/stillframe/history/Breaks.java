package io.stillframe.history;

import io.stillframe.history.Break.Cause;
import io.stillframe.protocol.Span;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** All breaks in a cluster's history, and what follows from them for the times that a backup can have. */
public record Breaks(List<Break> all) {

    /** Whether a repair could not bring back the state of that time. */
    public boolean hasLost(long timestamp) {
        return of(Cause.LOSS).anyMatch(loss -> loss.contains(timestamp));
    }

    /** The periods in which repairs may have lost writes. */
    public Stream<Break> windows() {
        return of(Cause.LOSS).filter(loss -> loss.since() > 0);
    }

    /** The start of the history that leads to the time without passing through a window, or 0. */
    public long wholeSince(long asOf) {
        return endOf(windows().filter(window -> window.until() != Break.UNENDED && window.until() <= asOf));
    }

    /** When the cluster opened with all of another's keys, or 0. */
    public long recoveredAt() {
        return endOf(of(Cause.BIRTH));
    }

    public long foundedAt() {
        return endOf(of(Cause.FOUNDING));
    }

    /** When the cluster's history starts, unless a load from time 0 says so. */
    public long start() {
        return Math.max(
                foundedAt(),
                endOf(of(Cause.BIRTH)
                        .filter(birth -> all.stream()
                                .noneMatch(load ->
                                        load.job() != 0 && load.since() == 0 && load.until() == birth.until()))));
    }

    /** Those that a manifest of the period must tell of. */
    public Stream<Break> loadsDuring(long from, long to) {
        return all.stream().filter(period -> switch (period.cause()) {
            case LOSS, BIRTH, FOUNDING -> false;
            case UNNOTED_BIRTH -> true;
            case UNKNOWN_LOAD, LOAD, ROLLBACK, UNDONE_LOAD -> period.since() <= to && from < period.until();
        });
    }

    /** A job inside which no backup can end. */
    public Optional<Break> loadInTheWayAt(long timestamp) {
        return loadsInTheWay().filter(load -> load.contains(timestamp)).findFirst();
    }

    /** A backup beside a load of all keys would hold none. One beside a rollback reads the state before that, which a repair may not have brought back. */
    public Stream<Break> loadsInTheWay() {
        long retainedFrom = retainedFrom();
        return all.stream()
                .filter(load -> load.job() != 0)
                .filter(load -> load.cause() == Cause.ROLLBACK
                        ? load.since() <= retainedFrom
                        : load.span().equals(Span.ALL));
    }

    /** The oldest history that a backup needs in order to start or end at the time. */
    public long historyFor(long timestamp) {
        return rollbacksAt(timestamp)
                .mapToLong(rollback -> rollback.since() - 1)
                .reduce(timestamp, Math::min);
    }

    /**
     * The first time at which a backup can start or end, if the history before this one is gone.
     * The largest long while a rollback runs that began before then.
     */
    public long firstUsable(long oldestRetained) {
        long oldest = Math.max(oldestRetained, retainedFrom());
        long time = oldest;
        while (historyFor(time) < oldest) {
            time = rollbacksAt(time).mapToLong(Break::until).min().orElseThrow();
        }
        return time;
    }

    private long retainedFrom() {
        return endOf(of(Cause.LOSS).filter(loss -> loss.since() == 0));
    }

    private Stream<Break> rollbacksAt(long timestamp) {
        return of(Cause.ROLLBACK).filter(rollback -> rollback.contains(timestamp));
    }

    private Stream<Break> of(Cause cause) {
        return all.stream().filter(period -> period.cause() == cause);
    }

    private static long endOf(Stream<Break> periods) {
        return periods.mapToLong(Break::until).reduce(0, Math::max);
    }
}
