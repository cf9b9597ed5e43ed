package io.stillframe.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;

/** A few seeds for each thing that only some of a cluster's seeds have. */
@Execution(CONCURRENT)
class ReachTest {
    @Test
    void pipelinesAndTransactionsThroughTheGatewayFitTheOneOrder() {
        assertThat(Scenario.REDIS.eventsOfFirst(12))
                .contains(
                        "Redis commands: answered",
                        "Redis commands: UNKNOWN",
                        "Redis EXEC: nil",
                        "Redis transactions: cut",
                        "segments damaged");
    }

    @Test
    void theLargestValuesAreReplicatedBackedUpAndRestoredThroughFaults() {
        assertThat(Scenario.LARGE.eventsOfFirst(3)).contains("values of 4 MiB", "restore jobs: complete");
    }

    @Test
    void nothingNewIsUsedUntilTheLastNodeIsUpgraded() {
        assertThat(Scenario.UPGRADE.eventsOfFirst(8))
                .contains("nodes upgraded", "nodes taken back to the previous release");
    }
}
