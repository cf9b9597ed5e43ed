package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.meta.Admin;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A closing that no remaining node has seen. See journal/reconciling-a-refounded-group.md. */
class RefoundingLimitsTest extends ClusterFixture {
    private static final String OPEN = "the role after the repair";

    @Test
    void aClosingThatTheSurvivorMissedOutlivesARepairWithoutTheCollection() {
        closeUnseenAndLoseTheWitnesses();

        repair(new RepairRanges(List.of(2, 3), null, null, true, false, true, false));

        KnownIssue.expectedToFail(OPEN, this::assertIsClosed);
    }

    @Test
    void itDoesIfTheRepairNamesTheCollection() {
        closeUnseenAndLoseTheWitnesses();

        repair(new RepairRanges(List.of(2, 3), URI, null, false, false, true, false));

        assertIsClosed();
    }

    /** Node 1 stops before the first backup, so it knows of no collection. */
    private void closeUnseenAndLoseTheWitnesses() {
        cluster.until(Admin.GetStatus::new, status -> status.metaVoters().size() == 3);
        cluster.until(
                Admin.ListRanges::new,
                list -> list.ranges().getFirst().replicas().size() == 3);
        cluster.load(10, 10);
        pass(10);
        List<TestNode> witnesses = List.of(node(2), node(3));
        TestNode survivor = node(1);
        survivor.cutPower();
        failAway();
        witnesses.forEach(TestNode::cutPower);
        survivor.start();
    }

    private void failAway() {
        cluster.completed(cluster.startFull());
        TestCluster next = anotherCluster("b", 1);
        FailoverFixture.promote(next, next.startStandby());
        next.call(new RecoveryCalls.DeclareSuccessor(false));
        FailoverFixture.takeOver(next);
        cluster.until(Admin.GetStatus::new, status -> status.role().name().equals("closed"));
    }

    private void repair(RepairRanges request) {
        cluster.until(() -> request, report -> report.waitingFor() == null);
        pass(30);
    }

    private void assertIsClosed() {
        assertThat(cluster.status().role().name()).as(OPEN).isEqualTo("closed");
    }

    private TestNode node(int id) {
        return cluster.nodes.stream()
                .filter(node -> node.id() == id)
                .findFirst()
                .orElseThrow();
    }
}
