package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.client.AsyncClient;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One name in {@code --join} stands for all nodes, as a headless service's does. */
class SharedNameTest {
    private static final String NAME = "db:7400";

    private TestCluster cluster;

    static IntStream seeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("seeds", 20));
    }

    @Test
    void initOnEveryNodeFormsOneCluster() {
        start(1, 4);
        publish(_ -> cluster.nodes);

        cluster.nodes.forEach(node -> cluster.send(node, new Admin.Init()));
        cluster.awaitServing();

        assertThat(clusterIds()).hasSize(1);
        assertThat(cluster.status().metaVoters()).hasSize(3);
    }

    @Test
    void initIsRefusedWhileTheNameShowsEachNodeOnlyItself() {
        start(1, 3);
        cluster.simulator.network().publish("db", List::of);

        for (TestNode node : cluster.nodes) {
            assertThatThrownBy(() -> cluster.result(cluster.send(node, new Admin.Init())))
                    .hasMessageContaining("only 1 of the 3 nodes");
        }
        assertThat(clusterIds()).isEmpty();
    }

    @Test
    void initIsRefusedWhileANodeBehindTheNameIsSilent() {
        start(1, 5);
        publish(_ -> cluster.nodes);
        cluster.nodes.getLast().kill();

        assertThatThrownBy(() -> cluster.call(new Admin.Init())).hasMessageContaining("db:7400 (at n5:7400)");
    }

    @Test
    void initIsRefusedIfAFounderIsNotAtTheAddressThatItAdvertises() {
        start(1, 3);
        publish(_ -> cluster.nodes);
        TestNode last = cluster.nodes.getLast();
        last.kill();
        last.advertised = "mistyped:7400";
        last.start();

        assertThatThrownBy(() -> cluster.call(new Admin.Init())).hasMessageContaining("advertises, mistyped:7400");
        assertThat(clusterIds()).isEmpty();
    }

    @Test
    void recordsOfAFamilyThatNoNodeListensOnAreNotWaitedFor() {
        start(1, 3);
        List<SimMachine> records = new ArrayList<>();
        for (TestNode node : cluster.nodes) {
            records.addAll(List.of(node.machine, cluster.simulator.newMachine("[fd00::" + records.size() + "]")));
        }
        cluster.simulator.network().publish("db", _ -> records);

        cluster.call(new Admin.Init());

        cluster.awaitAllOn(1, 2, 3);
    }

    /** Any two sets of three among five nodes share one, so nothing that DNS says may give two clusters. */
    @ParameterizedTest
    @MethodSource("seeds")
    void fiveNodesFormOneClusterWhateverPartOfTheRecordsEachSees(int seed) {
        start(seed, 5);
        Simulator simulator = cluster.simulator;
        List<TestNode> nodes = cluster.nodes;
        List<List<TestNode>> views =
                new ArrayList<>(nodes.stream().map(_ -> someOf(nodes)).toList());
        publish(views::get);
        simulator
                .network()
                .setDelay(Duration.ofMillis(simulator.pick(List.of(1, 30, 100))).toNanos());
        cluster.runFor(Duration.ofSeconds(1));

        for (int round = 0; round < 30; round++) {
            nodes.forEach(node -> cluster.send(node, new Admin.Init()));
            cluster.runFor(Duration.ofNanos(simulator.between(Duration.ofMillis(1), Duration.ofSeconds(1))));
            views.set(simulator.random().nextInt(5), someOf(nodes));
            if (simulator.chance(0.2)) {
                TestNode one = simulator.pick(nodes);
                someOf(nodes).stream()
                        .filter(other -> other != one)
                        .forEach(other -> simulator.network().block(one.machine, other.machine));
            } else if (simulator.chance(0.2)) {
                simulator.network().heal();
            }
        }
        simulator.network().heal();
        simulator.network().setDelay(Duration.ofMillis(1).toNanos());
        Collections.fill(views, nodes);
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(clusterIds()).hasSizeLessThan(2);
        cluster.call(new Admin.Init());
        cluster.awaitServing();
        assertThat(clusterIds()).hasSize(1);
    }

    @Test
    void sixNodesThatDnsSplitsFormOneClusterIfTheListAlsoNamesOneOfThem() {
        start(1, 6);
        publish(asker -> asker < 3 ? cluster.nodes.subList(0, 3) : cluster.nodes.subList(3, 6));
        SimMachine first = cluster.nodes.getFirst().machine;
        List<SimMachine> cutOff =
                cluster.nodes.stream().skip(3).map(node -> node.machine).toList();
        cluster.simulator.network().publish("db-0.db", asker -> cutOff.contains(asker) ? List.of() : List.of(first));
        cluster.nodes.getFirst().advertised = "db-0.db:7400";
        for (TestNode node : cluster.nodes) {
            node.kill();
            node.join = List.of("db-0.db:7400", NAME);
            node.start();
        }
        cluster.runFor(Duration.ofSeconds(1));

        cluster.nodes.forEach(node -> cluster.send(node, new Admin.Init()));
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(clusterIds()).hasSize(1);
    }

    @Test
    void aClientThatKnowsOnlyTheNameGetsPastNodesThatAreFrozenOrInNoCluster() {
        start(1, 3);
        publish(_ -> cluster.nodes);
        cluster.call(new Admin.Init());
        cluster.put("k", "v");
        for (int i = 0; i < 3; i++) {
            TestNode useless = cluster.add("");
            useless.join = List.of();
            useless.start();
            useless.freeze(Duration.ofMinutes(i));
        }

        for (int i = 0; i < 10; i++) {
            long startNanos = cluster.simulator.nowNanos();
            AsyncClient client = cluster.newClient(NAME);
            cluster.result(client.get(Key.of("k")));
            assertThat(Duration.ofNanos(cluster.simulator.nowNanos() - startNanos))
                    .isLessThan(Duration.ofSeconds(2));
        }
    }

    private void start(int seed, int nodes) {
        cluster = new TestCluster(seed);
        publish(_ -> List.of());
        for (int i = 0; i < nodes; i++) {
            TestNode node = cluster.add("");
            node.join = List.of(NAME);
            node.start();
        }
    }

    /** The view is given the index of the node that asks, and 0 for a client. */
    private void publish(Function<Integer, List<TestNode>> view) {
        cluster.simulator.network().publish("db", asker -> {
            int index =
                    cluster.nodes.stream().map(node -> node.machine).toList().indexOf(asker);
            return view.apply(Math.max(index, 0)).stream()
                    .map(node -> node.machine)
                    .toList();
        });
    }

    private List<TestNode> someOf(List<TestNode> nodes) {
        return nodes.stream().filter(_ -> cluster.simulator.chance(0.4)).toList();
    }

    private List<String> clusterIds() {
        return cluster.nodes.stream()
                .map(node -> node.node.describe().clusterId())
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }
}
