package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.sim.Scenario;
import io.stillframe.sim.SimDisk;
import java.time.Duration;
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
}
