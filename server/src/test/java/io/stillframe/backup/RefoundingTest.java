package io.stillframe.backup;

import static io.stillframe.backup.RefoundingScenario.Loss.ALL_BUT_THE_STOPPED_NODE;
import static io.stillframe.backup.RefoundingScenario.Loss.ALL_VOTERS;
import static io.stillframe.backup.RefoundingScenario.Loss.TWO_VOTERS;
import static io.stillframe.backup.RefoundingScenario.Move.BEGIN_TO_ERASE;
import static io.stillframe.backup.RefoundingScenario.Move.CANCEL;
import static io.stillframe.backup.RefoundingScenario.Move.CANCEL_A_REJOIN;
import static io.stillframe.backup.RefoundingScenario.Move.FAIL_AWAY;
import static io.stillframe.backup.RefoundingScenario.Move.FOLLOW_ON;
import static io.stillframe.backup.RefoundingScenario.Move.PROMOTE;
import static io.stillframe.backup.RefoundingScenario.Move.RESTORE_ONLINE;
import static io.stillframe.backup.RefoundingScenario.Move.SWITCH_AWAY;
import static io.stillframe.backup.RefoundingScenario.Move.SWITCH_BACK;
import static io.stillframe.backup.RefoundingScenario.Role.GATED;
import static io.stillframe.backup.RefoundingScenario.Role.SERVING;
import static io.stillframe.backup.RefoundingScenario.Role.STANDBY;

import io.stillframe.sim.Simulator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Chosen paths through {@link RefoundingScenario}, which makes the checks. */
@Execution(ExecutionMode.CONCURRENT)
class RefoundingTest {
    private final RefoundingScenario scenario = new RefoundingScenario(new Simulator(Long.getLong("sim.seed", 1)));

    @Test
    void aStandbyWhoseJobIsLostStaysShut() {
        scenario.run(STANDBY, ALL_VOTERS, 0, FOLLOW_ON);
    }

    @Test
    void aStandbyWhoseRoundsAreLostOpensWithExactKeys() {
        scenario.run(STANDBY, TWO_VOTERS, 0, FOLLOW_ON);
    }

    @Test
    void aSuccessorLearnsItsBirthFromItsBackups() {
        scenario.run(STANDBY, ALL_BUT_THE_STOPPED_NODE, 0, PROMOTE);
    }

    @Test
    void aSuccessorLearnsItsSourceFromItsNodes() {
        scenario.run(STANDBY, ALL_VOTERS, 0, SWITCH_BACK);
    }

    @Test
    void aSourceThatHasComeBackServesWithoutBeingReopened() {
        scenario.run(SERVING, ALL_BUT_THE_STOPPED_NODE, 1, SWITCH_AWAY, SWITCH_BACK);
    }

    @Test
    void aSourceThatOnlyAClaimShowsToBeClosedServesNobody() {
        scenario.run(SERVING, ALL_BUT_THE_STOPPED_NODE, 0, FAIL_AWAY);
    }

    @Test
    void aFormerSourceWhoseStandbyJobIsLostCannotBeReopened() {
        scenario.run(SERVING, ALL_VOTERS, 0, SWITCH_AWAY, FOLLOW_ON);
    }

    @Test
    void anErasedSourceStaysSo() {
        scenario.run(SERVING, ALL_VOTERS, 0, SWITCH_AWAY, CANCEL);
    }

    @Test
    void anErasureThatIsCutOffIsNeverServed() {
        scenario.run(SERVING, ALL_VOTERS, 0, SWITCH_AWAY, BEGIN_TO_ERASE);
    }

    @Test
    void aCancelledRejoinIsNotTakenForAnErasure() {
        scenario.run(SERVING, ALL_VOTERS, 0, FAIL_AWAY, CANCEL_A_REJOIN);
    }

    @Test
    void aForgottenOnlineRestoreGoesOn() {
        scenario.run(GATED, TWO_VOTERS, 0, RESTORE_ONLINE);
    }

    @Test
    void aFinishedOnlineRestoreIsNotRevived() {
        scenario.run(GATED, ALL_BUT_THE_STOPPED_NODE, 1, RESTORE_ONLINE, RESTORE_ONLINE);
    }
}
