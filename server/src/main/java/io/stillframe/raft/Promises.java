package io.stillframe.raft;

/**
 * Promises between nodes, renewed by node heartbeats: "for a short time I will not vote against your leaders". A
 * promise may be revoked, and gets a new epoch whenever it has ended. It binds a follower only to a leader whose term it acknowledged, and
 * a leader counts it only in the epoch of that acknowledgement, so healing a partition cannot revive a dead lease.
 */
public interface Promises {
    long NO_EPOCH = 0;

    /** The epoch of this node's promise to another, or {@link #NO_EPOCH} if it has lapsed. */
    long givenTo(int node);

    /** The epoch of another node's promise to this one, or {@link #NO_EPOCH} if its time is up. It may have been revoked. Any thread. */
    long heldFrom(int node);

    /** The epoch in which the node answered a heartbeat that left after that time, or {@link #NO_EPOCH}. */
    long heldAfter(int node, long steadyNanos);

    /** Whether it is worth sending to the node. This may be a tick out of date, so no lease may rest on it. */
    default boolean seemsAlive(int node) {
        return heldFrom(node) != NO_EPOCH;
    }

    /** False for a while after a restart, since promises made before it are forgotten. */
    boolean mayVote();

    /** Of the heartbeats to that node, or 0 if it is not known. */
    default long roundTripNanos(int node) {
        return 0;
    }
}
