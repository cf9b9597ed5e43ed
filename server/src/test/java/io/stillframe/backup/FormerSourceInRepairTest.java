package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.RecoveryCalls;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1 last saw its cluster as the standby of a switchover, and is all that is left of the metadata group. */
class FormerSourceInRepairTest extends RepairFixture {
    private final SwitchoverCommand switchover = new SwitchoverCommand(simulator);
    private TestCluster other;
    private long standbyJob;

    @BeforeEach
    void switchOver() {
        cluster = new TestCluster(simulator, "a", 6, destination);
        cluster.set("placement.balance", "off");
        place(key(0), 4, 5, 6);
        assertThat(cluster.status().metaVoters()).containsExactly(1, 2, 3);
        cluster.load(KEYS, 100);
        schedule();
        other = new TestCluster(simulator, "b", 1, destination);
        other.untilWaitingFor(other.startStandby(), "next backup");
        standbyJob = switchover.run(cluster, other).standbyJob();
        pass(2);
        node(1).cutPower();
    }

    @Test
    void ifItHadComeBackItCanBeReopenedWithEveryKey() {
        cluster.write(List.of(key(1)), 30);
        switchover.run(other, cluster);
        cluster.write(List.of(key(2)), 31);
        loseTheRestOfTheGroup();

        cluster.call(new RecoveryCalls.Reopen());

        assertThat(cluster.contents()).isEqualTo(cluster.acknowledged.contentsAt(Long.MAX_VALUE));
    }

    @Test
    void ifACancelHadErasedItsKeysItCannot() {
        cluster.ended(cluster.call(new JobCalls.CancelJob(standbyJob)));
        loseTheRestOfTheGroup();

        assertThatThrownBy(() -> cluster.call(new RecoveryCalls.Reopen())).hasMessageContaining("erased");
    }

    private void loseTheRestOfTheGroup() {
        destroy(2, 3);
        node(1).start();
        repair(usual());
        cluster.until(() -> new JobCalls.ShowJob(standbyJob), job -> job.state().isFinal());
        pass(5);
    }
}
