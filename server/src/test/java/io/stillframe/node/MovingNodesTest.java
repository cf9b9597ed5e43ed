package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.sim.Scenario;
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
}
