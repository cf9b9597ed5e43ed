package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.environment.Release;
import io.stillframe.meta.Admin;
import io.stillframe.meta.UpgradeCalls;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cluster that has come from 0.7.1 cannot close yet, and finalizing must not close it by surprise. */
class ClaimBeforeFinalizingTest extends ClusterFixture {
    private final TestCluster drill = anotherCluster("b", 1);

    @BeforeEach
    void upgradeAndRestoreElsewhere() {
        cluster.nodes.forEach(node -> node.release = Release.V0_7_1);
        cluster = cluster.replace(new Admin.Init());
        for (TestNode node : cluster.nodes) {
            node.cutPower();
            node.release = Release.CURRENT;
            node.start();
            pass(5);
        }
        cluster.load(10, 10);
        cluster.completed(cluster.startFull());
        FailoverFixture.promote(drill, drill.startStandby());
        drill.call(new RecoveryCalls.DeclareSuccessor(false));
    }

    @Test
    void aClaimIsShownAndHoldsItUpUntilTheOperatorDismissesIt() {
        assertThatThrownBy(() -> cluster.call(new UpgradeCalls.FinalizeUpgrade()))
                .hasMessageContaining("declared its successor");
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("declared its successor"));

        cluster.call(new RecoveryCalls.Reopen());
        assertFinalizesAndServes();

        drill.call(new RecoveryCalls.DeclareSuccessor(false));
        pass(12);
        assertThat(FailoverFixture.serves(cluster)).isFalse();
    }

    @Test
    void orUntilItIsWithdrawn() {
        pass(12);
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("declared its successor"));

        drill.call(new RecoveryCalls.DeclareSuccessor(true));
        assertFinalizesAndServes();
    }

    private void assertFinalizesAndServes() {
        assertThat(cluster.call(new UpgradeCalls.FinalizeUpgrade()).finalized()).isTrue();
        pass(25);
        assertThat(FailoverFixture.serves(cluster)).isTrue();
        assertThat(cluster.status().warnings()).noneMatch(warning -> warning.contains("successor"));
    }
}
