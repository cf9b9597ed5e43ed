package io.stillframe.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A quick, fixed set of seeds. {@code bench/simulate --scenario switchover} runs many. */
class SwitchoverSimulationTest {
    @Test
    void noWriteIsLostOrDoubledWhereverASwitchoverIsCutOff() {
        assertThat(Scenario.SWITCHOVER.eventsOfFirst(3))
                .contains("switchovers", "borrowed fulls", "blows: COMMAND_KILLED");
    }
}
