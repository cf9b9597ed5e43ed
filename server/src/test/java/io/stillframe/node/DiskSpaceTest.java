package io.stillframe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.meta.DiskUse;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskSpaceTest {
    private static final DiskUse JUST_ABOVE_THE_FLOOR = SimDisk.FULL.less(SimDisk.FULL.spareBytes() - (16 << 20));

    private final TestCluster cluster = TestCluster.of(3);

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aWriteIsRefusedAtOnceWhileAMajorityIsFull(int fullNodes) {
        cluster.put("k", "before");
        fill(cluster.nodes.subList(0, fullNodes), SimDisk.FULL);

        long startNanos = cluster.simulator.nowNanos();
        assertThatThrownBy(() -> cluster.put("k", "during"))
                .matches(failure -> Futures.codeOf(failure) == ErrorCode.UNAVAILABLE)
                .hasMessageContaining("is full");
        assertThat(Duration.ofNanos(cluster.simulator.nowNanos() - startNanos)).isLessThan(Duration.ofSeconds(1));
        assertThat(cluster.get("k")).isEqualTo("before");
        cluster.result(cluster.client().delete(Key.of("k")));

        fill(cluster.nodes, SimDisk.ROOMY);
        cluster.put("k", "after");
    }

    @Test
    void aFollowerWithNothingToSpareFallsBehindAndCatchesUpByItself() {
        TestNode exhausted = cluster.nodes.getFirst();
        cluster.put("k", "before");
        cluster.eventually(
                "the follower", () -> exhausted.disk.store().latest(Key.of("k")).isLive());
        fill(List.of(exhausted), SimDisk.EXHAUSTED);

        // For less than a minute, after which it would give its keys up.
        writeLargeValues(40);
        assertThat(exhausted.disk.store().latest(Key.of("k")).value())
                .asString()
                .isEqualTo("before");

        // It misses more than the others' logs hold, so that it is offered copies too.
        exhausted.kill();
        writeLargeValues(120);
        exhausted.start();
        long last = cluster.put("k", "last");
        cluster.runFor(Duration.ofSeconds(40));
        assertThat(exhausted.disk.store().latest(Key.of("k")).value())
                .asString()
                .isEqualTo("before");

        fill(List.of(exhausted), SimDisk.ROOMY);
        cluster.eventually(
                "catching up", () -> exhausted.disk.store().latest(Key.of("k")).timestamp() == last);
    }

    @Test
    void aFollowerThatStaysFullGivesUpItsStaleKeysAndIsCopiedAgain() {
        TestNode exhausted = withKeyAndNothingToSpare();
        cluster.result(cluster.client().delete(Key.of("k")));

        cluster.eventually(
                "room", () -> !exhausted.disk.store().latest(Key.of("k")).isLive());
        fill(List.of(exhausted), SimDisk.ROOMY);
        cluster.eventually("a whole range", () -> cluster.status().underReplicatedRanges() == 0);
    }

    @Test
    void aFullFollowerKeepsItsKeysWhileTheRangeHasNoMajorityWithoutIt() {
        TestNode exhausted = withKeyAndNothingToSpare();
        cluster.result(cluster.client().delete(Key.of("k")));
        cluster.nodes.getLast().kill();
        cluster.runFor(Duration.ofMinutes(3));

        assertThat(exhausted.disk.store().latest(Key.of("k")).isLive()).isTrue();
    }

    @Test
    void twoFullFollowersBothKeepTheirKeys() {
        cluster.put("k", "v");
        cluster.runFor(Duration.ofSeconds(5));
        List<TestNode> followers = cluster.nodes.subList(0, 2);
        fill(followers, SimDisk.EXHAUSTED);
        cluster.client().delete(Key.of("k"));
        cluster.runFor(Duration.ofMinutes(3));

        assertThat(followers)
                .as("followers with the key")
                .allMatch(node -> node.disk.store().latest(Key.of("k")).isLive());
    }

    private void writeLargeValues(int seconds) {
        for (int write = 0; write < seconds; write++) {
            cluster.put("k", "v".repeat(100_000));
            cluster.runFor(Duration.ofSeconds(1));
        }
    }

    private TestNode withKeyAndNothingToSpare() {
        TestNode exhausted = cluster.nodes.getFirst();
        cluster.put("k", "v");
        cluster.eventually(
                "the follower", () -> exhausted.disk.store().latest(Key.of("k")).isLive());
        fill(List.of(exhausted), SimDisk.EXHAUSTED);
        return exhausted;
    }

    @Test
    void nodesThatAllHaveNothingToSpareRestartAndServeReads() {
        cluster.put("k", "v");
        fill(cluster.nodes, SimDisk.EXHAUSTED);

        cluster.nodes.forEach(TestNode::kill);
        cluster.nodes.forEach(TestNode::start);
        cluster.awaitServing();

        assertThat(cluster.get("k")).isEqualTo("v");
        assertThatThrownBy(() -> cluster.result(cluster.client().delete(Key.of("k"))))
                .hasMessageContaining("is full");
    }

    @Test
    void deletesLeaveMoreThanTheFloorForCollectingThem() {
        fill(cluster.nodes, JUST_ABOVE_THE_FLOOR);

        assertThatThrownBy(() -> cluster.result(cluster.client().delete(Key.of("k"))))
                .hasMessageContaining("deletes need room too");
    }

    @Test
    void aLeaderGivesUpItsBallastForDeletesAndNotForOtherWrites() {
        cluster.put("k", "v");
        cluster.nodes.forEach(node -> node.disk.ballastBytes = 256 << 20);
        fill(cluster.nodes, JUST_ABOVE_THE_FLOOR);
        assertThatThrownBy(() -> cluster.put("k", "more")).hasMessageContaining("is full");
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(cluster.nodes).allMatch(node -> node.disk.ballastBytes > 0);

        cluster.client().delete(Key.of("k"));
        cluster.runFor(Duration.ofSeconds(1));
        cluster.result(cluster.client().delete(Key.of("k")));

        assertThat(cluster.result(cluster.client().get(Key.of("k"))).isLive()).isFalse();
        assertThat(cluster.nodes)
                .filteredOn(node -> node.disk.ballastBytes == 0)
                .hasSize(1);
    }

    /** Node 3 leads at first. */
    @ParameterizedTest
    @ValueSource(strings = {"1", "2", "3", "1 2 3"})
    void aBurstOfDeletesFillsNoDisk(String smallNodes) {
        cluster.set("placement.balance", "off");
        cluster.place(Key.of("k"), List.of(1, 2, 3));
        List<SimDisk> small = Stream.of(smallNodes.split(" "))
                .map(id -> cluster.withId(Integer.parseInt(id)).disk)
                .toList();
        small.forEach(disk -> disk.capacityBytes = 16 << 20);
        cluster.runFor(Duration.ofSeconds(5));
        Random random = new Random(1);
        List<CompletableFuture<?>> deletes = new ArrayList<>();

        for (int step = 0; step < 600; step++) {
            for (int write = 0; step < 20 && write < 128; write++) {
                deletes.add(cluster.client().write(deletesOfLongKeys(random)));
            }
            cluster.runFor(Duration.ofMillis(25));
            assertThat(small)
                    .allSatisfy(disk -> assertThat(disk.use().freeBytes()).isPositive());
        }

        assertThat(deletes).anyMatch(delete -> delete.state() == Future.State.SUCCESS);
    }

    private static Write deletesOfLongKeys(Random random) {
        List<Step> steps = new ArrayList<>();
        for (int step = 0; step < 10; step++) {
            byte[] key = new byte[1000];
            random.nextBytes(key);
            System.arraycopy("{a}".getBytes(UTF_8), 0, key, 0, 3);
            steps.add(Step.delete(Key.of(key)));
        }
        return new Write(List.of(), steps, false);
    }

    private void fill(List<TestNode> nodes, DiskUse use) {
        nodes.forEach(node -> node.disk.use = use);
        cluster.runFor(Duration.ofSeconds(5));
    }
}
