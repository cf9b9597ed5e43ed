package io.stillframe.gateway;

import java.time.Duration;

/**
 * What all of a node's Redis connections may take together.
 *
 * @param bufferBytesMax beyond this, connections run one command at a time and large requests are refused
 * @param stallTimeout how long a request may take to arrive, or replies may go unread, before the connection is closed
 */
record GatewayLimits(int connectionsMax, long bufferBytesMax, Duration stallTimeout) {
    static GatewayLimits defaults() {
        return new GatewayLimits(20_000, Runtime.getRuntime().maxMemory() / 4, Duration.ofSeconds(30));
    }
}
