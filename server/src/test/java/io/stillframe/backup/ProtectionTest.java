package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.MemoryDestination.Operation;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.meta.Admin;
import io.stillframe.sim.SimDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** GC never takes history that a job needs, and no job keeps history from it for good. */
class ProtectionTest extends ClusterFixture {
    private static final int KEYS = 400;

    @BeforeEach
    void collectEagerly() {
        cluster.set("history.retention", "2s");
        cluster.load(KEYS, 400);
    }

    @Test
    void aFullThatOutlastsTheRetentionIsExactAndCanBeFollowed() {
        JobInfo job = startSlowly();
        overwriteFor(20);

        assertExact(cluster.hurry(job));
        assertExact(cluster.completed(cluster.startIncremental()));
        assertGarbageIsCollected();
    }

    @Test
    void aSlowIncrementalProtectsItsStart() {
        cluster.completed(cluster.startFull());
        cluster.load(KEYS, 400);
        cluster.load(KEYS, 400);
        cluster.set("export.rate", "1KiB");
        JobInfo job = cluster.startIncremental();
        overwriteFor(20);

        assertExact(cluster.hurry(job));
    }

    @Test
    void protectionLastsThroughAPauseAndThroughTheWaitForTheManifest() {
        JobInfo job = startSlowly();
        cluster.call(new JobCalls.PauseJob(job.job()));
        overwriteFor(10);
        destination.beforeEachCall((operation, _) -> {
            if (operation == Operation.PUT_IF_ABSENT) {
                throw MemoryDestination.outage();
            }
        });
        cluster.call(new JobCalls.ResumeJob(job.job()));
        cluster.set("export.rate", "unlimited");
        overwriteFor(10);
        endOutage();

        assertExact(cluster.completed(job));
        assertExact(cluster.completed(cluster.startIncremental()));
    }

    @Test
    void replicasThatAreCopiedDuringABackupBringItsHistoryAlong() {
        TestCluster wide = anotherCluster("b", 4);
        wide.set("history.retention", "2s");
        wide.load(KEYS, 800);
        wide.splitEvery(KEYS, 40);
        wide.set("export.rate", "1KiB");
        JobInfo job = wide.startFull();
        wide.call(new JobCalls.PauseJob(job.job()));
        wide.load(KEYS, 20);
        pass(10);

        wide.call(new Admin.DrainNode(1, false));
        wide.call(new JobCalls.ResumeJob(job.job()));
        wide.until(Admin.ListNodes::new, list -> list.nodes().getFirst().replicas() == 0);

        wide.acknowledged.assertExact(archive, wide.hurry(job));
    }

    @Test
    void collectingWhileRangesSplitTakesNoLiveKey() {
        for (int step : List.of(200, 100, 50, 25, 5)) {
            cluster.splitEvery(KEYS, step);
            cluster.write(List.of(TestCluster.key(step), TestCluster.key(step + 1)), 20);
            cluster.write(List.of(TestCluster.key(step - 1)), -1);
            pass(2);
        }

        assertThat(cluster.status().nodes()).allMatch(node -> node.collectedVersions() > 0);
        assertThat(cluster.contents()).isEqualTo(cluster.acknowledged.contentsAt(Long.MAX_VALUE));
    }

    @Test
    void expiredHistoryIsRefusedWithTheOldestTimeThatWorks() {
        JobInfo full = cluster.completed(cluster.startFull());
        assertGarbageIsCollected();

        assertThatThrownBy(() -> cluster.call(new JobCalls.CreateBackup(1001, URI, null, false, full.asOf(), false)))
                .hasMessageContainingAll(Long.toString(full.asOf()), "retained history, which starts at");
        assertThatThrownBy(cluster::startIncremental).hasMessageContaining("Take a full backup");
    }

    @Test
    void aCancelledJobLetsGo() {
        cluster.call(new JobCalls.CancelJob(startSlowly().job()));

        assertGarbageIsCollected();
    }

    @Test
    void aJobThatHoldsHistoryTooLongFailsWithThatReason() {
        cluster.set("history.max-hold", "10s");
        JobInfo job = startSlowly();
        cluster.call(new JobCalls.PauseJob(job.job()));

        assertFails(
                job, "history.max-hold (10s), and was paused. Raise that, or resume jobs sooner, then run it again");
    }

    @Test
    void aJobThatRunsOutOfTimeNamesWhatHeldItUp() {
        cluster.set("history.max-hold", "10s");
        JobInfo job = startSlowly();
        beginOutage();
        cluster.set("export.rate", "unlimited");

        assertThat(cluster.ended(job).error())
                .contains(
                        "history.max-hold",
                        "was waiting for",
                        MemoryDestination.outage().getMessage())
                .doesNotContain("export.rate");
    }

