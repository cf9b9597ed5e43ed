package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class IdleRangeTest {
    @Test
    void aRangeThatHasGoneIdleShowsNoRequests() {
        TestCluster cluster = TestCluster.of(3);
        cluster.put("a", "1");
        cluster.runFor(Duration.ofSeconds(5));
        for (int read = 0; read < 300; read++) {
            cluster.get("a");
            cluster.runFor(Duration.ofMillis(42));
        }
        assertThat((double) cluster.ranges().getFirst().requestsPerSecond()).isPositive();

        cluster.runFor(Duration.ofMinutes(2));

        double shown = cluster.ranges().getFirst().requestsPerSecond();
        assertThat(shown).isLessThan(1);
    }
}
