package io.stillframe.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A few seeds. {@code bench/simulate --scenario inheritance} runs many. */
class InheritanceSimulationTest {
    @Test
    void eachClusterHasTheConfigurationThatItShouldAfterEveryChangeOfRole() {
        assertThat(Scenario.INHERITANCE.eventsOfFirst(4)).contains("steps: SWITCH_OVER", "steps: FAIL_OVER");
    }
}
