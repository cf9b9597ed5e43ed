package io.stillframe.sim.cluster;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Version;
import io.stillframe.range.Ranges;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Looks at nodes directly. Clients soon learn to avoid a node that is cut off or behind, so they seldom ask the very
 * replica that could give a wrong answer.
 */
final class Prober {
    private static final Duration PERIOD = Duration.ofMillis(20);
    private static final int VOTERS_MIN = 3;

    private final World world;
    private final Simulator simulator;
    private final List<Host> hosts;
    private final SoleLeases leases;

    /** Reads wake idle replicas, which could hide one that would never wake by itself. */
    private boolean reads;

    Prober(World world, List<Host> hosts) {
        this.world = world;
        this.hosts = hosts;
        simulator = world.simulator();
        leases = new SoleLeases(simulator, hosts);
        reads = simulator.chance(0.5);
        probe();
    }

    /** Leases and voters are watched to the end, since repairs and drains go on after the faults. */
    void stopReading() {
        reads = false;
    }

    private void probe() {
        leases.check(hosts);
        List<ClusterClock> leaseholders = new ArrayList<>();
        for (Host host : hosts) {
            Ranges ranges = host.ranges();
            if (ranges != null) {
                if (!ranges.leaseTime().spans().isEmpty()) {
                    leaseholders.add(ranges.timelines().clock());
                }
                probeReplica(host, ranges, simulator.pick(world.keys().all));
            }
        }
        requireOneTime(leaseholders);
        simulator.after(PERIOD.toNanos(), this::probe);
    }

    /** Users seldom write at the very moment at which two clocks disagree, so the clocks are compared too. */
    private static void requireOneTime(List<ClusterClock> leaseholders) {
        for (ClusterClock stamping : leaseholders) {
            long stamp = stamping.stamp();
            if (stamping.mayStampWrites() && leaseholders.stream().anyMatch(other -> other.hasPassed(stamp))) {
                throw new AssertionError("A leaseholder would stamp a write " + stamp + ", which another has passed");
            }
        }
    }

    private void probeReplica(Host host, Ranges ranges, Key key) {
        Route route = ranges.route(key);
        if (route == null) {
            return;
        }
        // A repaired range begins with fewer, and a follower that replays its log passes through that again.
        boolean mayHaveFewer =
                world.history().isRepairing() || (world.history().isBeforeRepair(0) && route.leader() != host.nodeId());
        if (route.range().voters().size() < VOTERS_MIN && !mayHaveFewer) {
            throw new AssertionError("A range has too few voters to survive a lost disk: " + route);
        }
        if (reads && simulator.chance(0.3)) {
            host.onNetworkThread(() -> read(ranges, key));
        }
    }

    private void read(Ranges ranges, Key key) {
        long recent = Math.max(1, ranges.now() - simulator.between(Duration.ofNanos(1000), Duration.ofSeconds(2)));
        long asOf = simulator.chance(0.5) ? Request.LATEST : recent;
        Consumer<List<Version>> recorder = asOf == Request.LATEST
                ? world.history().beginRead(List.of(key))
                : versions -> world.history().readAsOf(asOf, versions);
        ranges.serve(new Request.Get(List.of(key), asOf), response -> {
            if (response instanceof Response.Values values) {
                simulator.count("reads straight from a replica: answered");
                recorder.accept(values.versions());
            }
        });
    }
}
