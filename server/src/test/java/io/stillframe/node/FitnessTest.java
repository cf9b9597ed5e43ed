package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.sim.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A replica counts only if it could serve: for the status, for repairs, and for the operator's commands. */
class FitnessTest {
    /** Each leaves the node reporting to the metadata leader. */
    enum Ailment {
        HUNG_DISK,
        FULL_DISK
    }

    private TestCluster cluster;

    @ParameterizedTest
    @EnumSource
    void aNodeThatReportsButTakesNoEntriesIsNotWhole(Ailment ailment) {
        cluster = whole(3);
        afflict(cluster.nodes.getLast(), ailment);

        Admin.Status status = cluster.status();
        assertThat(status.underReplicatedRanges()).isEqualTo(1);
        assertThat(status.unavailableRanges()).isZero();
        assertThat(status.warnings()).anyMatch(warning -> warning.startsWith("node 3 "));
    }

    @Test
    void theReplicasOfANodeWithAHungDiskAreRebuilt() {
        cluster = whole(4);
        cluster.set("replication.dead-after", "20s");
        cluster.set("placement.balance", "off");
        TestNode hung = cluster.withId(cluster.ranges().getFirst().replicas().getLast());
        afflict(hung, Ailment.HUNG_DISK);

        cluster.awaitAllOn(idsWithout(hung));
    }

    @Test
    void aNodeWithAHungDiskIsNotReady() {
        cluster = whole(3);
        TestNode hung = cluster.nodes.getLast();
        hung.machine.stallDisk(Duration.ofSeconds(20).toNanos());
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(cluster.nodes)
                .filteredOn(node -> node.node.describe().diskHangs())
                .containsExactly(hung);
        cluster.runFor(Duration.ofSeconds(15));
        assertThat(hung.node.describe().diskHangs()).isFalse();
    }

    @Test
    void aNodeThatNobodyCanCallIsNotWholeAndGetsReplicasAgainOnceItIsMended() {
        cluster = whole(4);
        cluster.set("replication.dead-after", "20s");
        cluster.fill(8);
        cluster.eventually(
                "replicas on all", () -> cluster.status().nodes().getLast().replicas() > 3);
        TestNode deaf = cluster.withId(cluster.status().metaLeader() == 3 ? 2 : 3);
        cluster.simulator.network().refuseCallsTo(deaf.machine);
        cluster.runFor(Duration.ofSeconds(12));

        assertThat(cluster.status().underReplicatedRanges()).isPositive();
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("none of its"));
        cluster.awaitAllOn(idsWithout(deaf));

