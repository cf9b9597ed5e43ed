package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.Fingerprint;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobCalls.CreateBackup;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What backups hold, and what operators can do with their jobs. */
class BackupTest extends ClusterFixture {
    @Test
    void backupsStayExactWhileRangesSplitAndMergeAndAreWritten() {
        cluster.load(400, 200);
        cluster.set("export.rate", "1KiB");
        JobInfo job = cluster.startFull();
        for (int step : List.of(100, 30, 70)) {
            cluster.splitEvery(400, step);
            cluster.load(400, 200);
            cluster.call(new Admin.MergeRanges(key(step)));
            pass(2);
        }

        assertExact(cluster.hurry(job));
        assertExact(cluster.completed(cluster.startIncremental()));
    }

    @Test
    void aLongRunOfDeletesDoesNotEndABackupEarly() {
        cluster.load(600, 10);
        cluster.write(IntStream.range(0, 599).mapToObj(TestCluster::key).toList(), -1);
        cluster.set("export.rate", "2KiB");

        JobInfo full = cluster.completed(cluster.startFull());

        assertExact(full);
        assertThat(full.versions()).isEqualTo(1);
        assertThat(full.scannedBytes()).isGreaterThan(599L * key(0).length());
    }

    @Test
    void oneKeysHistoryMaySpanManyPagesFilesAndNodes() {
        cluster.completed(cluster.startFull());
        cluster.write(Collections.nCopies(200, key(7)), 500);
        cluster.set("export.rate", "4KiB");
        JobInfo job = cluster.startIncremental();
        for (int pause = 0; pause < 3; pause++) {
            long saved = cluster.show(job).doneBytes();
            cluster.until(job, shown -> shown.doneBytes() > saved);
            cluster.call(new JobCalls.PauseJob(job.job()));
            cluster.call(new Admin.MoveLease(key(7), cluster.nodes.get(pause).id()));
            cluster.call(new JobCalls.ResumeJob(job.job()));
        }

        JobInfo incremental = cluster.hurry(job);

        assertExact(incremental);
        TestCluster restored = anotherCluster("b", 3);
        restored.completed(restored.startRestore(JobCalls.NEWEST, ""));
        assertThat(restored.contents()).isEqualTo(cluster.acknowledged.contentsAt(incremental.asOf()));
    }

    @Test
    void aWriteAtExactlyTheTimestampIsInThatBackupAndNotInTheNext() {
        cluster.load(3, 10);
        long written = cluster.acknowledged.stateAt(Long.MAX_VALUE).get(1).timestamp();
        cluster.load(3, 10);

        JobInfo full = cluster.completed(cluster.call(new CreateBackup(1001, URI, null, false, written, false)));

        assertThat(full.asOf()).isEqualTo(written);
        assertExact(full);
        assertExact(cluster.completed(cluster.startIncremental()));
    }

    @Test
    void exportingAgainAtOneTimestampGivesTheSameAfterAMergeAndMoreWrites() {
        cluster.load(20, 10);
        cluster.splitEvery(20, 10);
        JobInfo first = cluster.completed(cluster.startFull());
        cluster.call(new Admin.MergeRanges(key(10)));
        cluster.load(20, 10);

        JobInfo again = cluster.completed(cluster.call(new CreateBackup(1001, URI, null, false, first.asOf(), false)));

        assertThat(Acknowledged.dump(archive, again)).hasSize(20).isEqualTo(Acknowledged.dump(archive, first));
    }

    @Test
    void aBackupWithHistoryHoldsOverwrittenVersionsAndDeletes() {
        cluster.load(20, 10);
        cluster.load(20, 10);
        cluster.write(List.of(key(3)), -1);

        JobInfo full = cluster.completed(cluster.call(new CreateBackup(1001, URI, null, false, JobCalls.NEWEST, true)));

        assertThat(Acknowledged.dump(archive, full)).isEqualTo(cluster.acknowledged.changes(0, full.asOf()));
    }

    @Test
    void manySmallRangesShareAFewFiles() {
        cluster.load(300, 10);
        cluster.splitEvery(300, 1);

        assertExact(cluster.completed(cluster.startFull()));
        assertThat(destination.files()).hasSizeLessThan(40);
    }

    @Test
    void anIncrementalDoesNotWaitBehindALongFull() {
        cluster.load(1000, 500);
        cluster.splitEvery(1000, 50);
        cluster.completed(cluster.startFull());
        cluster.set("export.rate", "4KiB");
        cluster.set("export.slots", "1");
        JobInfo full = cluster.startFull();
        cluster.load(5, 10);

        assertExact(cluster.completed(cluster.startIncremental()));
        assertExact(cluster.hurry(full));
    }

