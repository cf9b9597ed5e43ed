package io.stillframe.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A quick, fixed set of seeds. {@code bench/simulate --scenario feed} runs many. */
class FeedSimulationTest {
    @Test
    void feedsGiveExactlyTheHistoryThroughFaults() {
        assertThat(Scenario.FEED.eventsOfFirst(8)).contains("feed versions: given", "splits: done", "merges: done");
    }
}
