package io.stillframe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.sim.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node finds its cluster through its join list, and a cluster the nodes on it. */
class JoinListTest {
    private TestCluster cluster = new TestCluster();

    static IntStream seeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("seeds", 10));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aDiskFromTheDaysOfOneNodeGivesNoOldAnswerAtANewAddress(int seed) {
        SimDisk old = growFromOneNode(seed).copy();

        TestNode successor = start(4, old, 1, 2, 3);

        assertGivesNoOldAnswer(successor);
        cluster.eventually("its new id", () -> successor.id() == 4);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void norDoesItAtItsOldAddressWithoutAJoinList(int seed) {
        SimDisk old = growFromOneNode(seed);
        TestNode first = cluster.nodes.getFirst();
        first.disk = old;

        first.start();

        assertGivesNoOldAnswer(first);
        cluster.eventually("its new id", () -> first.id() == 4);
    }

    @Test
    void norWhileTheOthersAreDown() {
        SimDisk old = growFromOneNode(1).copy();
        cluster.nodes.stream().filter(TestNode::isUp).forEach(TestNode::kill);

        TestNode successor = start(4, old, 1, 2, 3);

        assertGivesNoOldAnswer(successor);
        assertThat(successor.node.describe().waitingFor()).contains("n1:7400, n2:7400, n3:7400 of its --join list");
    }

    @Test
    void norAtANewAddressWithoutAJoinList() {
        TestNode successor = start(4, growFromOneNode(1).copy());

        assertGivesNoOldAnswer(successor);
        assertThat(successor.node.describe().waitingFor()).contains("--single-node", "--join");
        successor.kill();
        successor.start();
        assertGivesNoOldAnswer(successor);
    }

    @Test
    void norFromASnapshotInPlaceThatIsMountedAtANewAddress() {
        SimDisk old = growFromOneNode(1);
        old.onProcessEnded(true, cluster.simulator.random());
        TestNode successor = start(4, old);

        assertGivesNoOldAnswer(successor);
        successor.kill();
        successor.start();
        assertGivesNoOldAnswer(successor);
    }

    /** All that this node sees is what the only node of a cluster sees after a reboot. */
    @ParameterizedTest(name = "--join {0}")
    @ValueSource(strings = {"", "n1:7400", "localhost:7400", "db:7400"})
    void norAtItsOldAddressWithNoOtherNodeInItsJoinListWhileTheOthersAreDown(String join) {
        SimDisk old = growFromOneNode(1);
        cluster.nodes.stream().filter(TestNode::isUp).forEach(TestNode::kill);
        TestNode first = cluster.nodes.getFirst();
        TestNode empty = start(5, TestNode.emptyDisk());
        cluster.simulator.network().publish("localhost", List::of);
        cluster.simulator.network().publish("db", _ -> List.of(first.machine, empty.machine));
        first.disk = old;
        first.join = join.isEmpty() ? List.of() : List.of(join);

        first.start();

        assertGivesNoOldAnswer(first);
        assertThat(first.node.describe().waitingFor()).contains("--single-node");
    }

    @Test
    void aSingleNodeServesAfterARebootAndOnAnotherMachine() {
        TestNode first = formAlone();
        first.cutPower();
        first.singleNode = true;
        first.start();
        assertThat(readThrough(first)).isEqualTo("old");
        first.cutPower();

        TestNode moved = start(4, first.disk.copy());
        moved.kill();
        moved.singleNode = true;
        moved.start();

        assertThat(readThrough(moved)).isEqualTo("old");
    }

    @Test
    void aSingleNodeLetsNoOtherJoinAndAGrownClustersNodeIsNone() {
        TestNode first = formAlone();
        restart(first, true);
        TestNode second = start(2, TestNode.emptyDisk(), 1, 2);
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(second.node.describe().waitingFor()).contains("n1:7400 runs with --single-node");

        restart(first, false);
        cluster.awaitServing();
        cluster.awaitAllOn(1, 2);
        restart(first, true);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(first.stopReason).contains("has the nodes [1, 2]");
    }

    private static void restart(TestNode node, boolean singleNode) {
        node.kill();
        node.singleNode = singleNode;
        node.start();
    }

    @Test
    void aLoneNodeChangesItsAddressWithoutARebootAndWithoutAJoinList() {
        TestNode first = formAlone();
        first.kill();

        assertThat(readThrough(start(4, first.disk))).isEqualTo("old");
    }

    @Test
    void aFormerMemberDoesNotJoinAnotherClusterThatCallsIt() {
        cluster = TestCluster.of(3);
        String clusterId = cluster.status().clusterId();
        List<TestNode> members = List.copyOf(cluster.nodes);
        members.forEach(TestNode::kill);
        TestNode stranger = start(7, TestNode.emptyDisk());
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        stranger.kill();
        stranger.join = List.of(stranger.address, members.getLast().address);
        stranger.start();

        TestNode emptied = members.getLast();
        emptied.disk = emptied.disk.withoutData();
        emptied.start();
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(emptied.node.describe().clusterId()).isNull();

        members.subList(0, 2).forEach(TestNode::start);
        cluster.awaitServing();
        assertThat(emptied.node.describe().clusterId()).isEqualTo(clusterId);
    }

    @Test
    void aLoneNodeServesAfterARebootOnceItsJoinListKnowsNothingMore() {
        TestNode first = formAlone();
        first.cutPower();

        start(4, first.disk, 4, 2);
        start(2, TestNode.emptyDisk(), 4, 2);

        assertThat(readThrough(cluster.nodes.get(1))).isEqualTo("old");
    }

    @Test
    void initFormsNothingAtTheAddressesOfALivingClusterAndTheirNodesJoinIt() {
        String clusterId = outliveTheJoinList();
        List<TestNode> listed = cluster.nodes.subList(0, 3);

        listed.forEach(TestNode::start);
        cluster.runFor(Duration.ofMillis(10));

        assertThat(cluster.call(new Admin.Init())).isEqualTo(new Admin.Formed(clusterId, true));
        cluster.awaitServing();
        assertThat(listed).extracting(TestNode::id).containsExactlyInAnyOrder(7, 8, 9);
    }

    @Test
    void aNodeThereWithAnotherJoinListIsNeitherTakenInNorFormsACluster() {
        outliveTheJoinList();
        TestNode first = cluster.nodes.getFirst();
        Node.start(new NodeConfig(
                first.machine.start(),
                first.disk,
                first.address,
                first.address,
                List.of(first.address),
                "",
                List.of(),
                _ -> new MemoryDestination(),
                first));
        cluster.runFor(Duration.ofSeconds(5));

        assertThatThrownBy(() -> cluster.result(cluster.send(first, new Admin.Init())))
                .hasMessageContaining("counts n1:7400 among its nodes or its --join addresses");
        assertThat(cluster.result(cluster.send(first, new Admin.Describe())).clusterId())
                .isNull();
    }

    @Test
    void aNodeThatWasAwayWhileAllOthersMovedFindsThem() {
        cluster = TestCluster.of(4);
        TestNode away = cluster.withId(4);
        away.kill();
        for (int id = 1; id <= 3; id++) {
            TestNode moving = cluster.withId(id);
            moving.kill();
            awaitLive(start(10 + id, moving.disk, 11, 12, 13));
            cluster.runFor(Duration.ofSeconds(3));
        }

        awaitLive(start(14, away.disk, 11, 12, 13));
    }

    private String readThrough(TestNode node) {
        return new String(
                cluster.result(cluster.newClient(node).get(Key.of("k"))).value(), UTF_8);
    }

    private void awaitLive(TestNode node) {
        cluster.eventually(
                node.address + " to be live",
                () -> cluster.status().nodes().stream()
                        .anyMatch(shown -> shown.live() && shown.addr().equals(node.address)));
    }

    /** Leaves the first three machines stopped and empty, and returns the id of the cluster on the other three. */
    private String outliveTheJoinList() {
        cluster = TestCluster.of(6);
        for (TestNode node : cluster.nodes.subList(0, 3)) {
            int id = node.id();
            node.kill();
            node.disk = TestNode.emptyDisk();
            cluster.runFor(Duration.ofSeconds(10));
            cluster.call(new Admin.RemoveNode(id));
            cluster.runFor(Duration.ofSeconds(20));
        }
        cluster.awaitAllOn(4, 5, 6);
        return cluster.status().clusterId();
    }

    private TestNode formAlone() {
        TestNode first = start(1, TestNode.emptyDisk());
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.put("k", "old");
        return first;
    }

    /** Returns a snapshot of the first node's disk from before the growth. That node is dead. */
    private SimDisk growFromOneNode(int seed) {
        cluster = new TestCluster(seed);
        TestNode first = formAlone();
        cluster.runFor(Duration.ofSeconds(2));
        SimDisk snapshot = first.disk.snapshot();
        start(2, TestNode.emptyDisk(), 1, 2, 3);
        start(3, TestNode.emptyDisk(), 1, 2, 3);
        cluster.awaitAllOn(1, 2, 3);
        cluster.put("k", "new");
        cluster.runFor(Duration.ofSeconds(2));
        first.cutPower();
        cluster.runFor(Duration.ofMillis(seed * 137L % 5000));
        return snapshot;
    }

    private void assertGivesNoOldAnswer(TestNode node) {
        for (int attempt = 0; attempt < 100; attempt++) {
            CompletableFuture<Version> read = cluster.newClient(node).get(Key.of("k"));
            cluster.runFor(Duration.ofMillis(200));
            if (read.isDone() && !read.isCompletedExceptionally()) {
                assertThat(new String(read.resultNow().value(), UTF_8))
                        .as("the answer of the old disk")
                        .isEqualTo("new");
            }
        }
    }

    private TestNode start(int number, SimDisk disk, int... join) {
        List<String> list = IntStream.of(join).mapToObj(TestNode::addressOf).toList();
        TestNode node = new TestNode(cluster.simulator, number, "", list, new MemoryDestination());
        cluster.nodes.add(node);
        node.disk = disk;
        node.start();
        return node;
    }
}
