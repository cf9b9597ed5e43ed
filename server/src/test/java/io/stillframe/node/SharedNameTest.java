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
import org.junit.jupiter.params.provider.ValueSource;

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

        cluster.nodes.forEach(node -> cluster.send(node, new Admin.Init(4)));
        cluster.awaitServing();

        assertThat(clusterIds()).hasSize(1);
        assertThat(cluster.status().metaVoters()).hasSize(3);
    }

    @Test
    void initIsRefusedWhileTheNameShowsEachNodeOnlyItself() {
        start(1, 3);
        cluster.simulator.network().publish("db", List::of);

        for (TestNode node : cluster.nodes) {
            assertThatThrownBy(() -> cluster.result(cluster.send(node, new Admin.Init(3))))
                    .hasMessageContaining("--nodes says 3, but the join list leads to 1");
        }
        assertThat(clusterIds()).isEmpty();
    }

    @Test
    void initIsRefusedWhileANodeBehindTheNameIsSilent() {
        start(1, 5);
        publish(_ -> cluster.nodes);
        cluster.nodes.getLast().kill();

        assertThatThrownBy(() -> cluster.call(new Admin.Init(5))).hasMessageContaining("db:7400 (at n5:7400)");
    }

    @Test
    void initIsRefusedIfAFounderIsNotAtTheAddressThatItAdvertises() {
        start(1, 3);
        publish(_ -> cluster.nodes);
        TestNode last = cluster.nodes.getLast();
        last.kill();
        last.advertised = "mistyped:7400";
        last.start();

        assertThatThrownBy(() -> cluster.call(new Admin.Init(3))).hasMessageContaining("advertises, mistyped:7400");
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

        cluster.call(new Admin.Init(3));

        cluster.awaitAllOn(1, 2, 3);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nodesFormOneClusterWhateverPartOfTheRecordsEachSees(int seed) {
        int count = 5 + seed % 5;
        start(seed, count);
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
            nodes.forEach(node -> cluster.send(node, new Admin.Init(simulator.pick(List.of(0, count)))));
            cluster.runFor(Duration.ofNanos(simulator.between(Duration.ofMillis(1), Duration.ofSeconds(1))));
            views.set(simulator.random().nextInt(count), someOf(nodes));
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
        cluster.call(new Admin.Init(count));
        cluster.awaitServing();
        assertThat(clusterIds()).hasSize(1);
    }

    /** With one record for each group, the others of the group make themselves known by asking. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void groupsThatDnsSplitsFormNothingUntilTheySeeEachOther(int recordsShown) {
        start(1, 6);
        publish(asker -> cluster.nodes.subList(asker / 3 * 3, asker / 3 * 3 + recordsShown));
        cluster.runFor(Duration.ofSeconds(1));

        for (TestNode node : cluster.nodes) {
            assertThatThrownBy(() -> cluster.result(cluster.send(node, new Admin.Init())))
                    .hasMessageContaining("init --nodes N");
            assertThatThrownBy(() -> cluster.result(cluster.send(node, new Admin.InitForRestore())))
                    .hasMessageContaining("init --nodes N");
            assertThatThrownBy(() -> cluster.result(cluster.send(node, new Admin.InitForRestore(6))))
                    .hasMessageContaining("--nodes says 6, but the join list leads to 3");
        }
        assertThat(clusterIds()).isEmpty();

        publish(_ -> cluster.nodes);
        cluster.nodes.forEach(node -> cluster.send(node, new Admin.Init(6)));
        cluster.awaitServing();
        assertThat(clusterIds()).hasSize(1);
    }

    @Test
    void initIsRefusedIfMoreNodesAnswerThanWereStated() {
        start(1, 4);
        publish(_ -> cluster.nodes);

        assertThatThrownBy(() -> cluster.call(new Admin.Init(3))).hasMessageContaining("leads to 4");
        assertThat(clusterIds()).isEmpty();
    }

    @Test
    void aNameForEachZoneNeedsTheNumberOfNodesToo() {
        start(1, 4);
        listNames(List.of(cluster.nodes.subList(0, 1), cluster.nodes.subList(1, 4)));

        assertThatThrownBy(() -> cluster.call(new Admin.Init())).hasMessageContaining("init --nodes N");
        cluster.call(new Admin.Init(4));

        cluster.awaitServing();
        assertThat(clusterIds()).hasSize(1);
    }

    @Test
    void aMajorityOfNodesThatAreListedOneByOneUnderAliasesNeedsNoNumber() {
        start(1, 3);
        listNames(cluster.nodes.stream().map(List::of).toList());
        cluster.nodes.getLast().kill();

        assertThat(cluster.call(new Admin.Init()).alreadyFormed()).isFalse();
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
        cluster.call(new Admin.Init(3));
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

    /** Restarts the nodes with a join list that has a name for each group. */
    private void listNames(List<List<TestNode>> groups) {
        List<String> join = new ArrayList<>();
        for (List<TestNode> group : groups) {
            String host = "db" + join.size();
            cluster.simulator
                    .network()
                    .publish(host, _ -> group.stream().map(node -> node.machine).toList());
            join.add(host + ":7400");
        }
        for (TestNode node : cluster.nodes) {
            node.kill();
            node.join = join;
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
