package io.stillframe.range.replica;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.raft.Lease;
import io.stillframe.range.hold.HeldKeys;
import io.stillframe.range.state.RangeShape;
import org.jspecify.annotations.Nullable;

/**
 * What other threads see of a replica. A reader takes a view, reads the store, and then checks that the replica still
 * has the same shape: the loop publishes a new shape before any of the old one's keys can be deleted.
 *
 * @param appliedAt every later entry is stamped above this; 0 without data
 * @param lease null unless the replica leads and has applied all that earlier leaders acknowledged
 * @param served the keys that the lease covers. It shrinks as soon as a split is proposed, since the other half can
 *     elect a leader of its own before this replica has applied the split
 */
public record ReplicaView(
        RangeShape shape,
        long appliedAt,
        HeldKeys held,
        int leader,
        long term,
        @Nullable Lease lease,
        Span served) {
    /** The store holds every version that the span will ever have up to this timestamp. */
    public long sealedAt() {
        return Math.min(appliedAt, held.floor());
    }

    /** Whether the store holds every version that this part of the span will ever have up to the timestamp. */
    public boolean isSealed(Span part, long timestamp) {
        return appliedAt >= timestamp
                && (held.floor() >= timestamp
                        || (!part.contains(shape.span())
                                && held.unwrittenIn(part, timestamp).isEmpty()));
    }

    public Route route() {
        return new Route(shape.descriptor(), leader, term);
    }

    public boolean holdsLease() {
        return lease != null && lease.isValid();
    }

    /** Whether the replica has led the same keys since the earlier view, and still has the lease. */
    public boolean continues(ReplicaView earlier) {
        return term == earlier.term && shape == earlier.shape && served.equals(earlier.served) && holdsLease();
    }

    public boolean serves(Key key) {
        return served.contains(key) && holdsLease();
    }
}
