package io.stillframe.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A quick, fixed set of seeds. {@code bench/simulate --scenario free} runs many. */
class FreeSimulationTest {
    @Test
    void featuresThatAreDrawnTogetherKeepTheirPromises() {
        assertThat(Scenario.FREE.eventsOfFirst(3)).contains("feed versions: given", "promotions");
    }
}
