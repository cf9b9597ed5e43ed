package io.stillframe.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A few seeds. {@code bench/simulate --scenario refounding} runs many. */
class RefoundingSimulationTest {
    @Test
    void aRepairChangesNoRoleAndForgetsNoBirth() {
        assertThat(Scenario.REFOUNDING.eventsOfFirst(12))
                .contains("repairs of clusters that are SERVING", "repairs of clusters that are STANDBY");
    }
}
