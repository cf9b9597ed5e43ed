package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.Admin;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.NodeStatus;
import io.stillframe.protocol.Key;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManyRangesTest {
    private static final int RANGES = 640;

    private final List<Key> keys = IntStream.range(1, RANGES)
            .mapToObj(i -> Key.of("k%04d".formatted(i)))
            .toList();

    @ParameterizedTest
    @ValueSource(longs = {1, 20, 50})
    void spreadingLeavesEveryNodeWithAboutItsShare(long networkDelayMillis) {
        TestCluster cluster = TestCluster.of(40);
        cluster.simulator
                .network()
                .setDelay(Duration.ofMillis(networkDelayMillis).toNanos());
        List<NodeStatus> nodes = cluster.result(nodesOnceSpread(cluster, metaLeaderOf(cluster)));

        assertThat(cluster.status().ranges()).isEqualTo(RANGES);
        assertThat(nodes)
                .hasSize(40)
                .allSatisfy(node -> assertThat(node.replicas()).isBetween(32, 64))
                .allSatisfy(node -> assertThat(node.leases()).isBetween(8, 28));
    }

    @Test
    void spreadingMakesUpForLeasesThatWereLostInItsLastStep() {
        TestCluster cluster = TestCluster.of(8);
        TestNode leader = metaLeaderOf(cluster);
        TestNode stalled = cluster.withId(8);
        CompletableFuture<List<NodeStatus>> nodes = nodesOnceSpread(cluster, leader);
        while (cluster.status().ranges() < RANGES / 8) {
            assertThat(nodes).isNotDone();
        }
        stalled.freeze(Duration.ofMillis(1500));

        assertThat(cluster.result(nodes))
                .hasSize(8)
                .allSatisfy(node -> assertThat(node.leases()).isBetween(40, 140));
    }

    private static TestNode metaLeaderOf(TestCluster cluster) {
        return cluster.withId(cluster.status().metaLeader());
    }

    /** Both calls are made in the leader's process. A slow network's stalls outlast a lease, so one could come between them. */
    private CompletableFuture<List<NodeStatus>> nodesOnceSpread(TestCluster cluster, TestNode leader) {
        Cluster agent = cluster.result(leader.node.cluster());
        return CompletableFuture.completedFuture(new Admin.SpreadRanges(keys))
                .thenComposeAsync(agent::callLeader, agent.loop())
                .thenCompose(_ -> agent.callLeader(new Admin.ListNodes()))
                .thenApply(Admin.Nodes::nodes);
    }

    @Test
    void searchesThatTakeTurnsStillFindEveryNewLeaderWithinTwoSeconds() {
        TestCluster cluster = TestCluster.of(3);
        cluster.call(new Admin.SpreadRanges(keys));
        cluster.runFor(Duration.ofSeconds(15));
        cluster.result(cluster.client().fetchAllRoutes());

        cluster.withId(2).kill();
        CompletableFuture<?>[] reads = keys.stream().map(cluster.client()::get).toArray(CompletableFuture[]::new);
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(CompletableFuture.allOf(reads)).isCompleted();
    }
}
