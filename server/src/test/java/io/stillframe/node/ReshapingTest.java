package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.KnownIssue;
import io.stillframe.meta.Admin;
import io.stillframe.meta.Cluster;
import io.stillframe.protocol.Key;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReshapingTest {
    private final TestCluster cluster = TestCluster.of(3);

    @Test
    void aSplitInsideAGroupIsRefusedAndSplitsNothing() {
        assertThatThrownBy(() -> cluster.call(new Admin.SplitRanges(List.of(Key.of("a"), Key.of("{g}x")))))
                .hasMessageContaining("split at {g}");
        assertThat(cluster.ranges()).hasSize(1);
    }

    @Test
    void aRangeThatIsBeingWrittenMergesBesideAReplicaBehindASlowLink() {
        cluster.set("placement.balance", "off");
        cluster.fill(1);
        Stream.of(Key.EMPTY, Key.of("k000")).forEach(key -> cluster.call(new Admin.MoveLease(key, 1)));
        TestNode near = cluster.withId(1);
        cluster.simulator
                .network()
                .setExtraDelay(
                        near.machine,
                        cluster.withId(3).machine,
                        Duration.ofMillis(200).toNanos());

        cluster.send(near, new Admin.MergeRanges(Key.of("k000")));
        for (int write = 0; write < 1500; write++) {
            cluster.put("k000", "v");
            cluster.runFor(Duration.ofMillis(20));
        }

        List<Admin.RangeInfo> ranges = cluster.ranges();
        String reason = "ranges after half a minute of merging";
        KnownIssue.expectedToFail(reason, () -> assertThat(ranges).as(reason).hasSize(1));
        cluster.eventually("a merge once the writes end", () -> cluster.ranges().size() == 1);
    }

    @Test
    void aMergeFirstBringsBothRangesOntoTheSameNodes() {
        cluster.set("placement.balance", "off");
        cluster.add("").start();
        cluster.awaitServing();
        List<String> keys = cluster.fill(2);
        cluster.call(new Admin.MoveLease(Key.of("k001"), 4));
        assertThat(cluster.ranges().getLast().leader()).isEqualTo(4);

        cluster.call(new Admin.MergeRanges(Key.of("k001")));

        assertThat(cluster.ranges()).extracting(Admin.RangeInfo::start).containsExactly(Key.EMPTY, Key.of("k000"));
        assertThat(keys).allMatch(key -> cluster.get(key).equals(key));
        assertThatThrownBy(() -> cluster.call(new Admin.MergeRanges(Key.of("k001"))))
                .hasMessageContaining("no boundary");
    }

    @Test
    void aMergeWaitsForARestartButNotForADeadNode() {
        cluster.fill(2);
        TestNode node = cluster.withId(3);
        node.kill();
        cluster.simulator.after(Duration.ofSeconds(6).toNanos(), node::start);
        cluster.call(new Admin.MergeRanges(Key.of("k001")));

        node.kill();
        assertThatThrownBy(() -> cluster.call(new Admin.MergeRanges(Key.of("k000"))))
                .hasMessageContaining("every replica");
        assertThat(cluster.ranges()).hasSize(2);
    }

    @Test
    void aMergeThatReachesTheLeaderTwiceRemovesOneBoundary() {
        cluster.fill(2);
        Cluster agent = cluster.result(cluster.nodes.getFirst().node.cluster());
        for (int attempt = 0; attempt < 2; attempt++) {
            cluster.result(CompletableFuture.completedFuture(new Admin.MergeRanges(Key.of("k001")))
                    .thenComposeAsync(agent::callLeader, agent.loop()));
        }
        assertThat(cluster.ranges()).extracting(Admin.RangeInfo::start).containsExactly(Key.EMPTY, Key.of("k000"));
    }

    @Test
    void largeRangesSplitAndSmallColdOnesMergeExceptAtPinnedBoundaries() {
        cluster.call(new Admin.SplitRanges(List.of(Key.of("pinned"))));
        cluster.set("range.max-size", "64KiB");
        IntStream.range(0, 200).forEach(i -> cluster.put("k%03d".formatted(i), "x".repeat(2000)));
        cluster.eventually("splits by size", () -> cluster.ranges().size() >= 7);

        cluster.set("range.max-size", "512MiB");
        cluster.set("range.merge-after", "1s");
        cluster.eventually("merges", () -> cluster.ranges().size() == 2);

        cluster.runFor(Duration.ofSeconds(30));
        assertThat(cluster.ranges()).extracting(Admin.RangeInfo::start).containsExactly(Key.EMPTY, Key.of("pinned"));
    }

    @Test
    void spreadOutLoadSplitsARangeAndOneHotKeyDoesNot() {
        cluster.set("range.max-load", "100");
        readFor(10, () -> 7);
        assertThat(cluster.ranges()).hasSize(1);

        readFor(10, () -> cluster.simulator.random().nextInt(1000));
        assertThat(cluster.ranges()).hasSizeGreaterThan(2);
    }

    @Test
    void balancingLeavesAnOperatorsLeaseMovesAlone() {
        List<String> keys = cluster.fill(9);
        keys.forEach(key -> cluster.call(new Admin.MoveLease(Key.of(key), 2)));

        cluster.runFor(Duration.ofMinutes(1));

        assertThat(cluster.ranges().stream().skip(1)).allMatch(range -> range.leader() == 2);
    }

    private void readFor(int seconds, IntSupplier keys) {
        for (int i = 0; i < seconds * 1000; i++) {
            cluster.client().get(Key.of("k%03d".formatted(keys.getAsInt())));
            cluster.runFor(Duration.ofMillis(1));
        }
    }
}
