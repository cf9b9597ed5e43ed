package io.stillframe.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;

/** A quick, fixed set of seeds. {@code bench/simulate --scenario repair} runs many. */
@Execution(CONCURRENT)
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

    @Test
    void slowWallClocksEndNoWindowEarly() {
        assertThat(Scenario.MISTIMED.eventsOfFirst(4))
                .contains("refusals: wrong clocks", "writes lost inside the window");
    }

    @Test
    void norDoClocksThatAreAllSlowAlike() {
        assertThat(Scenario.UNTIMED.eventsOfFirst(4))
                .contains("repairs behind the lost nodes' time", "writes lost inside the window");
    }

    /** {@code FurtherLossInRepairTest} sets this seed's race up on purpose. */
    @Test
    void aRepairEndsAfterAFurtherLoss() {
        assertThatCode(() -> Scenario.REPAIR.run(121241)).doesNotThrowAnyException();
    }
}
