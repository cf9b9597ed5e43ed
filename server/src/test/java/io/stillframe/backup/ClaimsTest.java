package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.SuccessorClaims;
import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleOptions;
import io.stillframe.protocol.Json;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A claim closes a cluster only if another has really succeeded its present history, and then it does. */
class ClaimsTest extends FailoverFixture {
    private static final RecoveryCalls.DeclareSuccessor DECLARE = new RecoveryCalls.DeclareSuccessor(false);

    private final String own = cluster.status().clusterId();

    @Test
    void oneThatArrivesAfterTheWayBackStopsNothing() {
        takeOver(next);
        promote(cluster, confirm(cluster, beginRejoin(cluster)));
        cluster.call(DECLARE);
        takeOver(cluster);
        pass(12);

        claim(next.status().clusterId(), full.asOf());
        pass(25);
        assertThat(serves(cluster)).isTrue();
    }

    @Test
    void aLaterRestoreOfATimeBeforeTheWayBackDoes() {
        takeOver(next);
        promote(cluster, confirm(cluster, beginRejoin(cluster)));
        cluster.call(DECLARE);
        pass(12);
        TestCluster restored = anotherCluster("c", 1);
        restored.completed(restored.startRestore(full.asOf(), ""));

        restored.call(new RecoveryCalls.DeclareSuccessor(false, true));
        pass(25);

        assertThat(serves(cluster)).isFalse();
    }

    @Test
    void aDeclarationThatHasTimedOutWritesNoClaimLater() {
        next.nodes.forEach(node -> node.hang("backup-coordinator"));
        assertThatThrownBy(() -> next.call(DECLARE)).hasMessageContaining("no claim could be made");
        next.nodes.forEach(TestNode::release);

        pass(25);
        assertThat(claims().newestAfter(0).number()).isZero();
    }

    @Test
    void norDoesATakeOverOfTheBackups() {
        pass(5);
        // Its first visit only looks, and the second takes over.
        destination.beforeEachCall((_, _) -> next.nodes.forEach(node -> node.hang("backup-coordinator")));
        ScheduleCalls.AddSchedule add = new ScheduleCalls.AddSchedule(
                7,
                TestCluster.URI,
                true,
                ScheduleOptions.DEFAULTS.with(Json.MAPPER.createObjectNode().put("full", "@daily")),
                true);
        assertThatThrownBy(() -> next.await(() -> next.client.call(add, Duration.ofMinutes(1))))
                .hasMessageContaining("did not finish");
        endOutage();
        next.nodes.forEach(TestNode::release);

        pass(5);
        cluster.completed(cluster.startIncremental());
    }

    @Test
    void aSuccessorThatWasDeclaredDuringAnOutageClaimsAfterIt() {
        beginOutage();
        next.call(new RecoveryCalls.DeclareSuccessor(false, true));
        pass(25);
        endOutage();

        pass(25);
        assertThat(serves(cluster)).isFalse();
    }

    @Test
    void alsoIfItHasRestartedMeanwhile() {
        beginOutage();
        next.call(new RecoveryCalls.DeclareSuccessor(false, true));
        next.nodes.forEach(node -> node.process().kill());
        next.nodes.forEach(TestNode::start);
        pass(25);
        endOutage();

        pass(25);
        assertThat(serves(cluster)).isFalse();
        assertThat(claims().newestAfter(0).number()).isOne();
    }

    @Test
    void aClusterThatHasRestoredItsOwnBackupsIsNotItsOwnSuccessor() {
        cluster.write(IntStream.range(0, 40).mapToObj(TestCluster::key).toList(), -1);
        cluster.completed(cluster.startRestore(full.asOf(), ""));

        assertThatThrownBy(() -> cluster.call(DECLARE)).hasMessageContaining("successor of none");
        claim(cluster.status().clusterId(), full.asOf());
        pass(25);
        assertThat(serves(cluster)).isTrue();
    }

    @Test
    void oneThatIsMadeBetweenAReopeningAndTheNextLookCounts() {
        next.call(DECLARE);
        pass(12);

        cluster.call(new RecoveryCalls.Reopen());
        claim("another", full.asOf());
        pass(12);
        assertThat(serves(cluster)).isFalse();
    }

    @Test
    void soDoesTheFirstInACollectionThatHasLostItsClaims() {
        next.call(DECLARE);
        next.call(DECLARE);
        pass(12);
        cluster.call(new RecoveryCalls.Reopen());
        pass(12);
        String name = Layout.HOLDS + "/" + cluster.status().clusterId() + ".%d.successor";
        destination.delete(List.of(name.formatted(1), name.formatted(2)));

        next.call(DECLARE);
        pass(12);
        assertThat(serves(cluster)).isFalse();
    }

    private void claim(String successor, long forkedAt) {
        claims().change(_ -> Optional.of(SuccessorClaims.Claim.of(successor, forkedAt)));
    }

    private SuccessorClaims claims() {
        return archive.successorClaims(own);
    }
}
