package io.stillframe.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;

/** A quick, fixed set of seeds. {@code bench/simulate --scenario time} runs many. */
@Execution(CONCURRENT)
class TimeSimulationTest {
    @Test
    void aPauseThatNoClockCountsGivesNoStaleAnswer() {
        assertThat(Scenario.PAUSES.eventsOfFirst(8)).contains("reads answered");
    }

    @Test
    void noKeyExpiresOnTheWordOfAWallClockOrOutlivesAnOutage() {
        assertThat(Scenario.PROBATION.eventsOfFirst(4))
                .contains("starts with clocks that are ahead", "looks refused", "keys found expired");
    }

    @Test
    void noTimeThatIsShownIsStaleOrComesAgain() {
        assertThat(Scenario.TIME.eventsOfFirst(12))
                .contains(
                        "far nodes",
                        "starts with slow wall clocks",
                        "times shown by a node's now",
                        "times shown by a feed");
    }
}
