package io.stillframe.backup.jobs;

import io.stillframe.archive.Window;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobKind;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import java.util.List;
import java.util.Objects;

/** Which timestamps the whole keyspace can be read at: none in the future, and none in the middle of a restore. */
final class ReadTimes {
    private final JobStore store;

    ReadTimes(JobStore store) {
        this.store = store;
    }

    /** The order's timestamp. A passing failure means that it should be asked for again later. */
    long choose(Order order, long now) {
        boolean given = order.asOf() != JobCalls.NEWEST;
        long asOf = given ? order.asOf() : now;
        requireNotFuture(asOf, now);
        for (Job job : store.all()) {
            Window window = job.restoreWindow();
            if (given && window != null && window.contains(asOf)) {
                throw new StillframeException(
                        ErrorCode.ERR,
                        "at " + Timestamps.format(asOf) + " job " + job.id() + " was in the middle of a restore."
                                + " Choose a time before " + Timestamps.format(window.first()) + " or after that job");
            }
            // A restore that is still preparing may yet put its fence below this timestamp.
            boolean preparing = job.kind() == JobKind.RESTORE && job.phase() == Phase.PREPARING;
            if (preparing || (window != null && window.contains(asOf))) {
                throw waitFor(job);
            }
        }
        return asOf;
    }

    /** Fails for now if the order is for the newest state, and a restore is under way. */
    void requireNoRestoreAhead(Order order) {
        for (Job job : store.unfinished()) {
            if (order.asOf() == JobCalls.NEWEST && job.kind() == JobKind.RESTORE) {
                throw waitFor(job);
            }
        }
    }

    /** The restores that were under way at some time in the period. */
    List<Window> restoresDuring(long from, long to) {
        return store.all().stream()
                .map(Job::restoreWindow)
                .filter(Objects::nonNull)
                .filter(window -> window.first() <= to && window.last() >= from)
                .toList();
    }

    /** The highest timestamp that an unfinished job reads at. A new fence must be stamped above it. */
    long highestInUse() {
        return store.unfinished().stream()
                .filter(job -> job.kind() != JobKind.RESTORE)
                .mapToLong(job -> job.plan().asOf())
                .max()
                .orElse(0);
    }

    private static StillframeException waitFor(Job restore) {
        return new StillframeException(
                ErrorCode.UNAVAILABLE,
                "the end of job " + restore.id() + ", since no snapshot can be taken in the middle of a restore");
    }

    private static void requireNotFuture(long asOf, long now) {
        if (asOf > now) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    Timestamps.format(asOf) + " is in the future: the cluster's time is " + Timestamps.format(now)
                            + ". Choose an earlier time, or leave it out");
        }
    }
}
