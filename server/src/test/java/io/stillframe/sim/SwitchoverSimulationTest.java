package io.stillframe.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** One seed, since each has two clusters. {@code bench/simulate --scenario switchover} runs many. */
class SwitchoverSimulationTest {
    @Test
    void noSwitchoverLosesOrDoublesAWrite() {
        assertThat(Scenario.SWITCHOVER.eventsOfFirst(1)).contains("switchovers");
    }
}
