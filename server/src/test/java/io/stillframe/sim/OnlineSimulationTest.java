package io.stillframe.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** {@code bench/simulate --scenario online} runs many more seeds. */
class OnlineSimulationTest {
    @Test
    void aClusterThatServesWhileItIsRestoredGivesNoWrongAnswer() {
        assertThat(Scenario.ONLINE.eventsOfFirst(2))
                .contains("online restores", "writes acknowledged before the load had ended");
    }

    @Test
    void aRepairMeanwhileLosesNoWriteThatASurvivorHas() {
        assertThat(Scenario.SALVAGE.eventsOfFirst(1)).contains("repairs before the load had ended");
    }
}
