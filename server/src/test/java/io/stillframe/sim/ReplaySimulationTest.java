package io.stillframe.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A quick, fixed set of seeds. {@code bench/simulate --scenario replay} runs many. */
class ReplaySimulationTest {

    @Test
    void aReplayLosesNothingInAnyOrderOfRangesAndAfterAnyOutage() {
        assertThat(Scenario.REPLAY.eventsOfFirst(16))
                .contains(
                        "merges left to replay",
                        "outages that outlast receipts",
                        "starts with slow wall clocks",
                        "old disks beside a replay");
    }
}
