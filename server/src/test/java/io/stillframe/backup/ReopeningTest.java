package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.switchover.Reopening;
import io.stillframe.backup.switchover.Switchover.Step;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.SimProcess;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** After a switchover's commit, {@code reopen} does not open the source beside a successor that it can reach. */
class ReopeningTest extends ClusterFixture {
    private final TestCluster standby = anotherCluster("b", 1);

    @Test
    void itIsRefusedWhileTheStandbyMayStillOpen() {
        cutOffAt(Step.OPENING);
        assertThat(objection()).contains("about to open");

        pass(10);
        assertThat(objection()).isEmpty();
    }

    @Test
    void andWhileTheSuccessorServes() {
        cutOffAt(Step.SAVING);
        pass(10);
        assertThat(objection()).contains("serves at b1:7000");

        standby.nodes.forEach(TestNode::cutPower);
        assertThat(objection()).isEmpty();
    }

    private void cutOffAt(Step last) {
        cluster.load(10, 10);
        cluster.completed(cluster.startFull());
        standby.untilWaitingFor(standby.startStandby(), "next backup");
        SimProcess command = simulator.newMachine("desk").start();
        SwitchoverCommand.start(command, cluster, standby, step -> {
            if (step == last) {
                command.kill();
            }
        });
        simulator.await("the cut", Duration.ofMinutes(1), () -> !command.isAlive());
        pass(1);
    }

    private String objection() {
        FindSuccessor.Successor successor = cluster.call(new FindSuccessor()).successor();
        SimProcess command = simulator.newMachine("other-desk").start();
        CompletableFuture<String> objection = Reopening.requireShut(command, command.newLoop("command"), successor)
                .handle((_, failure) -> failure == null ? "" : Futures.messageOf(failure));
        simulator.await("the check", Duration.ofSeconds(10), objection::isDone);
        return objection.join();
    }
}
