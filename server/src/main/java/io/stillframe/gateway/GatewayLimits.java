package io.stillframe.gateway;

import io.stillframe.environment.NodeMemory;
import java.time.Duration;

/**
 * What all of a node's Redis connections may take together.
 *
 * @param stallTimeout how long a request may take to arrive, or replies may go unread, before the connection is closed
 */
record GatewayLimits(int connectionsMax, NodeMemory memory, Duration stallTimeout) {
    private static final int CONNECTIONS_MAX = 20_000;

    /** A connection's own objects, and the tiny command that it may always run, take a small part of this. */
    private static final int HEAP_BYTES_PER_CONNECTION = 64 << 10;

    static GatewayLimits of(NodeMemory memory) {
        int connectionsMax = (int) Math.min(CONNECTIONS_MAX, memory.heapBytes() / HEAP_BYTES_PER_CONNECTION);
        return new GatewayLimits(connectionsMax, memory, Duration.ofSeconds(30));
    }

    static GatewayLimits defaults() {
        return of(NodeMemory.ofThisProcess());
    }
}
