package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.sim.Scenario;
import java.time.Duration;
import java.util.List;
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

    @Test
    void aRarePauseOfAnyLengthCostsNoLease() {
        TestCluster cluster = TestCluster.of(3);
        for (int millis : List.of(300, 700, 2_000, 6_000)) {
            cluster.withId(2).freeze(Duration.ofMillis(millis));
            for (int i = 0; i < 5; i++) {
                cluster.runFor(Duration.ofSeconds(4));
                assertThat(cluster.status().warnings()).noneMatch(warning -> warning.contains("gives its leases away"));
            }
        }
    }

    @Test
    void aNodeOfFiveGivesItsLeasesAwayWhileAnotherIsDead() {
        TestCluster cluster = TestCluster.of(5);
        cluster.set("placement.balance", "off");
        cluster.call(new Admin.SplitRanges(List.of(Key.of("b"))));
        cluster.place(Key.of("a"), List.of(2, 3, 1));
        TestNode starved = cluster.place(Key.of("b"), List.of(4, 5, 1));
        cluster.runFor(Duration.ofSeconds(10));
        cluster.withId(5).kill();

        for (int i = 0; i < 100; i++) {
            starved.freeze(Duration.ofMillis(180));
            cluster.runFor(Duration.ofMillis(200));
        }

        assertThat(starved.node.ranges().leaseTime().spans()).isEmpty();
    }
}
