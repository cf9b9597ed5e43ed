package io.stillframe.range.replica;

import java.util.ArrayDeque;
import java.util.Deque;

/** Replicas that wait their turn, each at most once. A replica remembers that it is here, so adding needs no lookup. */
public final class ReplicaQueue {
    /** A node has one queue for each. */
    public enum Purpose {
        FLUSH,
        TICK,
        APPLY
    }

    private final Purpose purpose;
    private final Deque<Replica> waiting = new ArrayDeque<>();

    public ReplicaQueue(Purpose purpose) {
        this.purpose = purpose;
    }

    /** Returns false if it was waiting already. */
    public boolean add(Replica replica) {
        return replica.enter(purpose) && waiting.add(replica);
    }

    public Replica remove() {
        Replica replica = waiting.remove();
        replica.leave(purpose);
        return replica;
    }

    public boolean isEmpty() {
        return waiting.isEmpty();
    }

    public int size() {
        return waiting.size();
    }
}
