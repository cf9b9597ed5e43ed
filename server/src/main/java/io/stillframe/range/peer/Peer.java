package io.stillframe.range.peer;

import io.stillframe.raft.Promises;
import io.stillframe.range.health.Reluctance;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * What this node knows of another. The node's loop changes it, and range loops read it. They change only the counts of
 * bytes, and what the {@link Outbox} guards. Other threads read only volatile fields.
 */
final class Peer {
    /** A promise from the peer, good until a time on this node's steady clock. */
    record Held(long epoch, long untilNanos) {
        long epochAt(long nowNanos) {
            return nowNanos - untilNanos < 0 ? epoch : Promises.NO_EPOCH;
        }
    }

    final int id;

    volatile Held held = new Held(Promises.NO_EPOCH, 0);

    /** The epoch that replicas were last told of, so that they hear of each change once. */
    long announcedEpoch = Promises.NO_EPOCH;

    long givenEpoch = Promises.NO_EPOCH;
    long givenUntilNanos;

    /** Whether that promise was ended before its time, which its holder may not know. */
    boolean revoked;

    long revocations;

    /** When its present run was found to have closed its port. */
    OptionalLong portClosedNanos = OptionalLong.empty();

    final FailureDetector.Hearing hearing = new FailureDetector.Hearing();

    long incarnation;

    /** The run that the present one took over from. */
    long formerIncarnation;

    /** Until when a promise to or from that run may have been counted on. */
    OptionalLong formerPromisesUntilNanos = OptionalLong.empty();

    /** When its present run first asked to rejoin a range. */
    OptionalLong askedToRejoinNanos = OptionalLong.empty();

    /** Whether it fell silent while it shared a range with this node, and has not been heard from since. */
    boolean away;

    /** When it last came back from a restart or a silence, or began to refuse leases. */
    OptionalLong cameOrWentNanos = OptionalLong.empty();

    volatile boolean sharesRanges;
    boolean asksForHeartbeats;
    boolean refusesLeases;
    Reluctance reluctance = Reluctance.NONE;

    /** The peer's wall clock minus this node's steady one. Meaningful while a promise to the peer lasts. */
    long wallOffsetNanos;

    /** When it was last asked for the time, by a query or by a heartbeat that it answered. */
    long timeAskedNanos;

    final FramePace pace = new FramePace();
    final List<PeerMessage> unsent = new ArrayList<>();
    long unsentBytes;
    volatile long sentBytes;
    volatile long confirmedBytes;
    volatile long receivedBytes;

    Peer(int id) {
        this.id = id;
    }

    /** Whether the peer may believe that it holds a promise from this node. */
    boolean mayCountOnPromise(long nowNanos) {
        return givenEpoch != Promises.NO_EPOCH || (revoked && nowNanos - givenUntilNanos <= 0);
    }

    boolean mayFormerRunLead(long nowNanos) {
        return formerPromisesUntilNanos.isPresent() && nowNanos - formerPromisesUntilNanos.getAsLong() < 0;
    }
}
