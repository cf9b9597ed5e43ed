package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.sim.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that may have gone back in time never helps to lose a write, and holds a range up only while it must. */
class OldDiskTest {
    private static final Duration LONG_ENOUGH = Duration.ofSeconds(8);

    private final TestCluster cluster = TestCluster.of(3);
    private final TestNode first = cluster.withId(1);
    private final TestNode second = cluster.withId(2);
    private final TestNode third = cluster.withId(3);

    @ParameterizedTest(name = "rebooted: {0}")
    @ValueSource(booleans = {false, true})
    void aDiskRolledBackInPlaceLosesNothingWhileItsOnlyWitnessIsAway(boolean rebooted) {
        cluster.put("k", "old");
        third.kill();
        cluster.runFor(Duration.ofSeconds(3));
        SimDisk snapshot = second.disk.snapshot();
        cluster.put("k", "new");
        first.kill();
        second.kill();
        if (!rebooted) {
            snapshot.keepMemoOf(second.disk);
        }

        assertTheNewValueIsAwaitedWithSecondOn(snapshot);
    }

    /** The growth stands for hours of traffic. The larger is as long as a leap. */
    @ParameterizedTest(name = "by {0} changes")
    @ValueSource(longs = {1L << 25, 1L << 36})
    void soundDisksThatGrewWhileAPeerWasCutOffAreKept(long changes) {
        cluster.put("k", "v");
        List<Runnable> growths = new ArrayList<>();
        for (TestNode node : List.of(first, second)) {
            cluster.runFor(Duration.ofSeconds(5));
            node.kill();
            node.startOn(node.disk.onLogOpened((log, loop) -> growths.add(() -> loop.execute(() -> {
                log.advancePosition(changes);
                log.sync(() -> {});
            }))));
        }
        cluster.runFor(Duration.ofSeconds(5));

        third.freeze(Duration.ofSeconds(10));
        growths.forEach(Runnable::run);
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(List.of(first.id(), second.id())).containsExactly(1, 2);
        assertThat(cluster.get("k")).isEqualTo("v");
    }

    @Test
    void aTwinThatWasLeftOnAnotherMachineLosesNothing() {
        cluster.put("k", "old");
        cluster.runFor(Duration.ofSeconds(3));
        second.kill();
        SimDisk twin = second.disk;
        second.disk = twin.copy();
        second.start();
        cluster.runFor(Duration.ofSeconds(3));
        third.kill();
        cluster.put("k", "new");
        first.kill();
        second.kill();

        assertTheNewValueIsAwaitedWithSecondOn(twin);
    }

    @Test
    void disksThatAllWentBackWithoutARebootServeNothing() {
        cluster.put("k", "old");
        List<SimDisk> snapshots =
                cluster.nodes.stream().map(node -> node.disk.snapshot()).toList();
        cluster.put("k", "new");
        cluster.runFor(Duration.ofSeconds(1));
        cluster.nodes.forEach(TestNode::kill);

        for (int i = 0; i < snapshots.size(); i++) {
            TestNode node = cluster.nodes.get(i);
            snapshots.get(i).keepMemoOf(node.disk);
            node.disk = snapshots.get(i);
            node.start();
        }

        assertThat(isServed("k")).isFalse();
    }

    @Test
    void aStoreThatWentBackBehindItsLogIsRebuilt() {
        cluster.put("k", "old");
        SimDisk mixed = third.disk.snapshot();
        for (int round = 0; round < 2; round++) {
            for (int i = 0; i < 100; i++) {
                cluster.put("large", "x".repeat(100_000));
            }
            cluster.runFor(Duration.ofSeconds(round == 0 ? 70 : 1));
        }
        third.kill();
        mixed.log.files().clear();
        mixed.log.files().putAll(third.disk.log.files());
        third.disk = mixed;

        third.start();

        cluster.eventually("its new id", () -> third.id() == 4);
    }

    @Test
    void restartedProcessesNeedOnlyAMajority() {
        cluster.put("k", "v");
        cluster.nodes.forEach(TestNode::kill);

        second.start();
        third.start();

        assertThat(cluster.get("k")).isEqualTo("v");
    }

    @Test
    void afterAPowerCutAnEmptyDiskAtTheMissingAddressEndsTheWait() {
        cutAllPowerAndStartTwo();
        assertThat(isServed("k")).isFalse();

        first.disk = TestNode.emptyDisk();
        first.start();

        assertThat(cluster.get("k")).isEqualTo("v");
        cluster.awaitServing();
        cluster.awaitAllOn(2, 3, 4);
    }

    @Test
    void afterAPowerCutAnOperatorCanNameTheMissingNodeAsLost() {
        cutAllPowerAndStartTwo();

        for (TestNode node : List.of(second, third)) {
            node.kill();
            node.lostNodes = List.of(1);
            node.start();
        }

        assertThat(cluster.get("k")).isEqualTo("v");
    }

    @Test
    void anEmptyDiskDoesNotEndTheWaitOfAnOldCopy() {
        cluster.put("k", "old");
        third.kill();
        cluster.runFor(Duration.ofSeconds(3));
        SimDisk copy = second.disk.copy();
        cluster.put("k", "new");
        first.kill();
        second.kill();

        first.disk = TestNode.emptyDisk();
        second.disk = copy;
        cluster.nodes.forEach(TestNode::start);

        assertThat(isServed("k")).isFalse();
    }

