package io.stillframe.sim.cluster;

import io.stillframe.range.host.RangeHost;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Has nodes take a running peer for dead, so that they elect others while it counts on their promises. Often it then
 * hears nothing from them for a while, and its users still reach it.
 */
final class FalseAlarms {
    private final Simulator simulator;
    private final List<Host> hosts;
    private final BooleanSupplier isOver;

    FalseAlarms(Simulator simulator, List<Host> hosts, BooleanSupplier isOver) {
        this.simulator = simulator;
        this.hosts = hosts;
        this.isOver = isOver;
        awaitNext();
    }

    private void awaitNext() {
        simulator.after(simulator.between(Duration.ofMillis(300), Duration.ofSeconds(4)), () -> {
            if (!isOver.getAsBoolean()) {
                raise(simulator.pick(hosts));
                awaitNext();
            }
        });
    }

    private void raise(Host accused) {
        simulator.count("faults: false alarms");
        simulator.log(() -> "FAULT false alarm about " + accused.machine);
        double share = simulator.pick(List.of(0.6, 1.0));
        boolean isolates = simulator.chance(0.7);
        for (Host host : hosts) {
            if (host != accused && host.ranges() instanceof RangeHost ranges && simulator.chance(share)) {
                ranges.onPortClosed(accused.nodeId());
                if (isolates) {
                    long nanos = simulator.between(Duration.ofMillis(100), Duration.ofSeconds(1));
                    simulator.network().blockFor(host.machine, accused.machine, nanos);
                    simulator.network().blockFor(accused.machine, host.machine, nanos);
                }
            }
        }
    }
}
