package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.MemoryDestination.Fault;
import io.stillframe.archive.destination.MemoryDestination.Operation;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.StillframeException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups stay exact, or fail clearly, whatever happens to nodes and the destination. */
class BackupFaultTest extends ClusterFixture {
    private static final int KEYS = 600;

    @BeforeEach
    void load() {
        cluster.load(KEYS, 400);
        cluster.splitEvery(KEYS, 50);
    }

    @Test
    void aBackupKeepsItsCheckpointsWhenTheCoordinatorAndThenEveryNodeLosesPower() {
        JobInfo job = startSlowly();
        TestNode coordinator = cluster.coordinator();
        coordinator.cutPower();
        cluster.load(KEYS, 400);
        coordinator.start();
        long saved =
                cluster.until(job, shown -> shown.doneBytes() > job.doneBytes()).doneBytes();

        cluster.nodes.forEach(TestNode::cutPower);
        cluster.nodes.forEach(TestNode::start);

        assertThat(cluster.show(job).doneBytes()).isGreaterThanOrEqualTo(saved);
        assertExact(cluster.hurry(job));
    }

    @Test
    void workOnAFrozenNodeMovesAndItsLateFilesAreSweptAway() {
        JobInfo job = startSlowly();
        worker().process().pause(Duration.ofSeconds(12).toNanos());

        JobInfo full = cluster.hurry(job);
        pass(40);

        assertExact(full);
        assertThat(archive.deletions().removeLeftovers(full.id())).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {TestNode.PAGE_THREADS, TestNode.DESTINATION_THREADS})
    void workOnALiveNodeThatIsStuckMoves(String threads) {
        JobInfo job = startSlowly();
        worker().hang(threads);

        assertExact(cluster.hurry(job));
    }

    @Test
    void aBackupFollowsItsRangesWhenTheirReplicasAreRemoved() {
        TestCluster wide = anotherCluster("b", 5);
        wide.load(KEYS, 400);
        wide.splitEvery(KEYS, 50);
        wide.set("export.rate", "1KiB");
        JobInfo job = wide.until(wide.startFull(), shown -> shown.doneBytes() > 0);

        int drained =
                wide.call(new Admin.ListRanges()).ranges().getLast().replicas().getFirst();
        wide.call(new Admin.DrainNode(drained, false));
        wide.until(
                Admin.ListRanges::new,
                list -> list.ranges().stream()
                        .noneMatch(range -> range.replicas().contains(drained)));

        wide.acknowledged.assertExact(archive, wide.hurry(job));
    }

    @Test
    void anOutageOfTheDestinationHoldsTheJobUpAndSaysSo() {
        JobInfo job = startSlowly();
        beginOutage();
        cluster.set("export.rate", "unlimited");
        pass(120);

        assertThat(cluster.untilWaitingFor(job, "the destination is unavailable")
                        .state())
                .isEqualTo(JobState.RUNNING);
        endOutage();
        assertExact(cluster.completed(job));
    }

    @ParameterizedTest(name = "after it took effect: {0}")
    @ValueSource(booleans = {false, true})
    void failingEachCallToTheDestinationInTurnNeverGivesAWrongBackup(boolean afterItsEffect) {
        AtomicInteger callsLeft = new AtomicInteger();
        Fault fault = (_, _) -> {
            if (callsLeft.decrementAndGet() == 0) {
                throw MemoryDestination.outage();
            }
        };
        destination.beforeEachCall(afterItsEffect ? Fault.NONE : fault);
        destination.afterEachCall(afterItsEffect ? fault : Fault.NONE);
        int completed = 0;
        for (int call = 1; call <= 30; call++) {
            callsLeft.set(call);
            JobInfo backup = completeOrRefused();
            callsLeft.set(0);
            if (backup != null) {
                assertExact(backup);
                completed++;
            }
        }

        assertThat(archive.list()).hasSize(completed).hasSizeGreaterThan(25);
    }

    @Test
    void aBackupThatIsWritingItsManifestCannotBeCancelledAndSurvivesItsCoordinator() {
        destination.beforeEachCall((operation, name) -> {
            if (operation == Operation.PUT_IF_ABSENT && name.endsWith(".manifest")) {
                throw MemoryDestination.outage();
            }
        });
        JobInfo job = cluster.untilWaitingFor(cluster.startFull(), "the destination is unavailable");

        assertThat(archive.list()).isEmpty();
        assertThatThrownBy(() -> cluster.call(new JobCalls.CancelJob(job.job())))
                .hasMessageContaining("finishing");
        cluster.coordinator().cutPower();
        endOutage();
        assertExact(cluster.completed(job));
    }

    private JobInfo completeOrRefused() {
        try {
            return cluster.completed(cluster.startFull());
        } catch (StillframeException refusal) {
            assertThat(refusal).hasMessageContaining("the destination is unavailable");
            return null;
        }
    }

    private JobInfo startSlowly() {
        cluster.set("export.rate", "1KiB");
        return cluster.until(cluster.startFull(), shown -> shown.doneBytes() > 0);
    }

    /** A node that has exports queued, and is not the coordinator. */
    private TestNode worker() {
        Admin.Status status = cluster.status();
        int id = status.nodes().stream()
                .filter(node ->
                        node.id() != status.metaLeader() && node.exports().queued() > 0)
                .findFirst()
                .orElseThrow()
                .id();
        return cluster.nodes.stream()
                .filter(node -> node.id() == id)
                .findFirst()
                .orElseThrow();
    }
}
