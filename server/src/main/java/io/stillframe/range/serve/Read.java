package io.stillframe.range.serve;

import io.stillframe.protocol.Request;
import io.stillframe.protocol.Validity;
import io.stillframe.protocol.Version;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.storage.lookup.Glimpse;
import io.stillframe.trace.Trace;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A read, with what was noted as it arrived.
 *
 * @param passed what the clock showed before the earlier writes were looked up, if the answer is to state its validity
 * @param earlier null until they have been looked up, which follows the confirmation
 * @param outlines whether the values may be left out, so that their size does not matter
 * @param arrivedBy cluster time had not passed this when the read arrived
 * @param round in which its leases must be upheld; see {@link Confirmations}
 * @param glimpse of its only key, from while it waited for that
 */
record Read(
        Request request,
        ClusterClock.Passed passed,
        @Nullable EarlierWrites earlier,
        boolean outlines,
        long arrivedBy,
        long round,
        Trace trace,
        @Nullable Glimpse glimpse) {
    Read(
            Request request,
            ClusterClock.Passed passed,
            @Nullable EarlierWrites earlier,
            boolean outlines,
            long round,
            Trace trace) {
        this(request, passed, earlier, outlines, Long.MAX_VALUE, round, trace, null);
    }

    Read after(EarlierWrites writes) {
        return new Read(request, passed, writes, outlines, arrivedBy, round, trace, glimpse);
    }

    /** The same read, to go on once it is confirmed. Its earlier writes are looked up then. */
    Read afterConfirmation(@Nullable Glimpse seen) {
        return new Read(request, passed, null, outlines, arrivedBy, round, trace, seen);
    }

    /** It must wait for the transactions that may commit at or below this. */
    long upTo() {
        return asOf(request) == Request.LATEST ? arrivedBy : asOf(request);
    }

    /** The same read, to go on after the transactions that hold its keys. Later ones commit above the clock's upper bound. */
    Read afterHolds(ClusterClock clock, ReplicaTable replicas) {
        long bound = clock.mayStampWrites() ? Math.min(arrivedBy, clock.stamp()) : arrivedBy;
        long upTo = asOf(request) == Request.LATEST ? bound : asOf(request);
        return new Read(
                request, passed, EarlierWrites.ofHolds(request, upTo, replicas), outlines, bound, round, trace, null);
    }

    /** The same read, to go on once a range is sealed at a deadline. Later deadlines cannot hold it up again and again. */
    Read afterDeadline(long deadline, ClusterClock clock) {
        return new Read(
                request,
                passed,
                EarlierWrites.NONE,
                outlines,
                Math.max(deadline, Math.min(arrivedBy, clock.latest())),
                round,
                trace,
                null);
    }

    /** The timestamp that must be of this history, or 0. Jobs and coordinators choose their own. */
    static long timeGivenByClient(Request request) {
        if (request instanceof Request.Scan scan && scan.seeksChange()) {
            return scan.after();
        }
        return request instanceof Request.Scan scan && scan.restoreJob() != Request.NO_JOB ? 0 : asOf(request);
    }

    /** The timestamp that a read asks for. */
    static long asOf(Request request) {
        return switch (request) {
            case Request.Get get -> get.asOf();
            case Request.Scan scan -> scan.asOf();
            default -> Request.LATEST;
        };
    }

    /**
     * The timestamp at which the replica must be sealed, or 0. A multi-get's own needs no seal: it has been revealed, so
     * only earlier writes can lie below it. A user's does, since it may be in no log, and a power cut can set time back.
     */
    long sealNeeded() {
        return sealNeededBy(request);
    }

    static long sealNeededBy(Request request) {
        return request instanceof Request.Get get && get.isReread() ? 0 : asOf(request);
    }

    /**
     * The validity of the newest versions that it found. Call it once they have been read.
     *
     * @param sealedAt the store had every write of the keys up to this
     */
    Validity validityOf(List<Version> versions, long sealedAt, long gcThreshold, ClusterClock clock) {
        long from = 0;
        long lastLive = Long.MAX_VALUE;
        for (Version version : versions) {
            lastLive = version.hasDeadline() ? Math.min(lastLive, version.expires() - 1) : lastLive;
            // A key without a version may have had a delete at any time up to the threshold.
            from = Math.max(from, version.timestamp() == 0 ? gcThreshold : version.timestamp());
        }
        long timeline = clock.timeline();
        long until = timeline == passed.timeline() ? Math.max(sealedAt, passed.timestamp()) : sealedAt;
        return new Validity(from, Math.min(until, lastLive), timeline);
    }
}
