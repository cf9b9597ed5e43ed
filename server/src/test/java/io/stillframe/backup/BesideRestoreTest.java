package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Backups taken while keys 100 to 199, which were deleted by mistake, are slowly being restored. */
class BesideRestoreTest extends ClusterFixture {
    private static final int KEYS = 300;

    private JobInfo before;
    private JobInfo restore;

    @BeforeEach
    void loadPartOfAPrefix() {
        cluster.load(KEYS, 400);
        before = cluster.completed(cluster.startFull());
        cluster.write(IntStream.range(100, 200).mapToObj(TestCluster::key).toList(), -1);
        cluster.set("restore.rate", "1KiB");
        restore = cluster.until(cluster.startRestore(NEWEST, "key/001"), shown -> shown.doneBytes() > 0);
    }

    @Test
    void backupsHoldNoneOfARestoreEvenIfItIsPaused() {
        cluster.call(new JobCalls.PauseJob(restore.job()));
        cluster.write(List.of(key(99), key(200)), 10);
        JobInfo incremental = cluster.completed(cluster.startIncremental());
        JobInfo full = cluster.completed(cluster.startFull());

        assertThat(cluster.status().warnings()).isEmpty();
        assertThat(incremental.versions()).as("the deletes and the writes").isEqualTo(102);
        assertThat(full.versions()).isEqualTo(200);
        assertThat(archive.manifest(full.id()).leavesOutRestore()).isTrue();
        assertStateIsOfClientsAlone(incremental.asOf());
        assertStateIsOfClientsAlone(full.asOf());
    }

    @Test
    void theIncrementalAfterARestoreHoldsAllOfIt() {
        cluster.completed(cluster.startFull());
        assertThat(cluster.completed(cluster.startIncremental()).versions()).isZero();
        long midway = cluster.await(cluster.client::now);
        cluster.hurry(restore);
        JobInfo after = cluster.completed(cluster.startIncremental());

        assertThat(after.versions()).isEqualTo(100);
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
        assertStateIsOfClientsAlone(midway);
        TestCluster target = anotherCluster("b", 3);
        target.completed(target.startRestore(NEWEST, ""));
        assertThat(target.contents()).isEqualTo(cluster.acknowledged.contentsAt(before.asOf()));
    }

    @Test
    void aRestoreThatEndsDuringABackupIsStillLeftOutOfIt() {
        cluster.set("export.rate", "4KiB");
        JobInfo full = cluster.until(cluster.startFull(), shown -> shown.doneBytes() > 0);
        cluster.set("restore.rate", "unlimited");
        cluster.completed(restore);
        cluster.nodes.forEach(TestNode::cutPower);
        cluster.nodes.forEach(TestNode::start);

        assertThat(cluster.hurry(full).versions()).isEqualTo(200);
        assertThat(cluster.completed(cluster.startIncremental()).versions()).isEqualTo(100);
    }

    @Test
    void aCancelledRestoreLeavesNothingInTheChain() {
        cluster.completed(cluster.startIncremental());
        cluster.call(new JobCalls.CancelJob(restore.job()));
        assertThat(cluster.ended(restore).state()).isEqualTo(JobState.CANCELLED);

        assertStateIsOfClientsAlone(
                cluster.completed(cluster.startIncremental()).asOf());
    }

    @Test
    void theClustersFingerprintAgreesWithTheCollections() {
        JobInfo incremental = cluster.completed(cluster.startIncremental());
        JobInfo hashed = cluster.completed(cluster.call(new JobCalls.StartFingerprint(1001, incremental.asOf())));

        assertThat(hashed.keys()).isEqualTo(200);
        assertThat(hashed.fingerprint())
                .isEqualTo(archive.fingerprint(archive.chain(null), Span.ALL, Runnable::run)
                        .hex());
    }

    private void assertStateIsOfClientsAlone(long asOf) {
        List<Version> state = new ArrayList<>();
        archive.liveKeys(archive.chain(asOf), Span.ALL).forEachRemaining(state::add);
        assertThat(Acknowledged.withoutTimestamps(state)).isEqualTo(cluster.acknowledged.contentsAt(asOf));
    }
}