    @Test
    void startingAJobTwiceWithOneRequestMakesOneJob() {
        CreateBackup request = new CreateBackup(1001, URI, null, false, JobCalls.NEWEST, false);

        assertThat(cluster.call(request).job()).isEqualTo(cluster.call(request).job());
        assertThat(cluster.call(new JobCalls.ListJobs()).jobs()).hasSize(1);
    }

    @Test
    void aRunningJobShowsItsProgressAndWhatItWaitsFor() {
        cluster.load(1000, 200);
        cluster.splitEvery(1000, 50);
        cluster.set("export.rate", "2KiB");
        JobInfo job = cluster.startFull();
        pass(15);

        JobInfo shown = cluster.untilWaitingFor(job, "export.rate");

        assertThat(shown.progress()).isBetween(0.1, 0.7);
        assertThat(shown.bytesPerSecond()).isBetween(2_000L, 7_000L);
        assertThat(shown.secondsLeft()).isBetween(5L, 120L);
        assertThat(shown.historyHeldSeconds()).isBetween(14L, 20L);
        assertThat(cluster.call(new JobCalls.ShowCoverage(job.job())).done())
                .isNotEmpty()
                .doesNotContain(Span.ALL);
    }

    @Test
    void aPausedJobReadsNothingAndACancelledOneLeavesNothing() {
        cluster.load(200, 500);
        cluster.set("export.rate", "1KiB");
        JobInfo job = cluster.until(cluster.startFull(), shown -> shown.doneBytes() > 0);

        long saved = cluster.call(new JobCalls.PauseJob(job.job())).doneBytes();
        pass(20);
        assertThat(cluster.show(job).doneBytes()).isEqualTo(saved);
        assertThat(cluster.status().nodes()).allMatch(node -> node.exports().queued() == 0);

        assertThat(cluster.call(new JobCalls.CancelJob(job.job())).state()).isEqualTo(JobState.CANCELLED);
        pass(20);
        assertThat(destination.files().keySet()).allMatch(name -> name.matches("identity/0000000001|log/.*"));
        assertThatThrownBy(() -> cluster.call(new JobCalls.ResumeJob(job.job())))
                .hasMessageContaining("cancelled");
    }

    @Test
    void aTimestampInTheFutureIsRefused() {
        long tomorrow = cluster.await(cluster.client::now) + Duration.ofDays(1).toNanos();

        assertThatThrownBy(() -> cluster.call(new CreateBackup(1001, URI, null, false, tomorrow, false)))
                .hasMessageContaining("is in the future");
    }

    @Test
    void anIncrementalWithNothingToFollowIsRefused() {
        assertThatThrownBy(cluster::startIncremental).hasMessageContaining("take a full backup first");
    }

    @Test
    void aDestinationThatOneNodeDoesNotShareIsRefused() {
        MemoryDestination itsOwn = new MemoryDestination();
        cluster.nodes.getLast().destinations = _ -> itsOwn;

        assertThatThrownBy(cluster::startFull).hasMessageContaining("a directory that all nodes share");
    }

    @Test
    void anEncryptedBackupRestoresOnlyWithItsKeyAndNoJobShowsTheKey(@TempDir Path folder) throws IOException {
        String secret = "5a".repeat(32);
        String right = Files.writeString(folder.resolve("right"), secret).toString();
        String wrong =
                Files.writeString(folder.resolve("wrong"), "6b".repeat(32)).toString();
        cluster.load(50, 50);
        JobInfo full =
                cluster.completed(cluster.call(new CreateBackup(1001, URI, right, false, JobCalls.NEWEST, false)));
        TestCluster target = anotherCluster("b", 3);

        assertThatThrownBy(() -> target.call(new JobCalls.StartRestore(1, URI, wrong, JobCalls.NEWEST, Key.EMPTY)))
                .hasMessageContainingAll("key", full.id());
        target.completed(target.call(new JobCalls.StartRestore(2, URI, right, JobCalls.NEWEST, Key.EMPTY)));

        assertThat(target.contents()).isEqualTo(cluster.acknowledged.contentsAt(full.asOf()));
        assertThat(target.call(new JobCalls.ListJobs()).toString()).doesNotContain(secret, "6b6b6b6b");
    }

    @Test
    void theClustersFingerprintIsThatOfItsKeysAtTheTimestamp() {
        cluster.load(300, 50);
        cluster.splitEvery(300, 40);
        long asOf = cluster.await(cluster.client::now);
        cluster.load(300, 50);
        Fingerprint.Builder expected = new Fingerprint.Builder();
        cluster.acknowledged.stateAt(asOf).forEach(expected::add);

        JobInfo job = cluster.completed(cluster.call(new JobCalls.StartFingerprint(1001, asOf)));

        assertThat(job.fingerprint()).isEqualTo(expected.build().hex());
        assertThat(job.keys()).isEqualTo(300);
    }
}
