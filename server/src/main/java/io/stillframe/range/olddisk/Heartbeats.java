package io.stillframe.range.olddisk;

import java.util.List;

/** What this package needs of the heartbeats that carry its questions and answers. */
public interface Heartbeats {
    /** The nodes that this one sends heartbeats to, and that do not answer them. */
    List<Integer> silentPeers();

    /** Starts heartbeats to a node. */
    void track(int node);

    /** Sends the node a heartbeat now, without waiting for its turn. */
    void beatNow(int node);

    /** Whether this run of the node is the one that was last known to be at its address. */
    boolean isPresentRun(int node, long incarnation);
}
