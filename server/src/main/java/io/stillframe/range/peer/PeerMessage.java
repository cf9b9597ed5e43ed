package io.stillframe.range.peer;

import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.raft.RaftMessage;
import io.stillframe.range.clock.Readings;
import io.stillframe.range.health.HealthReport;
import io.stillframe.storage.run.CopiedSlice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one node tells another. Any message may be lost or late. */
public sealed interface PeerMessage {
    /**
     * Asks for a promise.
     *
     * @param sharesRanges whether the sender has a range with the receiver; if neither has, both fall silent
     */
    record Heartbeat(long sentNanos, long wallNanos, boolean sharesRanges, boolean refusesLeases)
            implements PeerMessage {}

    /**
     * Answers a heartbeat, whose sender and time it echoes.
     *
     * @param witnessed the furthest that the heartbeat's sender is known to have written its log
     * @param health null from a node of 0.7.1
     */
    record Promise(
            long incarnation,
            long sentNanos,
            long epoch,
            long witnessed,
            @Nullable HealthReport health) implements PeerMessage {}

    /** Confirms leases for reads, and the time for writes. It travels alone. */
    sealed interface OfConfirmation extends PeerMessage {}

    /** Asks for the epoch of the receiver's promise, and does not renew it. */
    record PromiseQuery(long round) implements OfConfirmation {}

    /**
     * Echoes the run that asked, and its round.
     *
     * @param latest the sender's upper bound on cluster time, or {@code ClusterClock.UNKNOWN}
     */
    record PromiseAnswer(long incarnation, long round, long epoch, long latest) implements OfConfirmation {}

    /** Asks whether the receiver has missed these nodes too. */
    record SilenceQuery(long sentNanos, List<Integer> nodes) implements PeerMessage {}

    /** Echoes the run that asked, and its time. */
    record SilenceAnswer(long incarnation, long sentNanos, List<Integer> heard, List<Integer> missed)
            implements PeerMessage {}

    record TimeQuery(long sentNanos) implements PeerMessage {}

    /** Answers a query or a heartbeat, whose sender and time it echoes. */
    record TimeAnswer(long incarnation, long sentNanos, Readings readings) implements PeerMessage {}

    /** A message about one range. */
    sealed interface ForRange extends PeerMessage {
        long rangeId();
    }

    record ForRaft(long rangeId, RaftMessage message) implements ForRange {}

    /** Tells a node of the range as the sender knows it, which may have gone on without one of them. */
    record Obsolete(long rangeId, RangeDescriptor current) implements ForRange {}

    /** From a replica on a disk in doubt: asks whether the receiver holds the range's lease without the sender. */
    record RejoinRequest(long rangeId, long incarnation) implements ForRange {}

    /** Says that it does, in this term, and echoes the run that asked. */
    record RejoinGrant(long rangeId, long incarnation, long term) implements ForRange {}

    /** Asks the leader for an entry stamped at or after the timestamp. */
    record SealRequest(long rangeId, long timestamp) implements ForRange {}

    /** Asks the right range of a merge, if it is still at this generation, to freeze or else to thaw. */
    record FreezeRequest(long rangeId, long generation, long leftId, long leftGeneration, boolean freeze)
            implements ForRange {}

    /** Tells the left range that all of the right one's replicas know of its freeze. */
    record Frozen(long rangeId, long rightId, long rightGeneration, long index, long timestamp) implements ForRange {}

    /** Tells the left range that the right one is not frozen at this generation, and never will be. */
    record Thawed(long rangeId, long rightId, long rightGeneration) implements ForRange {}

    /** Compares replicas' running hashes.  */
    sealed interface OfHash extends ForRange {}

    /** Asks the leader for a round of questions. */
    record HashRequest(long rangeId) implements OfHash {}

    /** Asks for the hash at this index, once the receiver has applied it. */
    record HashQuestion(long rangeId, long index) implements OfHash {}

    /** Its index is a later one if the question came too late. */
    record HashAnswer(long rangeId, long index, long hash) implements OfHash {
        /** The index in the answer of a replica that has no data, or applies nothing. */
        public static final long ABSTAINS = 0;

        public static HashAnswer abstaining(long rangeId) {
            return new HashAnswer(rangeId, ABSTAINS, 0);
        }
    }

    /** What the leader of this term has found. */
    record HashVerdict(long rangeId, long term, long index, long hash, Finding finding) implements OfHash {}

    /** Tells the leader that an operator has chosen the sender's replica. Once nobody has objected, it asks for the lead. */
    record Chosen(long rangeId, boolean wantsLead) implements OfHash {}

    /** The answer of a leader whose own replica is trusted. */
    record Objection(long rangeId) implements OfHash {}

    /** The order is part of the protocol. */
    enum Finding {
        /** A majority of the voters has this hash, or an operator trusts it. */
        AGREED,
        /** Fewer have it, but no other voter can answer. */
        UNOPPOSED,
        /** Some differ, and no majority agrees so far. */
        DISPUTED
    }

    /** From a stalled replica of this span: asks for a copy though the range may not be able to spare it. New in 0.7.1. */
    record CopyRequest(long rangeId, Span span) implements ForRange {}

    sealed interface OfCopy extends ForRange {}

    /** Offers a replica's encoded state; it is part 0 of the copy. */
    record CopyOffer(long rangeId, long copyId, byte[] state, long gcThreshold) implements OfCopy {}

    /** What follows an offer. They are numbered from 1. */
    sealed interface CopyStep extends OfCopy {
        long copyId();

        long number();

        /** About how many bytes it takes to send. */
        long wireBytes();
    }

    /** The next bytes of the replica's encoded receipts. They come first, unless the offer had them. */
    record CopyReceipts(long rangeId, long copyId, long number, byte[] bytes) implements CopyStep {
        @Override
        public long wireBytes() {
            return bytes.length;
        }
    }

    record CopyPart(long rangeId, long copyId, long number, List<Version> versions, boolean last) implements CopyStep {
        @Override
        public long wireBytes() {
            return versions.stream().mapToLong(Version::logicalBytes).sum();
        }
    }

    /**
     * The next bytes of a segment's file.
     *
     * @param finished with the file's last part, what the store is to adopt of it
     */
    record CopyFile(
            long rangeId,
            long copyId,
            long number,
            int offset,
            byte[] bytes,
            @Nullable CopiedSlice finished) implements CopyStep {
        @Override
        public long wireBytes() {
            return bytes.length;
        }
    }

    /** Answers the offer or part with this number. From the sender, it says that the copy is given up. */
    record CopyReply(long rangeId, long copyId, long number, Verdict verdict) implements OfCopy {}

    enum Verdict {
        SEND_NEXT,
        /** The receiver has the offered state, or the entries that lead to it. */
        UP_TO_DATE,
        REFUSED
    }
}
