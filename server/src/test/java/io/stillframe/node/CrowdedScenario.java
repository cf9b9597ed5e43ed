package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.sim.Simulator;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Machines withhold the processor in bursts too short for a lease to lapse: first from one node, and then from all. */
public final class CrowdedScenario {
    private static final Duration SHEDDING_MAX = Duration.ofSeconds(8);

    private final Simulator simulator;
    private final TestCluster cluster;
    private final List<TestNode> starved = new ArrayList<>();
    private final Duration burst;

    public CrowdedScenario(Simulator simulator) {
        this.simulator = simulator;
        new Elections(simulator);
        cluster = new TestCluster(simulator);
        burst = Duration.ofMillis(simulator.pick(List.of(40, 90, 180)));
    }

    public void run() {
        form();
        starveOne();
        starveAll();
    }

    private void form() {
        IntStream.range(0, simulator.pick(List.of(3, 3, 4, 6)))
                .forEach(_ -> cluster.add("").start());
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.awaitServing();
        List<Key> keys = IntStream.range(0, 12)
                .mapToObj(i -> Key.of("k" + (char) ('a' + i)))
                .toList();
        cluster.call(new Admin.SplitRanges(keys));
        keys.forEach(key -> count(key, 0));
        cluster.runFor(Duration.ofSeconds(10));
    }

    private void starveOne() {
        TestNode victim = simulator.pick(
                cluster.nodes.stream().filter(CrowdedScenario::leads).toList());
        starve(victim);
        cluster.runFor(SHEDDING_MAX);
        for (int second = 0; second < 15; second++) {
            assertThat(leads(victim)).as("the starved node leads").isFalse();
            cluster.runFor(Duration.ofSeconds(1));
        }
        assertThat(warnings()).singleElement().asString().contains("node " + victim.id());

        starved.clear();
        cluster.eventually("the warning to end", () -> warnings().isEmpty());
        simulator.count("nodes that recovered");
    }

    private void starveAll() {
        cluster.nodes.forEach(this::starve);
        for (int i = 0; i < 4; i++) {
            cluster.runFor(Duration.ofSeconds(2));
            assertThat(warnings()).isEmpty();
        }
    }

    private List<String> warnings() {
        return cluster.status().warnings().stream()
                .filter(warning -> warning.contains("short of CPU"))
                .toList();
    }

    private static boolean leads(TestNode node) {
        return !node.node.ranges().leaseTime().spans().isEmpty();
    }

    private void starve(TestNode node) {
        starved.add(node);
        stutter(node);
    }

    private void stutter(TestNode node) {
        if (starved.contains(node)) {
            node.freeze(burst);
            long runNanos = simulator.between(Duration.ofMillis(10), Duration.ofMillis(30));
            simulator.after(burst.toNanos() + runNanos, () -> stutter(node));
        }
    }

    /** Increments the key without end. None may fail, and no node may show less than has been acknowledged. */
    private void count(Key key, long acknowledged) {
        for (TestNode node : cluster.nodes) {
            Version read = acknowledged == 0 ? null : node.node.ranges().latestAtHand(key);
            if (read != null) {
                assertThat(new String(read.value(), StandardCharsets.UTF_8)).isEqualTo(Long.toString(acknowledged));
            }
        }
        cluster.client()
                .increment(key, 1)
                .whenComplete((value, failure) ->
                        simulator.after(simulator.between(Duration.ofMillis(1), Duration.ofMillis(500)), () -> {
                            assertThat(failure).isNull();
                            assertThat(value).isEqualTo(acknowledged + 1);
                            count(key, value);
                        }));
    }
}