    @Test
    void afterAPowerCutNobodyWaitsForANodeWhoseRemovalOnlyOneHasHeardOf() {
        int leaderId = cluster.status().metaLeader();
        TestNode leader = cluster.withId(leaderId);
        TestNode unaware = cluster.withId(leaderId % 3 + 1);
        int removedId = (leaderId + 1) % 3 + 1;
        cluster.withId(removedId).cutPower();
        cluster.runFor(Duration.ofSeconds(10));
        cluster.put("k", "v");

        unaware.stall("control", Duration.ofSeconds(10));
        cluster.result(cluster.send(leader, new Admin.RemoveNode(removedId)));
        cluster.runFor(Duration.ofMillis(1200));
        leader.cutPower();
        unaware.cutPower();
        leader.start();
        unaware.start();

        assertThat(cluster.get("k")).isEqualTo("v");
    }

    @Test
    void afterAPowerCutAVoterIsAnsweredByOneThatHasNeverHeardOfIt() {
        cluster.add("").start();
        cluster.awaitServing();
        cluster.fill(12);
        cluster.runFor(Duration.ofSeconds(30));
        second.kill();
        cluster.add("").start();
        cluster.awaitServing();
        cluster.call(new Admin.DrainNode(4, false));
        cluster.eventually(
                "the drain's end",
                () -> cluster.ranges().stream()
                        .noneMatch(range -> range.replicas().contains(4)));
        String key = cluster.ranges().stream()
                .filter(range -> range.replicas().equals(List.of(1, 2, 5))
                        && !range.start().equals(Key.EMPTY))
                .findFirst()
                .orElseThrow()
                .start()
                .toString();
        List<TestNode> voters = List.of(first, second, cluster.withId(5));
        cluster.nodes.forEach(TestNode::cutPower);

        // Without node 3 the metadata group waits, and cannot tell node 2 of node 5.
        voters.forEach(TestNode::start);

        assertThat(cluster.get(key)).isEqualTo(key);
    }

    @ParameterizedTest(name = "node {0} is slow to reach the metadata leader")
    @ValueSource(ints = {1, 2, 3})
    void aRangeThatIsSplitOffJustAfterAPowerCutOutlivesItsFirstLeader(int slowId) {
        Key key = Key.of("k");
        TestNode slow = cluster.withId(slowId);
        cluster.put("k", "v");
        long parent = cluster.ranges().getFirst().id();
        cluster.nodes.forEach(TestNode::cutPower);
        cluster.nodes.forEach(TestNode::start);
        cluster.runFor(Duration.ofMillis(300));
        slow.stall("control", Duration.ofMillis(3500));

        cluster.nodes.forEach(node -> cluster.send(node, new Admin.SplitRanges(List.of(key))));
        Predicate<TestNode> hasSplit = node -> Optional.ofNullable(node.node.ranges())
                .map(ranges -> ranges.route(key))
                .filter(route -> route.range().id() != parent)
                .isPresent();
        cluster.simulator.await(
                "the split", LONG_ENOUGH, () -> cluster.nodes.stream().anyMatch(hasSplit));
        cluster.nodes.stream().filter(hasSplit).findFirst().orElseThrow().kill();
        // What it has sent of the new range is lost.
        cluster.simulator.network().breakConnections(1);

        assertThat(isServed("k")).isTrue();
    }

    @Test
    void aSplitDoesNotWaitForADeadVoterAfterAChangeOfMetadataLeader() {
        TestCluster five = TestCluster.of(5);
        five.set("replication.factor", "5");
        five.awaitAllOn(1, 2, 3, 4, 5);
        TestNode leader = five.withId(five.status().metaLeader());
        List<TestNode> others =
                five.nodes.stream().filter(node -> node != leader).toList();
        others.getLast().kill();
        five.runFor(Duration.ofSeconds(10));
        five.result(leader.node.handOver());

        long startNanos = five.simulator.nowNanos();
        five.result(five.send(others.getFirst(), new Admin.SplitRanges(List.of(Key.of("k")))));

        assertThat(Duration.ofNanos(five.simulator.nowNanos() - startNanos)).isLessThan(Duration.ofSeconds(2));
    }

    @Test
    void statusDoesNotNameANodeThatWasPutBackByItsSuccessorsId() {
        second.cutPower();
        SimDisk former = second.disk;
        second.disk = TestNode.emptyDisk();
        second.start();
        cluster.awaitAllOn(1, 3, 4);
        // Until node 1 no longer misses node 2, or it would wait for its witnesses too.
        cluster.runFor(Duration.ofSeconds(70));
        third.cutPower();
        second.cutPower();
        second.disk = former;
        second.start();
        cluster.runFor(LONG_ENOUGH);

        assertThatThrownBy(cluster::status).hasMessageContaining("node 2 has replicas that are waiting");
    }

    private void assertTheNewValueIsAwaitedWithSecondOn(SimDisk oldDisk) {
        second.disk = oldDisk;
        second.start();
        third.start();

        assertThat(isServed("k")).isFalse();
        first.start();
        assertThat(cluster.get("k")).isEqualTo("new");
    }

    private void cutAllPowerAndStartTwo() {
        cluster.put("k", "v");
        cluster.nodes.forEach(TestNode::cutPower);
        second.start();
        third.start();
    }

    private boolean isServed(String key) {
        CompletableFuture<?> read = cluster.client().get(Key.of(key));
        cluster.runFor(LONG_ENOUGH);
        return read.isDone() && !read.isCompletedExceptionally();
    }
}
