package io.stillframe.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import org.junit.jupiter.api.Test;

/** A quick, fixed set of seeds. {@code bench/simulate --scenario repair} runs many. */
class RepairSimulationTest {

    @Test
    void aRepairLeavesOneOwnerAndLosesOnlyWhatItReports() {
        assertThat(Scenario.REPAIR.eventsOfFirst(12))
                .contains(
                        "spans repaired from: survivor",
                        "writes lost inside the window",
                        "transactions named",
                        "interruptions",
                        "chains that went on",
                        "nodes that heard of their removal");
    }

    /** The seed loses a voter of a new range just after its founding, while another still holds the dead range. */
    @Test
    void aRepairEndsAfterAFurtherLoss() {
        KnownIssue.expectedToFail("waitingFor=the ranges to be copied and to serve", () -> Scenario.REPAIR.run(121241));
    }
}
