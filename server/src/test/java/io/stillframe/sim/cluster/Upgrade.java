package io.stillframe.sim.cluster;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.MemoryDestination.Operation;
import io.stillframe.meta.UpgradeCalls;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.Simulator;
import io.stillframe.sim.release.PreviousRelease;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Upgrades the hosts, takes some back, and tries to finalize at any moment. While one runs the previous release, nothing new may be used. */
final class Upgrade {
    private static final Duration LOOK_PERIOD = Duration.ofMillis(50);
    private static final Duration RACE = Duration.ofMillis(100);
    private static final Duration WAY_BACK_MAX = Duration.ofSeconds(15);
    private static final Set<Operation> WRITES = EnumSet.of(Operation.PUT, Operation.PUT_IF_ABSENT);

    private final Simulator simulator;
    private final List<Host> hosts;
    private final Terminal terminal;
    private boolean finishing;

    /** In most seeds it ends within the period, so that the gate opens amid faults. */
    Upgrade(World world, List<Host> hosts, Terminal terminal, Duration period) {
        this.terminal = terminal;
        simulator = world.simulator();
        this.hosts = hosts;

        for (MemoryDestination destination : List.of(world.destination(), world.scheduleDestination())) {
            destination.alsoAroundEachCall((operation, name) -> {
                if (WRITES.contains(operation) && isHeldBack()) {
                    simulator.after(0, () -> PreviousRelease.of(simulator.seed).requireKnownFile(name));
                }
            });
        }
        look();
        long lengthNanos = (long) (period.toNanos() * simulator.pick(List.of(0.4, 0.8, 1.0, 1.3)));
        for (Host host : hosts) {
            simulator.after(simulator.random().nextLong(lengthNanos), host::upgrade);
        }
        simulator.after(lengthNanos, () -> tryToFinalize(period.toNanos() / 10));
        simulator.after(simulator.random().nextLong(lengthNanos), this::takeOneBack);
    }

    /** Some hosts go back just as the leader decides. */
    private void tryToFinalize(long pauseNanos) {
        if (finishing || hosts.stream().anyMatch(Host::isGateOpen)) {
            return;
        }
        terminal.send(new UpgradeCalls.FinalizeUpgrade())
                .thenAccept(_ -> simulator.count("upgrades finalized amid faults"));
        if (simulator.chance(0.5)) {
            simulator.after(simulator.random().nextLong(RACE.toNanos()), this::takeOneBack);
        }
        simulator.after(pauseNanos, () -> tryToFinalize(pauseNanos));
    }

    private void takeOneBack() {
        if (!finishing) {
            Host host = simulator.pick(hosts);
            host.goBack();
            simulator.after(simulator.random().nextLong(WAY_BACK_MAX.toNanos()), host::upgrade);
        }
    }

    /** Call it on a healed cluster. */
    void finish() {
        finishing = true;
        hosts.forEach(Host::upgrade);
        terminal.await(
                "the upgrade to be finalized",
                _ -> terminal.send(new UpgradeCalls.FinalizeUpgrade()).handle((status, failure) -> {
                    if (status == null || !status.finalized()) {
                        throw new StillframeException(
                                ErrorCode.UNAVAILABLE, status == null ? Futures.messageOf(failure) : status.toString());
                    }
                    return status;
                }));
        simulator.await(
                "the release's gate to open",
                Terminal.PATIENCE,
                () -> hosts.stream().allMatch(Host::isGateOpen));
    }

    private boolean isHeldBack() {
        return hosts.stream().anyMatch(Host::holdsUpgradeBack);
    }

    private void look() {
        if (isHeldBack()) {
            for (Host host : hosts) {
                if (host.isGateOpen()) {
                    throw new AssertionError(host.machine + " takes the cluster for upgraded, before its last node is");
                }
            }
        }
        if (!hosts.stream().allMatch(Host::isGateOpen)) {
            simulator.after(LOOK_PERIOD.toNanos(), this::look);
        }
    }
}
