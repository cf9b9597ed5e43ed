package io.stillframe.range.replica;

/** Something that waits for a replica to change, without holding anything that belongs to it. */
public interface Waiter {
    /** Goes as far as it can now. Returns true once it has finished, in success or failure. */
    boolean advance(Replica replica);

    /** Gives up: its time has run out, or the replica is gone. */
    void abandon();
}
