package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.environment.Release;
import io.stillframe.meta.Admin;
import io.stillframe.meta.Founding;
import io.stillframe.protocol.Json;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FormationTest {
    private static TestCluster waiting(int started) {
        TestCluster cluster = new TestCluster();
        Stream.of("", "", "").forEach(cluster::add);
        cluster.nodes.subList(0, started).forEach(TestNode::start);
        cluster.runFor(Duration.ofMillis(100));
        return cluster;
    }

    @Test
    void initsThatRaceOnEveryNodeFormOneCluster() {
        TestCluster cluster = waiting(3);
        List<Admin.Formed> answers = cluster.result(Futures.all(cluster.nodes.stream()
                .map(node -> cluster.send(node, new Admin.Init()))
                .toList()));

        assertThat(answers.stream().map(Admin.Formed::clusterId).distinct()).hasSize(1);
        assertThat(cluster.status().metaVoters()).containsExactly(1, 2, 3);
        assertThat(cluster.call(new Admin.Init()))
                .isEqualTo(new Admin.Formed(answers.getFirst().clusterId(), true));
    }

    @Test
    void initsThatRaceAreEachJudgedByTheirOwnCountOfNodes() {
        TestCluster cluster = waiting(3);
        Map<Integer, CompletableFuture<Admin.Formed>> answers = new TreeMap<>();

        Stream.of(2, 4, 5)
                .forEach(nodes -> answers.put(nodes, cluster.send(cluster.nodes.getFirst(), new Admin.Init(nodes))));

        answers.forEach((nodes, answer) ->
                assertThatThrownBy(() -> cluster.result(answer)).hasMessageContaining("--nodes says " + nodes));
    }

    @Test
    void anInitForARestoreIsNotToldThatItFormedTheClusterOfAPlainInit() {
        TestCluster cluster = waiting(3);

        List<Admin.Formed> answers = cluster.result(Futures.all(List.of(
                cluster.send(cluster.nodes.getFirst(), new Admin.Init()),
                cluster.send(cluster.nodes.getFirst(), new Admin.InitForRestore()))));

        assertThat(answers).extracting(Admin.Formed::alreadyFormed).containsExactlyInAnyOrder(false, true);
    }

    @Test
    void initIsRefusedWithoutAMajorityOfTheJoinList() {
        TestCluster cluster = waiting(1);
        assertThatThrownBy(() -> cluster.call(new Admin.Init())).hasMessageContaining("n2:7400, n3:7400");
        assertThat(cluster.call(new Admin.Describe()).clusterId()).isNull();
    }

    @Test
    void nodesThatAdvertiseOneAddressCannotFoundACluster() {
        Candidate first = new Candidate("one disk", "n1:7400", "a", 1);
        Candidate.requireOwnAddresses(List.of(first, first, new Candidate("another", "n2:7400", "a", 2)));

        assertThatThrownBy(() ->
                        Candidate.requireOwnAddresses(List.of(first, new Candidate("another", "n1:7400", "b", 2))))
                .hasMessageContaining("several nodes advertise n1:7400");
    }

    @Test
    void machinesFromAnImageOfAStartedNodeGetIdsOfTheirOwn() {
        TestCluster cluster = waiting(1);
        TestNode first = cluster.nodes.getFirst();
        first.kill();
        cluster.add("");
        cluster.nodes.forEach(node -> node.disk = first.disk.snapshot());
        cluster.nodes.forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(1));

        cluster.call(new Admin.Init());
        cluster.awaitServing();

        assertThat(cluster.nodes).extracting(TestNode::id).containsExactlyInAnyOrder(1, 2, 3, 4);
    }

    @Test
    void processesOnCopiesOfOneDirectoryCannotFoundACluster() {
        Candidate first = new Candidate("one disk", "n1:7400", "", 1);
        Candidate.requireOwnTokens(List.of(first, first));

        assertThatThrownBy(
                        () -> Candidate.requireOwnTokens(List.of(first, new Candidate("one disk", "n2:7400", "", 2))))
                .hasMessageContaining("n1:7400 and n2:7400 run on copies");
        assertThatThrownBy(() ->
                        Candidate.requireOwnAddresses(List.of(first, new Candidate("one disk", "n1:7400", "", 2))))
                .hasMessageContaining("several nodes advertise n1:7400");
    }

    @Test
    void initWorksTheMomentThatTheNodesListen() {
        TestCluster cluster = waiting(0);
        cluster.nodes.getFirst().start();
        cluster.runFor(Duration.ofMillis(30)); // It has just been refused by the other two.
        cluster.nodes.subList(1, 3).forEach(TestNode::start);

        assertThat(cluster.call(new Admin.Init()).alreadyFormed()).isFalse();
        cluster.awaitAllOn(1, 2, 3);
    }

    @Test
    void anInterruptedInitIsFinishedByARestart() {
        TestCluster cluster = waiting(3);
        TestNode first = cluster.nodes.getFirst();
        cluster.send(first, new Admin.Init());
        cluster.simulator.await("the first node's decision", Duration.ofSeconds(10), () -> first.id() != 0);
        String clusterId = first.node.clusterId();
        cluster.nodes.forEach(TestNode::kill);

        cluster.nodes.forEach(TestNode::start);
        cluster.awaitServing();

        assertThat(cluster.status().clusterId()).isEqualTo(clusterId);
        assertThat(cluster.status().nodes()).hasSize(3);
    }

    @Test
    void anInitThatWasCutShortBeforeItsDecisionCanBeRepeated() {
        TestCluster cluster = waiting(1);
        TestNode first = cluster.nodes.getFirst();
        first.kill();
        String token = Json.fromBytes(first.disk.read(NodeDisk.Item.IDENTITY), Identity.class)
                .token();
        Founding lost = new Founding(
                "lost",
                Candidate.founders(List.of(new Candidate(token, first.address, "", 1))),
                false,
                Release.CURRENT);
        first.disk.write(NodeDisk.Item.PEERS, CheckedFile.encode(Map.of("format", 1, "view", lost.firstView())));
        cluster.nodes.forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(cluster.call(new Admin.Init()).alreadyFormed()).isFalse();
        cluster.awaitAllOn(1, 2, 3);
    }

    @Test
    void aNodeThatMissedInitJoinsAndGetsReplicas() {
        TestCluster cluster = waiting(2);
        cluster.call(new Admin.Init());
        cluster.put("a", "1");

        cluster.nodes.getLast().start();

        cluster.awaitAllOn(1, 2, 3);
        cluster.nodes.getFirst().kill();
        assertThat(cluster.get("a")).isEqualTo("1");
    }

    @Test
    void initOnAWipedNodeFindsTheOldCluster() {
        TestCluster cluster = TestCluster.of(3);
        String clusterId = cluster.status().clusterId();
        TestNode first = cluster.nodes.getFirst();
        first.kill();
        first.disk = TestNode.emptyDisk();
        first.start();
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(cluster.call(new Admin.Init())).isEqualTo(new Admin.Formed(clusterId, true));
    }

    @Test
    void foundersComeFromDifferentZones() {
        TestCluster cluster = TestCluster.inZones("a", "a", "b", "c");
        assertThat(Stream.of(1, 2, 3).map(id -> cluster.withId(id).address))
                .containsExactly("n1:7400", "n3:7400", "n4:7400");
    }
}
