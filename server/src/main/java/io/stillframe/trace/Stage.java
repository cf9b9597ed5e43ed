package io.stillframe.trace;

import java.util.List;
import java.util.Locale;

/** What a request is waiting for. It may skip a stage, or come back to one. */
public enum Stage {
    /** In the Redis gateway, until the command is sent to its leader. */
    GATEWAY,
    /** From the client's first attempt at a write until a network loop has read this one. */
    ARRIVAL,
    /** For a loop to take it up. */
    QUEUE,
    /** For its replica to get a lease, a seal or room on the disk. */
    LEASE,
    /** For followers to confirm the lease and tell the time. */
    CONFIRM,
    /** For a key that a transaction holds, or that others wait for. */
    KEY,
    /** A transaction, for the votes and results of its other ranges. */
    PREPARE,
    /** Until its entry is sent to the followers. */
    PACING,
    /** Until that is on the leader's disk, or on a majority's. */
    FSYNC,
    MAJORITY,
    APPLY,
    /** A read, for writes of its keys that are in flight. */
    EARLIER_WRITES,
    /** A read, for the cache or the disk. A write, for cold keys that it or an earlier one depends on. */
    STORE,
    COMMIT_WAIT,
    /** Until the network loop has written the answer. */
    REPLY;

    public static final List<Stage> ALL = List.of(values());

    private final String label = name().toLowerCase(Locale.ROOT);

    @Override
    public String toString() {
        return label;
    }
}
