package io.stillframe.gateway;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** What the connections of all loops share. */
final class GatewayState {
    private final GatewayLimits limits;
    private final ScanCommand scanCommand = new ScanCommand();
    private final AtomicLong lastConnectionId = new AtomicLong();
    private final AtomicInteger connections = new AtomicInteger();
    private final AtomicLong heldBytes = new AtomicLong();

    GatewayState(GatewayLimits limits) {
        this.limits = limits;
    }

    GatewayLimits limits() {
        return limits;
    }

    ScanCommand scanCommand() {
        return scanCommand;
    }

    long nextConnectionId() {
        return lastConnectionId.incrementAndGet();
    }

    int connections() {
        return connections.get();
    }

    /** Counts a connection in any case, and returns whether it is within the limit. */
    boolean addConnection() {
        return connections.incrementAndGet() <= limits.connectionsMax();
    }

    void removeConnection() {
        connections.decrementAndGet();
    }

    long heldBytes() {
        return heldBytes.get();
    }

    void addHeldBytes(long change) {
        heldBytes.addAndGet(change);
    }

    boolean memoryIsShort() {
        return heldBytes.get() > limits.bufferBytesMax();
    }
}
