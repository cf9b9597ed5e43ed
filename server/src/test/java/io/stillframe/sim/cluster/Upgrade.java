package io.stillframe.sim.cluster;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.MemoryDestination.Operation;
import io.stillframe.sim.Simulator;
import io.stillframe.sim.release.PreviousRelease;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Restarts the hosts that begin on the previous release, on this one. Until the last has, nothing new may be used. */
final class Upgrade {
    private static final Duration LOOK_PERIOD = Duration.ofMillis(50);
    private static final Set<Operation> WRITES = EnumSet.of(Operation.PUT, Operation.PUT_IF_ABSENT);

    private final Simulator simulator;
    private final List<Host> hosts;

    /** In most seeds it ends within the period, so that the gate opens amid faults. */
    Upgrade(World world, List<Host> hosts, Duration period) {
        simulator = world.simulator();
        this.hosts = hosts;

        for (MemoryDestination destination : List.of(world.destination(), world.scheduleDestination())) {
            destination.alsoAroundEachCall((operation, name) -> {
                if (WRITES.contains(operation) && isHeldBack()) {
                    simulator.after(0, () -> PreviousRelease.requireKnownFile(name));
                }
            });
        }
        look();
        long lengthNanos = (long) (period.toNanos() * simulator.pick(List.of(0.4, 0.8, 1.0, 1.3)));
        for (Host host : hosts) {
            simulator.after(simulator.random().nextLong(lengthNanos), host::upgrade);
        }
    }

    /** Call it on a healed cluster. */
    void finish() {
        hosts.forEach(Host::upgrade);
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
