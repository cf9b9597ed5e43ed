package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster was formed by {@code init --restore}. Node 1 has missed the end of that, and is all that is left of the metadata group. */
class RestoredClusterInRepairTest {

    private final Simulator simulator = new Simulator(1);
    private final MemoryDestination destination = new MemoryDestination();
    private TestCluster cluster;
    private List<Version> saved;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRangeThatHasOpenedShowsThatTheClusterWasRestored(boolean sawTheJob) {
        form(6);
        cluster.until(
                () -> {
                    List.of(4, 5, 6).forEach(id -> cluster.call(new Admin.MoveLease(TestCluster.key(0), id)));
                    return new Admin.ListRanges();
                },
                list -> list.ranges().getFirst().replicas().equals(List.of(4, 5, 6)));
        assertThat(cluster.status().metaVoters()).containsExactly(1, 2, 3);
        restoreUnseen(sawTheJob);
        List<Integer> lost = lose(2, 3, 5, 6);

        repair(lost, null);

        assertThat(cluster.contents()).isEqualTo(saved);
        takeOverTheCollection();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesABackupOfItsOwnButWithNeitherTheRepairIsRefused(boolean sawTheJob) {
        form(3);
        restoreUnseen(sawTheJob);
        takeOverTheCollection();
        List<Integer> lost = lose(2, 3);

        assertThatThrownBy(() -> repair(lost, null)).hasMessageContaining("init --restore");
        repair(lost, TestCluster.URI);

        assertThat(cluster.contents()).isEqualTo(saved);
        cluster.completed(cluster.startIncremental());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStandbyThatLostAMajorityIsRepairedOnceItsJobIsCancelled(boolean cancelledBefore) {
        form(3);
        JobInfo standby = follow();
        JobCalls.CancelJob cancel = new JobCalls.CancelJob(standby.job());
        if (cancelledBefore) {
            cluster.ended(cluster.call(cancel));
        }
        simulator.runFor(Duration.ofSeconds(2));
        List<Integer> lost = List.of(2, 3);
        lost.forEach(id -> node(id).cutPower());
        if (!cancelledBefore) {
            assertThatThrownBy(() -> repair(lost, null)).hasMessageContaining("job cancel " + standby.job());
            cluster.call(cancel);
        }

        repair(lost, null);

        assertThat(cluster.ended(standby).state()).isEqualTo(JobState.CANCELLED);
        assertThatThrownBy(() -> cluster.await(() -> cluster.client.get(TestCluster.key(0))))
                .matches(failure -> Futures.codeOf(failure) == ErrorCode.RESTORING);
        cluster.completed(cluster.call(new JobCalls.PromoteJob(follow().job(), false)));
        assertThat(cluster.contents()).isEqualTo(saved);
        takeOverTheCollection();
    }

    private JobInfo follow() {
        return cluster.untilWaitingFor(
                cluster.call(new JobCalls.RestoreCluster(
                        cluster.newRequestId(), TestCluster.URI, null, JobCalls.NEWEST, null, true)),
                "next backup");
    }

    private void form(int nodes) {
        TestCluster source = new TestCluster(simulator, "a", nodes, destination);
        source.load(120, 10_000);
        saved = source.contents();
        source.completed(source.startFull());
        cluster = source.replace(new Admin.InitForRestore());
        cluster.set("placement.balance", "off");
    }

    private void restoreUnseen(boolean sawTheJob) {
        simulator.runFor(Duration.ofSeconds(2));
        if (!sawTheJob) {
            node(1).cutPower();
        }
        cluster.set("restore.rate", "16KiB");
        JobInfo restore = cluster.call(new JobCalls.RestoreCluster(
                cluster.newRequestId(), TestCluster.URI, null, JobCalls.NEWEST, null, false));
        if (sawTheJob) {
            cluster.until(restore, shown -> shown.doneBytes() > 0);
            node(1).cutPower();
        }
        cluster.hurry(restore);
        simulator.runFor(Duration.ofSeconds(1));
    }

    private void takeOverTheCollection() {
        cluster.completed(cluster.call(new JobCalls.CreateBackup(
                cluster.newRequestId(),
                TestCluster.URI,
                null,
                false,
                JobCalls.NEWEST,
                false,
                true,
                Pace.USUAL,
                false)));
    }

    private List<Integer> lose(Integer... ids) {
        List.of(ids).forEach(id -> node(id).cutPower());
        node(1).start();
        return List.of(ids);
    }

    private void repair(List<Integer> lost, @Nullable String from) {
        RepairRanges request = new RepairRanges(lost, from, null, false, false, true, false);
        cluster.until(() -> request, report -> report.waitingFor() == null);
    }

    private TestNode node(int id) {
        return cluster.nodes.stream()
                .filter(node -> node.id() == id)
                .findFirst()
                .orElseThrow();
    }
}