    @Test
    void anIncrementalThatAFullDiskStopsBeforeItStartsCanBeRunAgain() {
        cluster.set("history.retention", "60s");
        pass(70);
        cluster.completed(cluster.startFull());
        // Its start is not settled while a node that is still thought live does not answer.
        fillAllDisks();
        pass(2);
        cluster.nodes.stream()
                .filter(node -> node != cluster.coordinator() && node != cluster.nodes.getFirst())
                .findFirst()
                .orElseThrow()
                .process()
                .pause(Duration.ofMinutes(10).toNanos());

        assertThatThrownBy(cluster::startIncremental)
                .hasMessageContaining("nearly full. Free some space or add nodes, then run it again");
        cluster.nodes.forEach(node -> node.disk.use = SimDisk.ROOMY);
        pass(5);
        assertExact(cluster.completed(cluster.startIncremental()));
    }

    @Test
    void anIncrementalThatLosesItsStartToAFullDiskAdvisesAFull() {
        cluster.completed(cluster.startFull());
        cluster.load(KEYS, 400);
        cluster.set("export.rate", "1KiB");
        JobInfo job = cluster.startIncremental();
        pass(5);
        fillAllDisks();

        assertThat(cluster.ended(job).error()).contains("nearly full").endsWith("then take a full backup");
        cluster.nodes.forEach(node -> node.disk.use = SimDisk.ROOMY);
        pass(5);
        assertThatThrownBy(cluster::startIncremental).hasMessageContaining("Take a full backup");
    }

    @Test
    void oneFullDiskLeavesAnIncrementalTheTimeToSaveItsHistory() {
        JobInfo job = startIncrementalBesideOneFullDisk();
        pass(15);

        assertExact(cluster.hurry(job));
    }

    @Test
    void butOnlyTenMinutes() {
        JobInfo job = startIncrementalBesideOneFullDisk();
        cluster.call(new JobCalls.PauseJob(job.job()));
        pass(580);
        assertThat(cluster.show(job).state()).isEqualTo(JobState.PAUSED);
        pass(30);

        assertThat(cluster.show(job).error()).contains("nearly full").endsWith("then take a full backup");
    }

    @Test
    void andNoneOnceAnotherNodeIsDown() {
        JobInfo job = startIncrementalBesideOneFullDisk();
        cluster.call(new JobCalls.PauseJob(job.job()));
        cluster.nodes.stream()
                .filter(node -> node != cluster.coordinator() && node != cluster.nodes.getFirst())
                .findFirst()
                .orElseThrow()
                .process()
                .pause(Duration.ofMinutes(10).toNanos());
        pass(20);

        assertThat(cluster.show(job).error()).contains("nearly full");
    }

    private JobInfo startIncrementalBesideOneFullDisk() {
        cluster.completed(cluster.startFull());
        cluster.load(KEYS, 400);
        cluster.set("export.rate", "1KiB");
        JobInfo job = cluster.startIncremental();
        cluster.nodes.getFirst().disk.use = SimDisk.FULL;
        return job;
    }

    @Test
    void aFingerprintThatFailsDoesNotAskForABackup() {
        cluster.set("export.rate", "1KiB");
        JobInfo job = cluster.call(new JobCalls.StartFingerprint(cluster.newRequestId(), JobCalls.NEWEST));
        fillDisk();

        assertFails(job, "nearly full. Free some space or add nodes, then run it again");
    }

    @Test
    void aJobThatHoldsHistoryOnANearlyFullDiskFailsWithThatReason() {
        JobInfo job = startSlowly();
        fillDisk();

        assertFails(job, "nearly full");
    }

    private void fillDisk() {
        cluster.nodes.getFirst().disk.use = SimDisk.NEARLY_FULL;
    }

    private void fillAllDisks() {
        cluster.nodes.forEach(node -> node.disk.use = SimDisk.NEARLY_FULL);
    }

    private void assertFails(JobInfo job, String reason) {
        JobInfo ended = cluster.ended(job);
        assertThat(ended.state()).isEqualTo(JobState.FAILED);
        assertThat(ended.error()).contains(reason);
        assertThat(archive.list()).isEmpty();
        assertGarbageIsCollected();
    }

    private void assertGarbageIsCollected() {
        cluster.load(KEYS, 400);
        long overwrittenAt = cluster.await(cluster.client::now);
        Admin.Status status = cluster.until(
                Admin.GetStatus::new,
                now -> now.gcThreshold() > overwrittenAt
                        && now.nodes().stream().allMatch(node -> node.collectedVersions() >= KEYS));
        assertThat(status.protections()).isEmpty();
    }

    private JobInfo startSlowly() {
        cluster.set("export.rate", "1KiB");
        return cluster.startFull();
    }

    private void overwriteFor(int seconds) {
        for (int i = 0; i < seconds; i += 2) {
            cluster.load(KEYS, 20);
            pass(2);
        }
    }
}
