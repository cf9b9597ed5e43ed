package io.stillframe.sim.cluster;

import io.stillframe.meta.Admin;
import io.stillframe.meta.NodeStatus;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.range.Ranges;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Ranges come to be spread over the zones. Then nodes go away for less than {@code replication.dead-after}, while
 * splits give placement something to balance. The nodes' own replicas must show that no range ever has fewer zones.
 */
final class ShortAbsences {
    private static final Duration LOOK_PAUSE = Duration.ofMillis(20);

    /** Longer than placement lets a range rest after a move. */
    private static final Duration REST = Duration.ofSeconds(11);

    /** Long enough for the metadata leader to notice, and to act. */
    private static final Duration ABSENCE = Duration.ofSeconds(7);

    private final World world;
    private final Simulator simulator;
    private final Terminal terminal;
    private final List<Host> hosts;
    private final Map<Integer, String> zones = new TreeMap<>();
    private final Map<Long, RangeDescriptor> newest = new TreeMap<>();
    private List<String> activeZones = List.of();
    private long changedNanos;
    private boolean judging;
    private boolean ended;

    ShortAbsences(World world, Terminal terminal, List<Host> hosts) {
        this.world = world;
        this.terminal = terminal;
        this.hosts = hosts;
        simulator = world.simulator();
    }

    /** Call it on a healed cluster. */
    void play() {
        terminal.call(new Admin.SetSetting("replication.dead-after", "10m"));
        changedNanos = simulator.nowNanos();
        look();
        simulator.await(
                "placement to rest", Terminal.PATIENCE, () -> simulator.nowNanos() - changedNanos > REST.toNanos());
        List<NodeStatus> nodes = terminal.call(new Admin.ListNodes()).nodes();
        nodes.forEach(node -> zones.put(node.id(), node.zone()));
        activeZones = nodes.stream()
                .filter(node -> node.state() == NodeStatus.State.ACTIVE)
                .map(NodeStatus::zone)
                .toList();
        List<Admin.RangeInfo> ranges = terminal.call(new Admin.ListRanges()).ranges();
        ranges.forEach(range -> requireSpread(range.id(), range.replicas()));
        judging = true;

        Host first = simulator.pick(hosts);
        int firstId = first.nodeId();
        List<RangeDescriptor> held = newest.values().stream()
                .filter(range -> range.voters().contains(firstId))
                .toList();
        stop(first);
        simulator.runFor(ABSENCE);
        for (RangeDescriptor range : held) {
            if (!newest.getOrDefault(range.id(), range).voters().contains(firstId)) {
                throw new AssertionError("Node " + firstId + " was away briefly, and lost its replica of " + range);
            }
        }
        for (int round = 0; round < 3; round++) {
            splitSome();
            simulator.runFor(Duration.ofNanos(simulator.between(Duration.ofMillis(200), Duration.ofSeconds(3))));
            hosts.forEach(Host::letStart);
            simulator.runFor(Duration.ofNanos(simulator.between(Duration.ofMillis(200), Duration.ofSeconds(3))));
            Host next = simulator.pick(hosts);
            boolean wholeZone = simulator.chance(0.5);
            hosts.stream()
                    .filter(host -> wholeZone ? host.zone.equals(next.zone) : host == next)
                    .forEach(this::stop);
        }
        hosts.forEach(Host::letStart);
        ended = true;
        simulator.count("checks of the spread over zones");
    }

    private void stop(Host host) {
        simulator.log(() -> "FAULT " + host.machine + " goes away for a short while");
        host.keepDown();
    }

    private void splitSome() {
        terminal.send(new Admin.SplitRanges(Stream.generate(() -> world.keys().randomBoundary(simulator.random()))
                .limit(4)
                .toList()));
    }

    private void look() {
        for (Host host : hosts) {
            Ranges ranges = host.ranges();
            if (ranges != null) {
                ranges.replicas()
                        .thenAccept(all -> all.stream()
                                .filter(replica -> replica.leading())
                                .forEach(replica -> see(replica.route().range())));
            }
        }
        if (!ended) {
            simulator.after(LOOK_PAUSE.toNanos(), this::look);
        }
    }

    private void see(RangeDescriptor range) {
        RangeDescriptor known = newest.get(range.id());
        if (!ended && (known == null || known.generation() < range.generation())) {
            newest.put(range.id(), range);
            changedNanos = simulator.nowNanos();
            if (judging) {
                simulator.count("range changes beside short absences");
                try {
                    requireSpread(range.id(), range.voters());
                } catch (AssertionError fault) {
                    simulator.fail(String.valueOf(fault.getMessage()), fault);
                }
            }
        }
    }

    /** A move adds a voter before it removes one, so a zone may have one more while the range does. */
    private void requireSpread(long rangeId, List<Integer> voters) {
        List<String> used = voters.stream().map(zones::get).toList();
        int size = world.shape().replicas();
        boolean tooFew = used.stream().distinct().count()
                < Math.min(size, activeZones.stream().distinct().count());
        int most = used.stream()
                .mapToInt(zone -> Collections.frequency(used, zone))
                .max()
                .orElseThrow();
        if (tooFew || (voters.size() == size && most > leastInFullestZone(size))) {
            throw new AssertionError("Range %d is on nodes %s, in %s, although the cluster has %s"
                    .formatted(rangeId, voters, used, activeZones));
        }
    }

    private int leastInFullestZone(int size) {
        for (int most = 1; most < size; most++) {
            int cap = most;
            if (activeZones.stream()
                            .distinct()
                            .mapToInt(zone -> Math.min(cap, Collections.frequency(activeZones, zone)))
                            .sum()
                    >= size) {
                return most;
            }
        }
        return size;
    }
}
