package io.stillframe.range.peer;

/** The way to other nodes of this cluster, by id. */
public interface Peers {
    /** Sends a frame to that node's {@link Ranges#receive}, or drops it. Any thread may call this; it never blocks. */
    void send(int node, Lane lane, byte[] frame);

    /** Each lane has its own connection, so that a large frame never delays a heartbeat. */
    enum Lane {
        HEARTBEAT,
        RAFT,
        BULK
    }
}
