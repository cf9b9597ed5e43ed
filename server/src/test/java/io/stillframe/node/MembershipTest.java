package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stillframe.client.AsyncClient;
import io.stillframe.meta.Admin;
import io.stillframe.meta.NodeStatus;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.sim.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
    @Test
    void aNewNodeGetsItsShareOfReplicasAndLeases() {
        TestCluster cluster = TestCluster.of(3);
        List<String> keys = cluster.fill(39);

        cluster.add("").start();
        cluster.awaitServing();

        cluster.eventually(
                "an even spread",
                () -> cluster.status().nodes().stream().allMatch(node -> node.replicas() >= 28 && node.leases() >= 8));
        assertThat(keys).allMatch(key -> cluster.get(key).equals(key));
    }

    @Test
    void aDrainedNodeEndsUpEmptyAndStopsWhenRemoved() {
        TestCluster cluster = TestCluster.of(4);
        List<String> keys = cluster.fill(12);
        int leader = cluster.status().metaLeader();
        TestNode leaving = cluster.withId(leader);
        assertThatThrownBy(() -> cluster.call(new Admin.RemoveNode(leader))).hasMessageContaining("node drain");

        cluster.call(new Admin.DrainNode(leader, false));
        cluster.awaitAllOn(Stream.of(1, 2, 3, 4).filter(id -> id != leader).toArray(Integer[]::new));
        cluster.eventually(
                "its replicas' deletion",
                () -> cluster.result(leaving.node.ranges().replicas()).isEmpty());
        cluster.call(new Admin.RemoveNode(leader));

        cluster.eventually("its stop", () -> !leaving.isUp());
        assertThat(leaving.stopReason).contains("removed");
        assertThat(keys).allMatch(key -> cluster.get(key).equals(key));
    }

    @Test
    void aNodeThatIsBackGetsItsLeasesAFewAtATime() {
        TestCluster cluster = TestCluster.of(3);
        cluster.fill(60);
        TestNode restarted = cluster.withId(3);
        cluster.result(restarted.node.handOver());
        restarted.kill();
        cluster.runFor(Duration.ofSeconds(15));

        restarted.start();

        cluster.eventually("its first lease", () -> leasesOf(cluster, 3) > 0);
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(leasesOf(cluster, 3)).isLessThanOrEqualTo(2);
        cluster.eventually("its share", () -> leasesOf(cluster, 3) >= 15);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLeaseThatIsMovedToANodeWaitsUntilItHasBeenBackForAWhile(boolean restarts) {
        TestCluster cluster = TestCluster.of(3);
        cluster.fill(1);
        TestNode away = cluster.withId(3);
        if (restarts) {
            restart(cluster, away);
        } else {
            away.freeze(Duration.ofSeconds(3));
            cluster.runFor(Duration.ofSeconds(3));
        }

        var moved = cluster.send(cluster.withId(1), new Admin.MoveLease(Key.of("k000"), 3));

        cluster.runFor(Duration.ofSeconds(3));
        assertThat(leasesOf(cluster, 3)).isZero();
        assertThat(cluster.result(moved).ranges()).allMatch(range -> range.leader() == 3);
    }

    @Test
    void aMergeWaitsUntilEveryReplicaHasBeenBackForAWhile() {
        TestCluster cluster = TestCluster.of(3);
        cluster.fill(2);
        restart(cluster, cluster.withId(3));

        var merged = cluster.send(cluster.withId(1), new Admin.MergeRanges(Key.of("k001")));

        cluster.runFor(Duration.ofSeconds(2));
        assertThat(merged).isNotDone();
        cluster.result(merged);
        assertThat(cluster.ranges()).hasSize(2);
    }

    @Test
    void aMergeDoesNotFreezeARangeToWaitForANodeThatHasJustStopped() {
        TestCluster cluster = TestCluster.of(3);
        cluster.fill(2);
        cluster.runFor(Duration.ofSeconds(5));
        TestNode stopped = cluster.withId(cluster.status().metaLeader() == 3 ? 2 : 3);
        cluster.result(stopped.node.handOver());
        cluster.runFor(Duration.ofMillis(200));
        stopped.kill();

        cluster.send(cluster.withId(1), new Admin.MergeRanges(Key.of("k001")));

        for (int i = 0; i < 20; i++) {
            var put = cluster.client().put(Key.of("k001"), new byte[1]);
            cluster.runFor(Duration.ofMillis(100));
            assertThat(put).isCompleted();
        }
    }

    @Test
    void aRollingRestartHandsNoLeasesToTheNodeThatRestartedLast() {
        TestCluster cluster = TestCluster.of(3);
        cluster.fill(60);
        restart(cluster, cluster.withId(3));
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(leasesOf(cluster, 2)).isGreaterThan(10);

        cluster.result(cluster.withId(2).node.handOver());

        cluster.runFor(Duration.ofMillis(500));
        assertThat(leasesOf(cluster, 2)).isZero();
        assertThat(leasesOf(cluster, 3)).isZero();
    }

    private static void restart(TestCluster cluster, TestNode node) {
        cluster.result(node.node.handOver());
        node.kill();
        node.start();
        cluster.awaitServing();
    }

    private static long leasesOf(TestCluster cluster, int node) {
        return cluster.ranges().stream().filter(range -> range.leader() == node).count();
    }

    @Test
    void aDrainEndsAMoveThatLeadsToTheDrainingNodes() {
        TestCluster cluster = TestCluster.of(7);
        cluster.fill(20);
        cluster.runFor(Duration.ofSeconds(60));
        List<Admin.RangeInfo> ranges = cluster.ranges();
        int right = 1;
        while (ranges.get(right - 1).replicas().contains(ranges.get(right).leader())) {
            right++;
        }
        List<Integer> leaving = ranges.get(right - 1).replicas();
        TestNode operator = cluster.withId(cluster.status().metaLeader());

        cluster.send(operator, new Admin.MergeRanges(Key.of("k%03d".formatted(right - 1))));
        leaving.forEach(node -> cluster.send(operator, new Admin.DrainNode(node, false)));

        cluster.eventually(
                "the drains' end",
                () -> cluster.ranges().stream()
                        .flatMap(range -> range.replicas().stream())
                        .noneMatch(leaving::contains));
    }

    @Test
    void aFeedGoesOnAfterEveryNodeThatItFirstKnewIsReplaced() {
        TestCluster cluster = TestCluster.of(3);
        AsyncClient consumer = cluster.client();
        var page = consumer.changes(Span.ALL, cluster.result(consumer.now()), 10, Duration.ofDays(1));
        List.of("", "", "").forEach(zone -> cluster.add(zone).start());
        cluster.awaitServing();

        for (int id : List.of(1, 2, 3)) {
            TestNode leaving = cluster.withId(id);
            cluster.runFor(Duration.ofSeconds(15));
            cluster.call(new Admin.DrainNode(id, false));
            cluster.eventually(
                    "the drain's end",
                    () -> cluster.result(leaving.node.ranges().replicas()).isEmpty());
            assertThat(page).isNotDone();
            cluster.result(cluster.send(cluster.nodes.getLast(), new Admin.RemoveNode(id)));
            cluster.eventually("its stop", () -> !leaving.isUp());
        }
        cluster.result(cluster.newClient(cluster.nodes.getLast()).put(Key.of("a"), new byte[1]));

        Throwable failure = catchThrowable(() -> cluster.result(page));
        assertThat(failure).isNull();
    }

    @Test
    void aDrainThatCouldNotFinishIsRefused() {
        TestCluster cluster = TestCluster.of(3);
        assertThatThrownBy(() -> cluster.call(new Admin.DrainNode(1, false))).hasMessageContaining("add a node");
        assertThatThrownBy(() -> cluster.call(new Admin.DrainNode(9, false))).hasMessageContaining("no node 9");
    }

    @Test
    void aDeadNodesReplicasAreRebuiltOnlyAfterTheDelay() {
        TestCluster cluster = TestCluster.of(4);
        List<String> keys = cluster.fill(12);
        cluster.set("replication.dead-after", "30s");
        cluster.runFor(Duration.ofSeconds(20));

        cluster.withId(2).kill();
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(cluster.status().underReplicatedRanges()).isPositive();

        cluster.awaitAllOn(1, 3, 4);
        cluster.withId(3).kill();
        assertThat(keys).allMatch(key -> cluster.get(key).equals(key));
    }

    @Test
    void anEmptyDiskReplacesTheOldNodeWithoutTheDelay() {
        TestCluster cluster = TestCluster.of(3);
        cluster.fill(5);
        cluster.set("replication.dead-after", "24h");

        wipe(cluster.withId(3));

        cluster.awaitAllOn(1, 2, 4);
        assertThat(cluster.status().nodes()).extracting(NodeStatus::id).containsExactly(1, 2, 4);
    }

    @Test
    void rangesCountAsUnderReplicatedUntilTheyCanLoseAnotherNode() {
        TestCluster cluster = TestCluster.of(3);
        cluster.fill(5);
        wipe(cluster.withId(3));
        cluster.awaitServing();

        while (cluster.status().underReplicatedRanges() > 0) {
            cluster.runFor(Duration.ofMillis(1));
        }

        assertThat(cluster.ranges())
                .allSatisfy(range -> assertThat(range.replicas()).containsExactly(1, 2, 4));
    }

    @Test
    void aMergeWaitsForARepairAndDoesNotStopIt() {
        TestCluster cluster = TestCluster.of(3);
        cluster.fill(2);
        TestNode follower = cluster.withId(cluster.status().metaLeader() == 3 ? 2 : 3);

        wipe(follower);
        cluster.awaitServing();
        cluster.call(new Admin.MergeRanges(Key.of("k001")));

        assertThat(cluster.ranges()).hasSize(2);
    }

    private static void wipe(TestNode node) {
        node.kill();
        node.disk = TestNode.emptyDisk();
        node.start();
    }

    @Test
    void anOldDiskRejoinsAsANewNode() {
        TestCluster cluster = TestCluster.of(3);
        cluster.put("a", "old");
        TestNode restored = cluster.withId(3);
        SimDisk old = restored.disk.copy();
        cluster.put("a", "new");
        cluster.runFor(Duration.ofSeconds(2));

        restored.kill();
        restored.disk = old;
        restored.start();

        cluster.awaitAllOn(1, 2, 4);
        assertThat(cluster.get("a")).isEqualTo("new");
    }

    @Test
    void fiveReplicasSurviveTheLossOfTwoNodes() {
        TestCluster cluster = TestCluster.of(5);
        List<String> keys = cluster.fill(5);

        cluster.set("replication.factor", "5");
        cluster.awaitAllOn(1, 2, 3, 4, 5);
        cluster.withId(1).kill();
        cluster.withId(2).kill();

        assertThat(keys).allMatch(key -> cluster.get(key).equals(key));
        assertThat(cluster.status().unavailableRanges()).isZero();
    }

    @Test
    void fullDisksRefuseWritesButNotReadsOrDeletes() {
        TestCluster cluster = TestCluster.of(3);
        cluster.put("a", "1");
        cluster.nodes.forEach(node -> node.disk.use = SimDisk.FULL);
        cluster.runFor(Duration.ofSeconds(5));

        cluster.nodes.forEach(TestNode::kill);
        cluster.nodes.forEach(TestNode::start);
        cluster.awaitServing();
        cluster.runFor(Duration.ofSeconds(2));
        assertThatThrownBy(() -> cluster.put("a", "2")).hasMessageContaining("is full");
        cluster.withId(cluster.ranges().getFirst().leader()).freeze(Duration.ofSeconds(40));
        assertThat(cluster.get("a")).isEqualTo("1");
        cluster.runFor(Duration.ofSeconds(45));
        cluster.result(cluster.client().delete(Key.of("a")));
        assertThat(cluster.status().warnings()).hasSize(3).allMatch(warning -> warning.contains("disk"));

        cluster.nodes.forEach(node -> node.disk.use = SimDisk.ROOMY);
        cluster.runFor(Duration.ofSeconds(3));
        cluster.put("a", "3");
        assertThat(cluster.get("a")).isEqualTo("3");
    }

    @Test
    void aNodeWithAFullDiskGivesItsLeasesAway() {
        TestCluster cluster = TestCluster.of(3);
        List<String> keys = cluster.fill(8);

        cluster.withId(1).disk.use = SimDisk.FULL;
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(cluster.ranges()).allMatch(range -> range.leader() > 1);
        keys.forEach(key -> cluster.put(key, "again"));
    }
}
