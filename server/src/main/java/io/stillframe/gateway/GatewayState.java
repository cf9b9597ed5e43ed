package io.stillframe.gateway;

import io.stillframe.access.Guard;
import io.stillframe.environment.ClientCount;
import io.stillframe.environment.NodeMemory.Share;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.gateway.cuts.Cuts;
import io.stillframe.machine.Lobby;
import io.stillframe.net.Connection.Role;
import io.stillframe.rpc.server.RequestWatcher;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What the connections of all loops share. */
final class GatewayState {
    private final GatewayLimits limits;
    private final Guard guard;
    private final @Nullable Cuts cuts;
    private final RequestWatcher watcher;
    private final ScanCommand scanCommand;
    private final AtomicLong lastConnectionId = new AtomicLong();
    private final ClientCount clients;
    private final Lobby lobby;
    private final CommandBudgets ofWriters;

    /** The read role has its own, so that nothing it does gets a write refused. */
    private final CommandBudgets ofReaders;

    record CommandBudgets(MemoryBudget small, MemoryBudget large) {}

    GatewayState(GatewayLimits limits) {
        this(limits, Guard.withoutLog(), RequestWatcher.NONE);
    }

    GatewayState(GatewayLimits limits, Guard guard, RequestWatcher watcher) {
        this(limits, guard, watcher, null);
    }

    GatewayState(GatewayLimits limits, Guard guard, RequestWatcher watcher, @Nullable Cuts cuts) {
        this.cuts = cuts;
        this.watcher = watcher;
        this.guard = guard;
        this.limits = limits;
        clients = new ClientCount(limits.connectionsMax());
        lobby = new Lobby(limits.connectionsMax());
        MemoryBudget commands = limits.memory().budget(Share.COMMANDS);
        long percent = commands.limitBytes() / 100;
        scanCommand = new ScanCommand(5 * percent);
        ofWriters = new CommandBudgets(
                commands.branch("small commands", 17 * percent), commands.branch("large commands", 65 * percent));
        ofReaders = new CommandBudgets(
                commands.branch("readers' small commands", 5 * percent),
                commands.branch("readers' large commands", 8 * percent));
    }

    GatewayLimits limits() {
        return limits;
    }

    /** Null for a gateway without a node. */
    @Nullable
    Cuts cuts() {
        return cuts;
    }

    Guard guard() {
        return guard;
    }

    RequestWatcher watcher() {
        return watcher;
    }

    ScanCommand scanCommand() {
        return scanCommand;
    }

    long nextConnectionId() {
        return lastConnectionId.incrementAndGet();
    }

    int connections() {
        return clients.count();
    }

    ClientCount clients() {
        return clients;
    }

    Lobby lobby() {
        return lobby;
    }

    CommandBudgets commands(Role role) {
        return role == Role.READ ? ofReaders : ofWriters;
    }

    MemoryBudget output() {
        return limits.memory().budget(Share.SOCKET_OUTPUT);
    }
}
