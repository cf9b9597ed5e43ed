package io.stillframe.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MergeFailoverTest {
    private static final Duration FAILOVER_MAX = Duration.ofSeconds(2);

    @ParameterizedTest
    @CsvSource({"1, 1", "1, 2", "1, 3", "2, 1", "2, 2", "2, 3"})
    void bothRangesServeAgainSoonAfterANodeDiesAtAnyPointOfTheirMerge(int rightLeader, int victim) {
        for (int micros = 0; micros < 30_000; micros += 400 + micros / 4) {
            TestCluster cluster = new TestCluster();
            cluster.change("", cluster.splitAt("m"));
            cluster.moveLease("z", rightLeader);
            cluster.run(1500);

            cluster.startChange("", new RangeChange.Merge(Key.of("m")));
            cluster.simulator.runFor(Duration.ofNanos(micros * 1000L));
            cluster.node(victim).losePower();
            cluster.cutOff(victim);

            assertThat(cluster.simulator.runUntil(() -> serves(cluster, "a") && serves(cluster, "z"), FAILOVER_MAX))
                    .as("after a death %d µs into the merge", micros)
                    .isTrue();
            cluster.put("a", "v");
            cluster.put("z", "v");
        }
    }

    private static boolean serves(TestCluster cluster, String key) {
        return cluster.holdsLease(cluster.node(1), key)
                || cluster.holdsLease(cluster.node(2), key)
                || cluster.holdsLease(cluster.node(3), key);
    }
}
