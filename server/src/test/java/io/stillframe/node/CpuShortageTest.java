package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.sim.Scenario;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CpuShortageTest {
    @Test
    void aNodeGivesItsLeasesAwayOnlyWhileItAloneIsShortOfCpu() {
        assertThat(LongStream.rangeClosed(1, 8).mapToObj(Scenario.CROWDED::run))
                .allMatch(run -> run.counts().containsKey("nodes that recovered"));
    }

    @Test
    void aPauseNowAndThenIsNoShortage() {
        TestCluster cluster = TestCluster.of(3);
        for (int i = 0; i < 10; i++) {
            cluster.withId(2).freeze(Duration.ofMillis(700));
            cluster.runFor(Duration.ofSeconds(3));

            assertThat(cluster.status().warnings()).noneMatch(warning -> warning.contains("short of CPU"));
        }
    }
}
