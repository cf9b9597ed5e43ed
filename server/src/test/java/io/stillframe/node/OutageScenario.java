package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.range.Ranges;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * All machines but one lose power and return. That one has either stayed off, or serves a range beyond a partition with
 * originals whose copies have started among the others. The others cannot tell which, and must soon write, in order.
 */
public final class OutageScenario {
    private static final Key WEST = Key.of("west");
    private static final Key YONDER = Key.of("yonder");

    /** A start that skipped its wait by jumping would be further ahead of the true time. */
    private static final long LEAD_NANOS_MAX = Duration.ofSeconds(1).toNanos();

    private final Simulator simulator;
    private final TestCluster cluster;
    private final List<TestNode> nodes;
    private final Map<TestNode, TestNode> twins = new HashMap<>();
    private final List<TestNode> far = new ArrayList<>();
    private final List<TestNode> near = new ArrayList<>();

    /** The latest time at which some leaseholder could have stamped a write, and then revealed it. */
    private long revealed;

    public OutageScenario(Simulator simulator) {
        this.simulator = simulator;
        cluster = new TestCluster(simulator);
        nodes = new ArrayList<>(Stream.generate(() -> cluster.add(""))
                .limit(simulator.pick(List.of(7, 8, 9, 12)))
                .toList());
    }

    public void run() {
        run(2);
    }

    /** With no originals, the missing machine has stayed off. */
    void run(int originalsMax) {
        form();
        TestNode missing = nodes.getFirst();
        // The second shares "yonder" with the missing node, and the fourth shares no range with the second.
        List<TestNode> originals = Stream.of(nodes.get(1), nodes.get(3))
                .limit(simulator.random().nextInt(originalsMax + 1))
                .toList();
        List<TestNode> copies = originals.stream().map(this::addTwin).toList();
        simulator.count(originals.isEmpty() ? "machines that stay off" : "originals beyond a partition");

        far.add(missing);
        far.addAll(originals);
        nodes.stream().filter(node -> !far.contains(node)).forEach(near::add);
        near.forEach(TestNode::cutPower);
        if (originals.isEmpty()) {
            missing.cutPower();
        }
        for (int i = 0; i < copies.size(); i++) {
            copies.get(i).disk = originals.get(i).disk.snapshot();
        }
        near.addAll(copies);
        partition();
        Duration outage = Duration.ofSeconds(simulator.pick(List.of(1, 5, 40)));
        cluster.runFor(outage);

        Duration wallError = Duration.ofSeconds(simulator.pick(List.of(0, 0, -3600, 3600)));
        for (TestNode node : near) {
            node.machine.setWallError(wallError);
            node.start();
            cluster.runFor(Duration.ofNanos(simulator.between(Duration.ZERO, Duration.ofMillis(500))));
        }
        long startNanos = simulator.nowNanos();
        // Clocks that are far ahead are not believed, so they shorten no wait.
        boolean clocksShowTheOutage = wallError.isZero() && outage.toSeconds() > 30;
        simulator.await(
                "writes to go on",
                Duration.ofSeconds(clocksShowTheOutage ? 20 : 40),
                () -> !writersAmong(near).isEmpty());
        simulator.log(() -> "Writes go on after " + (simulator.nowNanos() - startNanos) / 1e9 + " s");
        assertThat(cluster.result(cluster.newClient(nodes.get(4)).put(WEST, new byte[1])))
                .isPositive();

        cluster.runFor(Duration.ofSeconds(3));
        heal(missing, copies);
    }

    private TestNode addTwin(TestNode original) {
        TestNode copy = cluster.add("");
        copy.advertised = original.advertised;
        twins.put(original, copy);
        return copy;
    }

    private void startByName(TestNode original) {
        String name = "db" + nodes.indexOf(original);
        original.advertised = name + ":7400";
        simulator.network().publish(name, asker -> {
            TestNode copy = twins.getOrDefault(original, original);
            boolean seesCopy = copy.isUp() && far.stream().noneMatch(node -> node.machine == asker);
            return List.of((seesCopy ? copy : original).machine);
        });
        original.start();
    }

    private void form() {
        nodes.forEach(this::startByName);
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.awaitServing();
        cluster.set("placement.balance", "off");
        cluster.call(new Admin.SplitRanges(List.of(YONDER)));
        // One of the two ranges stays on the founders.
        Collections.shuffle(nodes, simulator.random());
        nodes.sort(Comparator.comparing(node -> node.id() > 3));
        Collections.rotate(nodes.subList(0, 6), simulator.pick(List.of(0, 3)));
        cluster.place(YONDER, idsInAnyOrder(nodes.subList(0, 3)));
        cluster.place(WEST, idsInAnyOrder(nodes.subList(3, 6)));
        cluster.runFor(Duration.ofNanos(simulator.between(Duration.ofSeconds(10), Duration.ofSeconds(25))));
        watchOrder();
    }

    private List<Integer> idsInAnyOrder(List<TestNode> some) {
        List<Integer> ids = new ArrayList<>(some.stream().map(TestNode::id).toList());
        Collections.shuffle(ids, simulator.random());
        return ids;
    }

    private void partition() {
        for (TestNode one : far) {
            for (TestNode other : near) {
                simulator.network().block(one.machine, other.machine);
                simulator.network().block(other.machine, one.machine);
            }
        }
    }

    private void heal(TestNode missing, List<TestNode> copies) {
        copies.forEach(TestNode::kill);
        simulator.network().heal();
        if (!missing.isUp()) {
            missing.start();
        }
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(cluster.result(cluster.newClient(missing).put(YONDER, new byte[1])))
                .isPositive();
    }

    private void watchOrder() {
        List<ClusterClock> writers = writersAmong(cluster.nodes);
        writers.forEach(clock -> revealed = Math.max(revealed, clock.now() - 1));
        if (cluster.timelinesOfWriters().size() > 1 || writers.stream().anyMatch(clock -> clock.stamp() <= revealed)) {
            simulator.fail("A write could be stamped below an earlier one", new IllegalStateException());
        }
        long trueTime = nodes.getFirst().machine.wallNanos();
        if (writers.stream().anyMatch(clock -> clock.now() > trueTime + LEAD_NANOS_MAX)) {
            simulator.fail("Cluster time is ahead, so keys expire early", new IllegalStateException());
        }
        simulator.after(Duration.ofMillis(40).toNanos(), this::watchOrder);
    }

    private static List<ClusterClock> writersAmong(List<TestNode> some) {
        return some.stream()
                .filter(TestNode::isUp)
                .<Ranges>flatMap(node -> Stream.ofNullable(node.node.ranges()))
                .filter(ranges -> !ranges.leaseTime().spans().isEmpty())
                .map(ranges -> ranges.timelines().clock())
                .filter(ClusterClock::mayStampWrites)
                .toList();
    }
}
