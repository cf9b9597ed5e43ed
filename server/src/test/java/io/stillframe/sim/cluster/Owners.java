package io.stillframe.sim.cluster;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Route;
import io.stillframe.range.Ranges;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Sees to it that each key has one owner: no two leases among the nodes that remain, and no answer from a lost node. */
final class Owners {

    private static final Duration PERIOD = Duration.ofMillis(50);

    /** Only a repair takes a range this far. */
    private static final long REPAIRED_GENERATION = 1_000_000;

    private final Simulator simulator;
    private final List<Host> hosts;
    private final List<Integer> lost;
    private final SoleLeases leases;

    /** The list of lost nodes may grow. */
    Owners(Simulator simulator, List<Host> hosts, List<Integer> lost) {
        this.simulator = simulator;
        this.hosts = hosts;
        this.lost = lost;
        leases = new SoleLeases(simulator, hosts);
    }

    void watch() {
        leases.check(
                hosts.stream().filter(host -> !lost.contains(host.nodeId())).toList());
        for (Host host : hosts) {
            Ranges ranges = host.ranges();
            if (ranges != null && lost.contains(host.nodeId())) {
                probe(host, ranges, Key.of(simulator.pick(Clerks.GROUPS) + simulator.pick(List.of("count", "absent"))));
            }
        }
        simulator.after(PERIOD.toNanos(), this::watch);
    }

    private void probe(Host host, Ranges ranges, Key key) {
        Route own = ranges.route(key);
        if (own == null) {
            return;
        }
        boolean repaired = hosts.stream()
                .filter(other -> !lost.contains(other.nodeId()))
                .flatMap(other -> Stream.ofNullable(other.ranges()))
                .flatMap(other -> Stream.ofNullable(other.route(key)))
                .anyMatch(route -> route.leader() != RangeDescriptor.NO_NODE
                        && route.range().generation() - own.range().generation() > REPAIRED_GENERATION / 2);
        host.onNetworkThread(() -> ranges.serve(new Request.Get(List.of(key), Request.LATEST), response -> {
            boolean answered = response instanceof Response.Values || ranges.latestAtHand(key) != null;
            simulator.count("reads of a lost node " + (repaired ? "after" : "before") + " the repair: "
                    + (answered ? "answered" : "refused"));
            if (answered && repaired) {
                simulator.fail(host.machine + " is lost, and answered for " + key, new IllegalStateException());
            }
        }));
    }
}
