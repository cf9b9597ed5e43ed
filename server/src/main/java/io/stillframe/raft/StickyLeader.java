package io.stillframe.raft;

import static io.stillframe.protocol.RangeDescriptor.NO_NODE;

import io.stillframe.environment.Knob;
import java.time.Duration;

/**
 * The leader whose lease may rest on this follower. While the node's promise to it lasts, the follower neither votes
 * nor stands. It is kept apart from the term, since a stray message can raise that without ending the lease.
 */
final class StickyLeader {
    private static final Knob CHECK_EVERY = Knob.time("check on a leader", Duration.ofMillis(150));

    private final RaftHost host;
    private final Promises promises;

    private int leader = NO_NODE;
    private long term;
    private boolean inDoubt;
    private long nextCheckNanos;

    StickyLeader(RaftHost host, Promises promises) {
        this.host = host;
        this.promises = promises;
    }

    /** Returns the epoch in which the leader may count on this follower. */
    long pledge(int newLeader, long newTerm) {
        leader = newLeader;
        term = newTerm;
        inDoubt = false;
        return promises.givenTo(newLeader);
    }

    boolean binds() {
        if (leader != NO_NODE && promises.givenTo(leader) == Promises.NO_EPOCH) {
            release();
        }
        return leader != NO_NODE;
    }

    void release() {
        leader = NO_NODE;
        inDoubt = false;
    }

    /** A handover for this term proves that every earlier leader's lease is over. */
    void onHandover(long newTerm) {
        if (newTerm > term) {
            release();
        }
    }

    void onResigned(int node, long resignedTerm) {
        if (node == leader && resignedTerm >= term) {
            release();
        }
    }

    /** Keeps asking the leader whether it still leads, until it answers either way. */
    void doubt() {
        if (leader != NO_NODE && !inDoubt) {
            inDoubt = true;
            nextCheckNanos = host.nanoTime();
        }
    }

    /** Returns whether an answer is still awaited. */
    boolean tick() {
        if (inDoubt && host.nanoTime() - nextCheckNanos >= 0) {
            nextCheckNanos = host.nanoTime() + host.valueOf(CHECK_EVERY);
            host.send(leader, new RaftMessage.LeaderCheck(term));
        }
        return inDoubt;
    }
}
