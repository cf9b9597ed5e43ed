package io.stillframe.gateway;

import io.stillframe.environment.ClientCount;
import io.stillframe.environment.NodeMemory;
import io.stillframe.environment.OpenFiles;
import java.time.Duration;

/**
 * What all of a node's Redis connections may take together.
 *
 * @param stallTimeout how long a request may take to arrive, or replies may go unread, before the connection is closed
 */
record GatewayLimits(int connectionsMax, NodeMemory memory, Duration stallTimeout) {
    private static final int CONNECTIONS_MAX = 20_000;

    static GatewayLimits of(NodeMemory memory) {
        int connectionsMax = Math.min(CONNECTIONS_MAX, ClientCount.affordable(memory, OpenFiles.REDIS_CLIENTS));
        return new GatewayLimits(connectionsMax, memory, Duration.ofSeconds(30));
    }

    static GatewayLimits defaults() {
        return of(NodeMemory.ofThisProcess());
    }
}
