package io.stillframe.range.replica;

/** Something that waits for a replica to change, without holding anything that belongs to it. */
public interface Waiter {
    /** Goes as far as it can now. Returns true once it has finished, in success or failure. */
    boolean advance(Replica replica);

    /** Gives up: its time has run out, or the replica is gone. */
    void abandon();

    /**
     * Whether it touches only its replica and what belongs to that replica's loop, and so may run there. Other waiters
     * run on the node's loop, which holds up all ranges each time.
     */
    default boolean isConfined() {
        return false;
    }
}