        cluster.simulator.network().heal();
        cluster.eventually(
                "replicas on it",
                () -> cluster.ranges().stream().anyMatch(it -> it.replicas().contains(deaf.id())));
    }

    @Test
    void aNewMetadataLeaderDoesNotTakeADeadNodeForWhole() {
        cluster = whole(3);
        cluster.nodes.getLast().kill();
        cluster.runFor(Duration.ofSeconds(10));
        cluster.nodes.get(1).kill();
        cluster.nodes.get(1).start();

        for (int look = 0; look < 40; look++) {
            assertThat(cluster.status().underReplicatedRanges()).isEqualTo(1);
            cluster.runFor(Duration.ofMillis(200));
        }
    }

    @ParameterizedTest
    @EnumSource
    void aDamagedNodeKeepsItsDataBesideOneThatTakesNoEntries(Ailment ailment) {
        cluster = whole(3);
        afflict(cluster.nodes.getLast(), ailment);
        damageWholeStore(cluster.nodes.get(1));
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(cluster.nodes.get(1).id()).isEqualTo(2);
        cluster.put("still", "serving");
    }

    @Test
    void aDamagedNodeKeepsItsDataBesideADeadOneThroughAChangeOfLeader() {
        cluster = whole(3);
        cluster.nodes.getLast().kill();
        cluster.runFor(Duration.ofSeconds(10));
        damageWholeStore(cluster.nodes.get(1));
        cluster.runFor(Duration.ofSeconds(5));
        cluster.nodes.getFirst().kill();
        cluster.runFor(Duration.ofSeconds(5));
        cluster.nodes.getFirst().start();
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(cluster.nodes.get(1).id()).isEqualTo(2);
        cluster.put("still", "serving");
    }

    @Test
    void nodesWhoseWholeStoresAreDamagedAreRebuiltInTurn() {
        cluster = whole(3);
        cluster.put("k", "v");
        damageWholeStore(cluster.nodes.get(1));
        damageWholeStore(cluster.nodes.get(2));

        cluster.awaitAllOn(1, 4, 5);
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("had a damaged store"));
        assertThat(cluster.get("k")).isEqualTo("v");
    }

    @Test
    void aStoppedNodeIsMissedAtOnce() {
        cluster = whole(3);
        TestNode stopped = cluster.withId(cluster.status().metaLeader() == 3 ? 2 : 3);
        cluster.result(stopped.node.handOver());
        cluster.runFor(Duration.ofMillis(200));
        stopped.kill();

        assertThat(cluster.status().underReplicatedRanges()).isEqualTo(1);
    }

    @Test
    void onceARebootedNodeIsWholeAnotherMayDie() {
        cluster = whole(3);
        List<String> keys = cluster.fill(4);
        TestNode rebooted = cluster.nodes.getLast();
        rebooted.cutPower();
        for (int write = 0; write < 60; write++) {
            cluster.put(keys.get(write % 4), "v".repeat(100_000));
        }
        cluster.runFor(Duration.ofSeconds(5));
        // It is far away, so that it catches up long after it has begun to report.
        cluster.nodes.forEach(
                other -> cluster.simulator.network().setExtraDelay(other.machine, rebooted.machine, 200_000_000));
        rebooted.start();
        for (int look = 0; cluster.status().underReplicatedRanges() > 0; look++) {
            assertThat(look).isLessThan(10_000);
            cluster.runFor(Duration.ofMillis(10));
        }
        cluster.nodes.get(1).kill();

        keys.forEach(key -> cluster.put(key, "after"));
    }

    @Test
    void rangesWithoutALeaderAreUnavailableAndTheirMissingNodeCannotBeRemoved() {
        cluster = whole(7);
        cluster.fill(14);
        cluster.runFor(Duration.ofSeconds(60));
        List<Integer> voters = cluster.ranges().getLast().replicas();
        TestNode dead = cluster.withId(voters.getFirst());
        TestNode rebooted = cluster.withId(voters.getLast());
        dead.kill();
        rebooted.cutPower();
        rebooted.start();
        cluster.runFor(Duration.ofSeconds(15));

        assertThat(cluster.status().unavailableRanges()).isPositive();
        assertThatThrownBy(() -> cluster.call(new Admin.RemoveNode(dead.id()))).hasMessageContaining("no majority");
    }

    @Test
    void aDeadNodeIsNotRemovedWhileAnotherIsFull() {
        cluster = whole(3);
        afflict(cluster.nodes.getLast(), Ailment.FULL_DISK);
        cluster.nodes.get(1).kill();
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(cluster.status().unavailableRanges()).isEqualTo(1);
        assertThatThrownBy(() -> cluster.call(new Admin.RemoveNode(2))).hasMessageContaining("no majority");
    }

    @Test
    void aDrainDoesNotCountOnADeadNode() {
        cluster = whole(4);
        cluster.nodes.getLast().kill();
        cluster.runFor(Duration.ofSeconds(10));

        assertThatThrownBy(() -> cluster.call(new Admin.DrainNode(1, false))).hasMessageContaining("only 2 other");
    }

    @Test
    void theOnlyNodeThatCanReplaceALostOneIsNotDrainedWhileItStillHoldsNothing() {
        cluster = whole(3);
        TestNode emptied = cluster.withId(3);
        emptied.kill();
        emptied.disk = TestNode.emptyDisk();
        emptied.start();
        cluster.simulator.await("its new id", Duration.ofMinutes(1), () -> emptied.id() == 4);

        assertThatThrownBy(() -> cluster.call(new Admin.DrainNode(4, false))).hasMessageContaining("only 2 other");
    }

    @Test
    void norIsTheOnlyOneThatCanReplaceADeadNode() {
        cluster = whole(3);
        cluster.set("replication.dead-after", "10s");
        cluster.withId(3).kill();
        cluster.runFor(Duration.ofSeconds(20));
        TestNode added = cluster.add("");
        added.start();
        cluster.simulator.await("its id", Duration.ofMinutes(1), () -> added.id() == 4);

        assertThatThrownBy(() -> cluster.call(new Admin.DrainNode(4, false))).hasMessageContaining("only 2 other");
    }

    @Test
    void norIsItBeforeThatNodeIsTakenForDead() {
        cluster = whole(3);
        cluster.withId(3).kill();
        cluster.runFor(Duration.ofSeconds(6));
        TestNode added = cluster.add("");
        added.start();
        cluster.simulator.await("its id", Duration.ofMinutes(1), () -> added.id() == 4);

        assertThatThrownBy(() -> cluster.call(new Admin.DrainNode(4, false))).hasMessageContaining("only 2 other");
    }

    @Test
    void statusNamesADrainThatKeepsRangesShort() {
        cluster = whole(4);
        cluster.call(new Admin.DrainNode(4, false));
        cluster.awaitAllOn(1, 2, 3);
        assertThat(cluster.status().warnings()).isEmpty();
        cluster.withId(3).kill();
        cluster.runFor(Duration.ofSeconds(10));
        cluster.call(new Admin.RemoveNode(3));

        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("node drain 4 --undo"));
        cluster.call(new Admin.DrainNode(4, true));
        cluster.awaitAllOn(1, 2, 4);
    }

    @Test
    void aDrainEndsBesideAMemberThatIsDown() {
        cluster = whole(4);
        cluster.set("placement.balance", "off");
        cluster.eventually(
                "a settled range", () -> cluster.ranges().getFirst().learners().isEmpty());
        List<Integer> voters = cluster.ranges().getFirst().replicas();
        int drained = voters.get(1);
        cluster.withId(voters.getLast()).kill();
        cluster.runFor(Duration.ofSeconds(10));

        cluster.call(new Admin.DrainNode(drained, false));
        cluster.awaitAllOn(idsWithout(cluster.withId(drained)));
    }

    @Test
    void underAFactorOfFiveThreeNodesSurviveOneNewDiskAfterAnother() {
        cluster = whole(3);
        cluster.set("replication.factor", "5");
        cluster.put("k", "v");
        replaceDisk(cluster.nodes.get(2));
        cluster.awaitAllOn(1, 2, 4);
        replaceDisk(cluster.nodes.get(1));
        cluster.awaitAllOn(1, 4, 5);

        assertThat(cluster.get("k")).isEqualTo("v");
    }

    @Test
    void aLowerFactorDropsTheNodeThatIsDown() {
        cluster = whole(5);
        cluster.set("replication.factor", "5");
        cluster.fill(10);
        cluster.awaitAllOn(1, 2, 3, 4, 5);
        int down = cluster.nodes.getLast().id();
        cluster.nodes.getLast().kill();
        cluster.runFor(Duration.ofSeconds(10));
        cluster.set("replication.factor", "3");
        cluster.eventually(
                "three replicas",
                () -> cluster.ranges().stream().allMatch(it -> it.replicas().size() == 3));

        assertThat(cluster.ranges()).noneMatch(range -> range.replicas().contains(down));
    }

    @Test
    void aMergeEndsAlthoughTheFactorRisesMeanwhile() {
        cluster = whole(5);
        cluster.set("placement.balance", "off");
        cluster.call(new Admin.SplitRanges(List.of(Key.of("m"))));
        cluster.call(new Admin.MoveLease(Key.of("m"), 5));
        byte[] value = new byte[1 << 20];
        new Random(1).nextBytes(value);
        for (int key = 0; key < 3; key++) {
            cluster.result(cluster.client().put(Key.of("m" + key), value));
        }
        cluster.set("replication.transfer-rate", "256KiB");
        CompletableFuture<?> merge = cluster.send(cluster.nodes.getFirst(), new Admin.MergeRanges(Key.of("m")));
        cluster.eventually(
                "a copy", () -> !cluster.ranges().getLast().learners().isEmpty());
        cluster.set("replication.factor", "5");
        cluster.set("replication.transfer-rate", "512MiB");

        cluster.awaitAllOn(1, 2, 3, 4, 5);
        cluster.result(merge);
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, 30);
    }

    /** The seeds vary the order in which reports, elections and the question meet as it wakes. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void nodesThatRebootedWhileTheMetadataLeaderWasSuspendedDoNotCountOnAnOldWord(long seed) {
        cluster = new TestCluster(seed);
        IntStream.range(0, 3).forEach(_ -> cluster.add("").start());
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.set("placement.balance", "off");
        cluster.put("k", "v");
        TestNode leader = cluster.withId(cluster.status().metaLeader());
        cluster.call(new Admin.MoveLease(Key.of("k"), leader.id() % 3 + 1));
        cluster.runFor(Duration.ofSeconds(5));

        leader.suspend(Duration.ofSeconds(3));
        cluster.nodes.stream().filter(node -> node != leader).forEach(node -> {
            node.cutPower();
            node.start();
        });
        for (int asked = 0; !callsItWhole(leader); asked++) {
            assertThat(asked).as("statuses that were not whole").isLessThan(1000);
            cluster.runFor(Duration.ofMillis(10));
        }
        leader.kill();

        assertThat(cluster.get("k")).isEqualTo("v");
    }

    private boolean callsItWhole(TestNode node) {
        return cluster.result(cluster.send(node, new Admin.GetStatus())
                .handle((status, _) -> status != null && status.underReplicatedRanges() == 0));
    }

    private TestCluster whole(int size) {
        cluster = TestCluster.of(size);
        awaitWhole();
        return cluster;
    }

    private void awaitWhole() {
        cluster.eventually("whole ranges", () -> cluster.status().underReplicatedRanges() == 0);
    }

    private void afflict(TestNode node, Ailment ailment) {
        switch (ailment) {
            case HUNG_DISK -> node.machine.stallDisk(Duration.ofHours(1).toNanos());
            case FULL_DISK -> node.disk.use = SimDisk.EXHAUSTED;
        }
        cluster.runFor(Duration.ofSeconds(2));
        cluster.put("k", "v");
        cluster.runFor(Duration.ofSeconds(10));
    }

    private static void damageWholeStore(TestNode node) {
        node.node.ranges().integrity().damage().noted(new DamagedStoreException("a table fails its checksum", null));
    }

    private Integer[] idsWithout(TestNode node) {
        return IntStream.rangeClosed(1, cluster.nodes.size())
                .filter(id -> id != node.id())
                .boxed()
                .toArray(Integer[]::new);
    }

    private static void replaceDisk(TestNode node) {
        node.kill();
        node.disk = TestNode.emptyDisk();
        node.start();
    }
}
