package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.Admin;
import io.stillframe.meta.NodeStatus;
import io.stillframe.range.clock.Standing;
import io.stillframe.sim.Scenario;
import io.stillframe.sim.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MovingNodesTest {
    @Test
    void nodesMoveWithoutAStallAndNoCopyOfADiskVotesTwice() {
        assertThat(LongStream.rangeClosed(1, 20)
                        .mapToObj(Scenario.ADDRESSES::run)
                        .flatMap(run -> run.counts().keySet().stream()))
                .contains("rolling restarts", "restarts of all nodes", "reads under a lease");
    }

    @Test
    void anOriginalThatNoPeerReachesAnyMoreLeavesClusterTimeAlone() {
        TestCluster cluster = new TestCluster();
        TestNode first = cluster.add("");
        TestNode second = cluster.add("");
        TestNode original = cluster.add("");
        TestNode copy = cluster.add("");
        original.advertised = "db:7400";
        copy.advertised = "db:7400";
        cluster.simulator.network().publish("db", _ -> List.of((copy.isUp() ? copy : original).machine));
        List.of(first, second, original).forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.awaitServing();
        cluster.runFor(Duration.ofSeconds(5));

        original.freeze(Duration.ofSeconds(20));
        cluster.runFor(Duration.ofSeconds(1));
        copy.disk = original.disk.snapshot();
        copy.start();
        cluster.simulator.network().breakConnections(1);
        cluster.runFor(Duration.ofSeconds(15));
        assertThat(copy.isReady()).isTrue();
        assertThat(copy.id()).isEqualTo(original.id());
        long timeline = standingOf(copy).established();
        cluster.runFor(Duration.ofSeconds(30));

        for (TestNode node : List.of(first, second, copy)) {
            assertThat(standingOf(node).established()).isEqualTo(timeline);
            assertThat(standingOf(node).memberOf()).contains(timeline);
        }

        second.cutPower();
        second.start();
        cluster.eventually(
                "a rebooted node to keep time again",
                () -> second.isReady() && standingOf(second).isMember());
        cluster.put("k", "v");
    }

    @Test
    void aNodeWhoseAddressAPeerTakesIsNotTakenForLost() {
        TestCluster cluster = TestCluster.of(4);
        cluster.runFor(Duration.ofSeconds(10));
        TestNode absent = cluster.withId(3);
        TestNode mover = cluster.withId(4);
        absent.kill();
        mover.kill();

        absent.disk = mover.disk;
        absent.start();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(cluster.status().nodes())
                .filteredOn(node -> node.addr().equals(absent.address))
                .extracting(NodeStatus::state)
                .containsExactly(NodeStatus.State.ACTIVE, NodeStatus.State.ACTIVE);
    }

    @Test
    void aNodeThatIsTooFullToCatchUpSaysSoAndIsReadyOnceItHasRoom() {
        TestCluster cluster = TestCluster.of(3);
        TestNode full = cluster.withId(3);
        full.cutPower();
        cluster.put("k", "v");
        full.disk.use = SimDisk.EXHAUSTED;
        full.start();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(full.node.catchingUp()).contains("room on its disk");

        full.disk.use = SimDisk.ROOMY;
        cluster.eventually("the node to be ready", full::isReady);
    }

    private static Standing standingOf(TestNode node) {
        return node.node.ranges().timelines().standing();
    }
}
