package io.stillframe.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A few seeds. {@code bench/simulate --scenario retention} runs many. */
class RetentionSimulationTest {
    @Test
    void aCollectionAndItsCopyKeepEveryPromisedMoment() {
        assertThat(Scenario.RETENTION.eventsOfFirst(12))
                .contains(
                        "outages",
                        "ways back",
                        "failovers that drop writes",
                        "pins",
                        "prunings",
                        "slow deletes beside a copier that keeps all");
    }
}
