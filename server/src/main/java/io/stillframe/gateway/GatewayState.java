package io.stillframe.gateway;

import io.stillframe.environment.NodeMemory.Share;
import io.stillframe.flow.MemoryBudget;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** What the connections of all loops share. */
final class GatewayState {
    private final GatewayLimits limits;
    private final ScanCommand scanCommand;
    private final AtomicLong lastConnectionId = new AtomicLong();
    private final AtomicInteger connections = new AtomicInteger();
    private final MemoryBudget smallCommands;
    private final MemoryBudget largeCommands;

    GatewayState(GatewayLimits limits) {
        this.limits = limits;
        MemoryBudget commands = limits.memory().budget(Share.COMMANDS);
        long tenth = commands.limitBytes() / 10;
        scanCommand = new ScanCommand(tenth);
        smallCommands = commands.branch("small commands", 2 * tenth);
        largeCommands = commands.branch("large commands", 7 * tenth);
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

    MemoryBudget smallCommands() {
        return smallCommands;
    }

    MemoryBudget largeCommands() {
        return largeCommands;
    }

    MemoryBudget output() {
        return limits.memory().budget(Share.SOCKET_OUTPUT);
    }
}
