package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.SimNetwork;
import io.stillframe.sim.Simulator;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One node is bad in a way that lets its heartbeats through. It is healed, and then all nodes are bad alike. */
public final class OutlierScenario {
    private static final int KEYS = 8;

    private enum Fault {
        /** Links without traffic show their losses only by heartbeats. */
        LOSSY(20),
        LATE(5),
        FLAPPING(5),
        PAUSING(5),
        UNREACHABLE(8);

        final Duration sheddingMax;

        Fault(int seconds) {
            sheddingMax = Duration.ofSeconds(seconds);
        }
    }

    private final Simulator simulator;
    private final SimNetwork network;
    private final TestCluster cluster;
    private final Fault fault;
    private int healings;

    public OutlierScenario(Simulator simulator) {
        this.simulator = simulator;
        network = simulator.network();
        new Elections(simulator);
        cluster = new TestCluster(simulator);
        fault = List.of(Fault.values()).get(Math.floorMod(simulator.seed, Fault.values().length));
    }

    public void run() {
        form();
        harmOne();
        harmAll();
    }

    private void form() {
        int size = simulator.pick(List.of(3, 3, 4, 6));
        boolean zones = size != 4 && simulator.chance(0.5);
        IntStream.range(0, size)
                .forEach(i -> cluster.add(zones ? "zone" + i % 3 : "").start());
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.awaitServing();
        List<Key> keys = cluster.fill(3 * size).stream()
                .map(key -> Key.of(key + "/count"))
                .toList();
        IntStream.range(0, KEYS).forEach(i -> count(keys.get(i * keys.size() / KEYS), 0));
        cluster.runFor(Duration.ofSeconds(8));
    }

    private void harmOne() {
        TestNode victim = cluster.withId(cluster.call(new Admin.ListRanges(Key.of("k000")))
                .ranges()
                .getFirst()
                .leader());
        TestNode witness = simulator.pick(
                cluster.nodes.stream().filter(node -> node != victim).toList());
        simulator.log(() -> "FAULT " + fault + " on node " + victim.id());
        harm(victim);
        cluster.runFor(fault.sheddingMax);
        for (int second = 0; second < 12; second++) {
            assertThat(leads(victim))
                    .as("the node leads though it is %s", fault)
                    .isFalse();
            cluster.runFor(Duration.ofSeconds(1));
        }
        assertThat(warnings(witness)).singleElement().asString().startsWith("node " + victim.id());
        heal();
        cluster.runFor(Duration.ofSeconds(30));
        assertThat(warnings(witness)).isEmpty();
        cluster.eventually("leases to return", () -> leads(victim));
        simulator.count("nodes that recovered from being " + fault);
    }

    private void harmAll() {
        if (fault != Fault.UNREACHABLE) {
            cluster.nodes.forEach(this::harm);
            for (int i = 0; i < 6; i++) {
                cluster.runFor(Duration.ofSeconds(2));
                assertThat(3 * warnings(cluster.nodes.getFirst()).size())
                        .as("three times the outliers, while all are %s", fault)
                        .isLessThanOrEqualTo(fault == Fault.LOSSY ? cluster.nodes.size() : 0);
            }
        }
    }

    private void harm(TestNode node) {
        switch (fault) {
            case LOSSY -> onLinksOf(node, (from, to) -> network.setLoss(from, to, 0.05));
            case LATE -> others(node).forEach(to -> network.setExtraDelay(node.machine, to, 100_000_000));
            case FLAPPING ->
                repeat(healings, () -> {
                    onLinksOf(node, network::block);
                    simulator.after(500_000_000, network::heal);
                });
            case PAUSING -> repeat(healings, () -> node.freeze(Duration.ofMillis(500)));
            case UNREACHABLE -> {
                network.block(cluster.outsideMachine(), node.machine);
                network.block(node.machine, cluster.outsideMachine());
            }
        }
    }

    private void heal() {
        healings++;
        network.heal();
        network.clearExtraDelays();
    }

    private void repeat(int untilHealing, Runnable absence) {
        if (healings == untilHealing) {
            absence.run();
            simulator.after(2_500_000_000L, () -> repeat(untilHealing, absence));
        }
    }

    private void onLinksOf(TestNode node, BiConsumer<SimMachine, SimMachine> harm) {
        others(node).forEach(other -> {
            harm.accept(node.machine, other);
            harm.accept(other, node.machine);
        });
    }

    private Stream<SimMachine> others(TestNode node) {
        return Stream.concat(cluster.nodes.stream().map(other -> other.machine), Stream.of(cluster.outsideMachine()))
                .filter(machine -> machine != node.machine);
    }

    private List<String> warnings(TestNode through) {
        return cluster.result(cluster.send(through, new Admin.GetStatus())).warnings().stream()
                .filter(warning -> warning.contains("gives its leases away"))
                .toList();
    }

    private static boolean leads(TestNode node) {
        return !node.node.ranges().leaseTime().spans().isEmpty();
    }

    /** Increments the key without end, and reads it back. Nothing may fail, be applied twice or be missed. */
    private void count(Key key, long acknowledged) {
        cluster.client()
                .increment(key, 1)
                .thenCompose(value -> cluster.client()
                        .get(key)
                        .thenApply(read -> value + " " + new String(read.value(), StandardCharsets.UTF_8)))
                .whenComplete((seen, failure) ->
                        simulator.after(simulator.between(Duration.ofMillis(1), Duration.ofMillis(400)), () -> {
                            assertThat(failure).isNull();
                            assertThat(seen).isEqualTo((acknowledged + 1) + " " + (acknowledged + 1));
                            count(key, acknowledged + 1);
                        }));
    }
}
