package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.verify.Proof;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.CreateSchedule;
import org.junit.jupiter.api.Test;

class RecordedFingerprintTest extends ClusterFixture {
    @Test
    void aBackupIsStillProvedOnceItsHistoryHasExpired() {
        cluster.set("history.retention", "2s");
        cluster.set("export.rate", "4KiB");
        cluster.load(100, 400);
        JobInfo full = cluster.completed(cluster.call(new JobCalls.CreateBackup(
                1, TestCluster.URI, null, false, JobCalls.NEWEST, false, false, Pace.USUAL, true)));
        cluster.load(100, 10);
        pass(60);
        assertThat(cluster.status().gcThreshold()).isGreaterThan(full.asOf());

        assertThat(archive.verify(null, Runnable::run).proofs())
                .extracting(Proof::backup, Proof::keys, Proof::against)
                .containsExactly(tuple(full.id(), 100L, Proof.Witness.CLUSTER));
    }

    @Test
    void aScheduleRecordsOneForEachFullAndNoneForIncrementals() {
        cluster.load(100, 400);
        cluster.call(new CreateSchedule(
                1, TestCluster.URI, null, "*/20 * * * * *", "*/5 * * * * *", 0, false, false, Pace.USUAL, true));
        pass(45);
        cluster.call(new ScheduleCalls.DropSchedule(1));
        pass(5);

        assertThat(archive.verify(null, Runnable::run).proofs())
                .filteredOn(proof -> proof.against() == Proof.Witness.CLUSTER)
                .extracting(Proof::backup)
                .hasSizeGreaterThan(1)
                .isEqualTo(archive.list().stream()
                        .filter(backup -> backup.kind() == Kind.FULL)
                        .map(BackupSummary::id)
                        .toList());
    }
}
