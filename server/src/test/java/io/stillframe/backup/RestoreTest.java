package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RestoreTest extends ClusterFixture {
    private static final int KEYS = 500;

    private final TestCluster target = anotherCluster("b", 4);
    private JobInfo full;

    @BeforeEach
    void backUp() {
        cluster.load(KEYS, 400);
        full = cluster.completed(cluster.startFull());
        target.set("range.max-size", "64KiB");
    }

    @Test
    void anyMomentThatTheChainCoversCanBeRestored() {
        cluster.load(100, 10);
        cluster.write(List.of(key(1), key(200)), -1);
        cluster.completed(cluster.startIncremental());
        cluster.load(50, 10);
        long moment = cluster.await(cluster.client::now);
        cluster.load(KEYS, 10);
        cluster.completed(cluster.startIncremental());

        assertThat(target.completed(target.startRestore(moment, "")).asOf()).isEqualTo(moment);
        assertThat(target.contents()).isEqualTo(cluster.acknowledged.contentsAt(moment));
    }

    @Test
    void aChainOfTwoHundredIncrementalsRestores() {
        for (int i = 0; i < 200; i++) {
            cluster.write(List.of(key(i), key(i + 1)), i % 7 - 1);
            cluster.completed(cluster.startIncremental());
        }

        target.completed(target.startRestore(NEWEST, ""));

        assertThat(target.contents()).isEqualTo(cluster.acknowledged.contentsAt(Long.MAX_VALUE));
    }

    @Test
    void aPrefixIsInvisibleUntilItIsCompleteWhileOtherKeysAreServed() {
        target.write(List.of(key(99), key(200)), 10);
        JobInfo job = startSlowly("key/001");

        assertThatThrownBy(() -> target.await(() -> target.client.get(key(100))))
                .matches(failure -> Futures.codeOf(failure) == ErrorCode.RESTORING);
        target.write(List.of(key(99), key(200)), 10);
        target.hurry(job);

        assertThat(target.contents().subList(1, 101))
                .isEqualTo(cluster.acknowledged.contentsAt(full.asOf()).subList(100, 200));
        assertThat(target.contents()).hasSize(102);
    }

    @Test
    void aSpanWithALiveKeyIsRefusedAndLeftAlone() {
        target.write(List.of(Key.of("zebra")), 10);

        assertThatThrownBy(() -> target.startRestore(NEWEST, "")).hasMessageContaining("in use, such as 'zebra'");
        assertThat(target.contents()).isEqualTo(target.acknowledged.contentsAt(Long.MAX_VALUE));
    }

    @Test
    void aKeyWrittenJustBeforeTheFenceFailsTheRestoreAndIsNotErased() {
        // The job reads the collection once more between its first check and its fence.
        destination.beforeEachCall((_, name) -> target.nodes.forEach(node -> node.hang("backup-coordinator")));
        JobInfo job = target.startRestore(NEWEST, "");
        target.write(List.of(key(7)), 10);
        endOutage();
        target.nodes.forEach(TestNode::release);

        assertThat(target.ended(job).error()).contains("in use");
        assertThat(target.contents()).isEqualTo(target.acknowledged.contentsAt(Long.MAX_VALUE));
    }

    @Test
    void aRestoreResumesAfterEveryNodeLosesPowerAtEachCheckpoint() {
        JobInfo job = startSlowly("");
        for (int crash = 0; crash < 4; crash++) {
            target.nodes.forEach(TestNode::cutPower);
            target.nodes.forEach(TestNode::start);
            long saved = target.show(job).doneBytes();
            target.until(job, shown -> shown.doneBytes() > saved);
        }

        assertThat(target.hurry(job).versions()).isEqualTo(KEYS);
        assertThat(target.contents()).isEqualTo(cluster.acknowledged.contentsAt(full.asOf()));
    }

    @Test
    void aCancelledRestoreLeavesItsSpanEmptyAndUsableEvenIfAFrozenNodeWakesUp() {
        JobInfo job = startSlowly("");
        TestNode coordinator = target.coordinator();
        target.nodes.stream()
                .filter(node -> node != coordinator)
                .findFirst()
                .orElseThrow()
                .process()
                .pause(Duration.ofSeconds(6).toNanos());

        target.call(new JobCalls.CancelJob(job.job()));

        assertThat(target.ended(job).state()).isEqualTo(JobState.CANCELLED);
        pass(20);
        assertThat(target.contents()).isEmpty();
        target.set("restore.rate", "unlimited");
        target.completed(target.startRestore(NEWEST, ""));
        assertThat(target.contents()).isEqualTo(cluster.acknowledged.contentsAt(full.asOf()));
    }

    @Test
    void aMissingFileFailsTheRestoreByNameAndLeavesItsSpanEmpty() {
        JobInfo job = startSlowly("");
        target.call(new JobCalls.PauseJob(job.job()));
        destination.files().keySet().removeIf(name -> name.endsWith(".data"));
        target.call(new JobCalls.ResumeJob(job.job()));

        assertThat(target.ended(job).error()).contains(full.id(), "is missing");
        assertThat(target.contents()).isEmpty();
    }

    @Test
    void twoRestoresCannotShareKeys() {
        startSlowly("key/001");

        assertThatThrownBy(() -> target.startRestore(NEWEST, "key/")).hasMessageContaining("is restoring");
    }

    @Test
    void noBackupOrLaterRestoreLandsInTheMiddleOfARestoreOfAllKeys() {
        cluster.write(IntStream.range(0, KEYS).mapToObj(TestCluster::key).toList(), -1);
        cluster.set("restore.rate", "1KiB");
        JobInfo restore = cluster.until(cluster.startRestore(NEWEST, ""), shown -> shown.doneBytes() > 0);
        long midway = cluster.await(cluster.client::now);

        assertThatThrownBy(() -> cluster.call(new JobCalls.StartFingerprint(1001, midway)))
                .hasMessageContaining("in the middle of a restore");
        JobInfo incremental = cluster.untilWaitingFor(cluster.startIncremental(), "the end of job " + restore.job());
        cluster.hurry(restore);
        assertThat(cluster.completed(incremental).versions()).isGreaterThanOrEqualTo(2 * KEYS);

        assertThatThrownBy(() -> target.startRestore(midway, "")).hasMessageContaining("part of a restore");
        target.completed(target.startRestore(NEWEST, ""));
        assertThat(target.contents()).isEqualTo(cluster.acknowledged.contentsAt(full.asOf()));
    }

    @Test
    void aRestoreThatHasFencedNothingHoldsUpNoBackup() {
        cluster.write(IntStream.range(0, KEYS).mapToObj(TestCluster::key).toList(), -1);
        beginOutage();
        JobInfo restore = cluster.startRestore(full.asOf(), "");
        cluster.call(new JobCalls.PauseJob(restore.job()));
        endOutage();

        JobInfo incremental = cluster.completed(cluster.startIncremental());
        cluster.call(new JobCalls.ResumeJob(restore.job()));
        cluster.completed(restore);
        cluster.completed(cluster.startIncremental());

        assertThat(target.completed(target.startRestore(incremental.asOf(), "")).versions())
                .isZero();
    }

    @Test
    void statusNamesARestoreThatHoldsUpBackups() {
        JobInfo restore = startSlowly("");
        assertThat(target.status().warnings()).isEmpty();

        target.call(new JobCalls.PauseJob(restore.job()));

        assertThat(target.status().warnings()).singleElement().asString().contains("no backup can start");
    }

    @Test
    void jobsCancelledAtAnyMomentLeaveNoFenceAndNoProtection() {
        target.set("restore.rate", "16KiB");
        for (int round = 0; round < 12; round++) {
            JobInfo restore = target.startRestore(full.asOf(), "");
            JobInfo fingerprint = target.call(new JobCalls.StartFingerprint(2000 + round, NEWEST));
            simulator.runFor(Duration.ofMillis(1L << round));
            target.call(new JobCalls.CancelJob(fingerprint.job()));
            target.call(new JobCalls.CancelJob(restore.job()));
            TestNode coordinator = target.coordinator();
            coordinator.cutPower();
            coordinator.start();

            assertThat(target.ended(restore).state()).isEqualTo(JobState.CANCELLED);
            assertThat(target.contents()).isEmpty();
            assertThat(target.status().protections()).isEmpty();
        }
    }

    private JobInfo startSlowly(String prefix) {
        target.set("restore.rate", "1KiB");
        return target.until(target.startRestore(NEWEST, prefix), shown -> shown.doneBytes() > 0);
    }
}
