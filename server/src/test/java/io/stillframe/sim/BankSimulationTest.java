package io.stillframe.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A quick, fixed set of seeds. {@code bench/simulate --scenario bank} runs many. */
class BankSimulationTest {
    @Test
    void moneyAddsUpAtEveryMomentThroughFaults() {
        assertThat(Scenario.BANK.eventsOfFirst(30))
                .contains(
                        "transactions: committed",
                        "transactions with scans: committed",
                        "transactions with scans: a condition was false",
                        "transactions: a condition was false",
                        "writes: UNKNOWN",
                        "splits: done",
                        "merges: done",
                        "full jobs: complete");
    }
}
