package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.environment.Release;
import io.stillframe.meta.Admin;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.Roster;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Now;
import io.stillframe.sim.SimDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node stops for good only on proof that names it. */
class RemovalTest {
    private static final Duration A_WHILE = Duration.ofSeconds(20);

    @Test
    void nodesThatCallARemovedOneWhileItClosesServeOn() {
        TestCluster cluster = TestCluster.of(4);
        List<String> keys = cluster.fill(12);
        TestNode leaving = drainTheFourth(cluster);
        leaving.closingTime = Duration.ofSeconds(3);
        TestNode unaware = cluster.withId(cluster.status().metaLeader() % 3 + 1);

        unaware.stall("control", Duration.ofSeconds(2));
        cluster.send(unaware, new Now());
        cluster.result(cluster.send(leaving, new Admin.RemoveNode(4)));
        cluster.runFor(A_WHILE);

        assertThat(cluster.nodes).filteredOn(node -> !node.isUp()).containsExactly(leaving);
        assertThat(keys).allMatch(key -> cluster.get(key).equals(key));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void aClusterShrinksUnderCallsThatReachEveryNode(long seed) {
        TestCluster cluster = new TestCluster(seed);
        Collections.nCopies(6, "").forEach(zone -> cluster.add(zone).start());
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.awaitServing();
        List<String> keys = cluster.fill(10);
        // A node that has none yet would look drained while its first replicas are on their way.
        cluster.eventually(
                "replicas on every node",
                () -> cluster.status().nodes().stream()
                                .filter(node -> node.replicas() > 0)
                                .count()
                        == 6);

        for (int staying = 5; staying >= 3; staying--) {
            TestNode leaving = cluster.nodes.get(staying);
            leaving.closingTime = Duration.ofMillis(cluster.simulator.random().nextInt(100, 1000));
            cluster.call(new Admin.DrainNode(leaving.id(), false));
            cluster.eventually(
                    "the drain",
                    () -> cluster.result(leaving.node.ranges().replicas()).isEmpty()
                            && cluster.status().nodes().stream()
                                    .anyMatch(node -> node.id() == leaving.id() && node.replicas() == 0));
            cluster.call(new Admin.RemoveNode(leaving.id()));
            for (int i = 0; i < 200; i++) {
                cluster.nodes.subList(0, staying).forEach(node -> cluster.send(node, new Now()));
                cluster.runFor(Duration.ofMillis(25));
            }
            assertThat(cluster.nodes).filteredOn(TestNode::isUp).isEqualTo(cluster.nodes.subList(0, staying));
        }
        assertThat(keys).allMatch(key -> cluster.get(key).equals(key));
    }

    @Test
    void directoriesThatWereWronglyMarkedStartAgainEvenIfAllVotersAre() throws IOException {
        TestCluster cluster = TestCluster.of(4);
        List<String> keys = cluster.fill(3);
        drainTheFourth(cluster).kill();
        List<TestNode> voters = List.of(cluster.withId(1), cluster.withId(2), cluster.withId(3));
        for (TestNode voter : voters) {
            stopAndMarkAsTheEarlierReleaseDid(voter);
        }

        voters.forEach(TestNode::start);
        cluster.runFor(A_WHILE);

        assertThat(voters).allMatch(TestNode::isServing).map(TestNode::id).containsExactly(1, 2, 3);
        assertThat(keys).allMatch(key -> cluster.get(key).equals(key));
    }

    @Test
    void aMarkedNodeOpensNothingUntilEveryMemberHasDeniedItOrIsSaidToBeLost() throws IOException {
        TestCluster cluster = TestCluster.of(3);
        cluster.put("a", "1");
        TestNode marked = cluster.withId(1);
        cluster.withId(3).kill();
        stopAndMarkAsTheEarlierReleaseDid(marked);

        marked.start();
        cluster.runFor(A_WHILE);
        assertThat(marked.node.ranges()).isNull();
        assertThat(marked.node.describe().waitingFor()).contains("nodes [3]", "--lost-node");

        marked.kill();
        marked.lostNodes = List.of(3);
        marked.start();
        cluster.awaitServing();
        assertThat(cluster.get("a")).isEqualTo("1");
    }

    @Test
    void aTrueMarkIsConfirmedByOneMemberAndThenNeedsNone() throws IOException {
        TestCluster cluster = TestCluster.of(4);
        TestNode removed = drainTheFourth(cluster);
        stopAndMarkAsTheEarlierReleaseDid(removed);
        cluster.call(new Admin.RemoveNode(4));
        cluster.runFor(A_WHILE);
        cluster.withId(1).kill();
        cluster.withId(2).kill();
        assertStopsUnopened(cluster, removed);

        cluster.withId(3).kill();
        assertStopsUnopened(cluster, removed);
    }

    @Test
    void aNodeThatWasRemovedWhileItWasDownStops() {
        TestCluster cluster = TestCluster.of(4);
        TestNode removed = drainTheFourth(cluster);
        removed.kill();
        cluster.call(new Admin.RemoveNode(4));
        cluster.runFor(A_WHILE);

        removed.start();
        cluster.runFor(A_WHILE);

        assertThat(removed.stopReason).isEqualTo("removed");
    }

    @Test
    void aReplacedNodeThatMissedTheUpgradeIsTakenBackOnlyOnTheNewRelease() {
        TestCluster cluster = TestCluster.of(3);
        TestNode machine = cluster.withId(3);
        SimDisk volume = replaceForAMoment(cluster, machine);
        machine.disk = volume;

        machine.release = Release.V0_7_1;
        machine.start();
        cluster.runFor(A_WHILE);
        assertThat(stateOf(cluster, 3)).isEqualTo(NodeStatus.State.REPLACED);

        machine.kill();
        machine.release = Release.CURRENT;
        machine.start();
        cluster.runFor(A_WHILE);
        assertThat(stateOf(cluster, 3)).isEqualTo(NodeStatus.State.ACTIVE);
    }

    @Test
    void aVoterThatWasTakenForReplacedIsFollowedToANewAddress() {
        TestCluster cluster = TestCluster.of(3);
        cluster.put("a", "1");
        SimDisk volume = replaceForAMoment(cluster, cluster.withId(3));
        cluster.withId(2).kill();

        TestNode elsewhere = cluster.add("");
        elsewhere.disk = volume;
        elsewhere.start();
        cluster.runFor(A_WHILE);

        cluster.put("a", "2");
        assertThat(cluster.get("a")).isEqualTo("2");
    }

    /** Starts the machine without its volume until it has joined, and returns that volume. */
    private static SimDisk replaceForAMoment(TestCluster cluster, TestNode machine) {
        SimDisk volume = machine.disk;
        machine.kill();
        machine.disk = TestNode.emptyDisk();
        machine.start();
        cluster.simulator.await("the empty node's id", Duration.ofMinutes(1), () -> machine.id() == 4);
        machine.kill();
        cluster.runFor(A_WHILE);
        return volume;
    }

    private static NodeStatus.State stateOf(TestCluster cluster, int id) {
        return cluster.status().nodes().stream()
                .filter(node -> node.id() == id)
                .findFirst()
                .orElseThrow()
                .state();
    }

    private static void assertStopsUnopened(TestCluster cluster, TestNode node) {
        node.stopReason = null;
        node.start();
        cluster.runFor(A_WHILE);
        assertThat(node.stopReason).isEqualTo("removed");
        assertThat(node.node.ranges()).isNull();
    }

    @Test
    void aNodeThatADrainReportsAsEmptyStaysSo() {
        TestCluster cluster = TestCluster.of(4);
        drainTheFourth(cluster);
        cluster.set("placement.balance", "off");
        cluster.call(new Admin.DrainNode(4, true));
        TestNode metaLeader = cluster.withId(cluster.status().metaLeader());
        cluster.place(Key.EMPTY, List.of(metaLeader.id() % 3 + 1));
        cluster.nodes.forEach(from -> cluster.nodes.stream()
                .filter(to -> to != from)
                .forEach(to -> cluster.simulator.network().setExtraDelay(from.machine, to.machine, 50_000_000)));
        cluster.send(metaLeader, new Admin.MoveLease(Key.EMPTY, 4));
        cluster.runFor(Duration.ofMillis(20));

        List<Integer> reports = new ArrayList<>();
        reports.add(cluster.result(cluster.send(metaLeader, new Admin.DrainNode(4, false)))
                .replicas());
        while (reports.size() < 400) {
            cluster.runFor(Duration.ofMillis(50));
            reports.add(cluster.result(cluster.send(metaLeader, new Admin.ListNodes()))
                    .nodes()
                    .getLast()
                    .replicas());
        }

        assertThat(reports).contains(1, 0);
        assertThat(reports.subList(reports.indexOf(0), reports.size())).containsOnly(0);
    }

    private static TestNode drainTheFourth(TestCluster cluster) {
        cluster.call(new Admin.DrainNode(4, false));
        cluster.awaitAllOn(1, 2, 3);
        cluster.runFor(A_WHILE);
        return cluster.withId(4);
    }

    private static void stopAndMarkAsTheEarlierReleaseDid(TestNode node) throws IOException {
        node.kill();
        NodeFiles.SavedView saved = CheckedFile.decode(node.disk.read(NodeDisk.Item.PEERS), NodeFiles.SavedView.class);
        Roster roster = new Roster(saved.view(), _ -> {});
        roster.remove(List.of(roster.member(node.id())));
        node.disk.write(
                NodeDisk.Item.PEERS, CheckedFile.encode(new NodeFiles.SavedView(saved.format(), roster.view(), false)));
    }
}
