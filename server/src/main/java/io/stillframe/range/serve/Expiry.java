package io.stillframe.range.serve;

import io.stillframe.protocol.Request;
import io.stillframe.protocol.Version;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.replica.ReplicaView;
import io.stillframe.storage.Store;
import org.jspecify.annotations.Nullable;

/**
 * What a get shows of a version with a deadline. Any thread may use it.
 *
 * <p>The value is shown if the clock's upper bound is before the deadline. Its absence is shown only once the range has
 * applied an entry stamped at or after the deadline. No write can then prolong the key, and cluster time cannot begin before
 * the deadline after a power cut. So the clock alone never expires a key. See {@code journal/expiry.md}.
 */
record Expiry(ClusterClock clock, Store store) {
    /** The view is from before the version was read. Null if the get has to wait; see {@link #unsettled}. */
    @Nullable
    Version shown(Version stored, ReplicaView view, Read read) {
        if (!stored.hasDeadline() || read.outlines()) {
            return stored;
        }
        long asOf = Read.asOf(read.request());
        return asOf == Request.LATEST ? newest(stored, view, read.upTo()) : at(asOf, stored, view.appliedAt());
    }

    /** The same for a get of the newest state, which has waited for the transactions that may commit by its arrival. */
    @Nullable
    Version newest(Version stored, ReplicaView view, long arrivedBy) {
        if (!stored.hasDeadline()) {
            return stored;
        }
        // Up to the threshold, a deadline may have cost the version its bytes.
        long earliest = Math.max(stored.timestamp(), store.gcThreshold());
        return at(
                Math.max(earliest, Math.min(arrivedBy, clock.latest())), stored, Math.min(arrivedBy, view.appliedAt()));
    }

    /** Tells {@link ReadPath} which key's range to seal, and at what time. */
    ReadOutcome unsettled(Version stored, Read read) {
        return Math.min(read.upTo(), clock.latest()) == Long.MAX_VALUE
                ? new ReadOutcome.Answer(CommitWait.READ_REFUSED)
                : new ReadOutcome.ExpiryUnsettled(stored.key(), stored.expires());
    }

    private static @Nullable Version at(long time, Version stored, long settledAt) {
        return stored.expires() > time || stored.expires() <= settledAt ? stored.seenAt(time) : null;
    }
}
