package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.Admin;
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
        cluster.call(new Admin.SpreadRanges(keys));

        assertThat(cluster.status().ranges()).isEqualTo(RANGES);
        assertThat(cluster.status().nodes())
                .allSatisfy(node -> assertThat(node.replicas()).isBetween(32, 64))
                .allSatisfy(node -> assertThat(node.leases()).isBetween(8, 28));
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
