package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.archive.History;
import io.stillframe.archive.MixedCollections;
import io.stillframe.archive.chain.Period;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Kind;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.CreateSchedule;
import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import io.stillframe.meta.Admin;
import io.stillframe.meta.MetaTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Here a day lasts a minute and an hour five seconds, which is longer than the retention. */
class ScheduleTest extends ClusterFixture {
    private static final String NIGHTLY = "0 * * * * *";
    private static final String HOURLY = "*/5 * * * * *";

    @BeforeEach
    void load() {
        cluster.set("history.retention", "2s");
        cluster.load(400, 400);
        cluster.splitEvery(400, 20);
    }

    /** At 20 ms a call, 500 in turn would use up the command's ten seconds. */
    @Test
    void creatingOneOnAMonthOfBackupsDoesNotReadEveryManifest() {
        cluster.completed(cluster.startFull());
        BackupSummary newest = archive.list().getLast();
        for (int hours = 1; hours < 750; hours++) {
            long asOf = newest.asOf() - Duration.ofHours(hours).toNanos();
            BackupSpec old = new BackupSpec("old-" + hours, newest.clusterId(), Kind.FULL, 0, asOf, List.of());
            archive.marks().mark(old.id());
            History.backUpExactly(archive, old, List.of());
        }
        assertThat(archive.list()).hasSize(750);
        AtomicInteger calls = new AtomicInteger();
        destination.beforeEachCall((_, _) -> calls.incrementAndGet());

        cluster.call(new CreateSchedule(
                1, URI, null, "@daily", "@hourly", Duration.ofDays(30).toNanos()));

        assertThat(calls).hasValueBetween(1, 499);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startingToEncryptLeavesNoGapAfterAFullOrBeyondTheRetention(boolean afterFull, @TempDir Path folder)
            throws IOException {
        cluster.set("history.retention", "2s");
        cluster.call(new ScheduleCalls.CreateSchedule(1, TestCluster.URI, null, "0 0 29 2 *", "0 * * * * *", 0));
        pass(140);
        if (afterFull) {
            cluster.completed(cluster.startFull());
        }
        Path key = Files.writeString(folder.resolve("key"), "a".repeat(64));

        MixedCollections.giveFirstKey(destination.withoutFaults(), key.toString());
        pass(110);

        assertThat(archive.list().getLast().keyId()).isNotNull();
        assertThat(archive.contents().restorable()).hasSize(1);
    }

    @Test
    void everyMomentWithinTheTimeKeptCanBeRestoredAndOlderBackupsGo() {
        cluster.set("export.rate", "4KiB");
        create(Duration.ofSeconds(70));
        for (int second = 0; second < 240; second += 2) {
            cluster.write(List.of(TestCluster.key(second)), 30);
            pass(2);
        }

        List<JobInfo> jobs = jobs();
        assertThat(jobs).noneMatch(job -> job.state() == JobState.FAILED);
        JobInfo full = jobs.stream()
                .filter(job -> job.kind() == JobKind.FULL && job.state() == JobState.COMPLETE)
                .toList()
                .getLast();
        long fullEndedAt = full.startedAt() + (long) (full.elapsedSeconds() * 1e9);
        assertThat(jobs)
                .as("incrementals that completed during the full")
                .anyMatch(job -> job.job() > full.job() && job.id() != null && job.asOf() < fullEndedAt - 5e9);
        List<BackupSummary> kept = archive.list();
        assertThat(kept).noneMatch(backup -> backup.id().equals(jobs.getFirst().id()));
        long moment =
                cluster.await(cluster.client::now) - Duration.ofSeconds(69).toNanos();
        cluster.call(new ScheduleCalls.DropSchedule(1));
        TestCluster target = anotherCluster("b", 3);
        target.completed(target.startRestore(moment, ""));
        assertThat(target.contents()).isEqualTo(cluster.acknowledged.contentsAt(moment));
    }

    @Test
    void pruningSparesTheBackupThatASlowIncrementalFollows() {
        JobInfo parent = cluster.completed(cluster.startFull());
        cluster.load(400, 400);
        cluster.set("export.rate", "1KiB");
        JobInfo slow = cluster.startIncremental();
        cluster.untilWaitingFor(slow, "export.rate");
        cluster.call(new JobCalls.PauseJob(slow.job()));
        cluster.set("export.rate", "unlimited");
        cluster.call(new CreateSchedule(
                1, URI, null, HOURLY, null, Duration.ofSeconds(5).toNanos()));
        pass(20);
        cluster.call(new JobCalls.ResumeJob(slow.job()));
        cluster.completed(slow);

        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
        pass(20);
        assertThat(archive.list()).noneMatch(backup -> backup.id().equals(parent.id()));
    }

    @Test
    void inAnOutageRunsDoNotPileUpStatusSaysSoAndTheChainSurvives() {
        create(Duration.ZERO);
        JobInfo first = cluster.completed(
                cluster.until(JobCalls.ListJobs::new, list -> !list.jobs().isEmpty())
                        .jobs()
                        .getFirst());
        beginOutage();
        for (int second = 0; second < 150; second += 10) {
            cluster.load(10, 30);
            pass(10);
        }

        assertThat(jobs().stream().filter(job -> !job.state().isFinal())).hasSize(2);
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("missed a backup"));
        endOutage();
        cluster.until(Admin.GetStatus::new, status -> status.warnings().isEmpty());
        JobInfo incremental = jobs().stream()
                .filter(job -> job.kind() == JobKind.INCREMENTAL)
                .findFirst()
                .orElseThrow();
        assertThat(incremental.from()).isGreaterThanOrEqualTo(first.asOf());
        assertExact(cluster.completed(incremental));
    }

    @Test
    void aScheduleWhoseFirstBackupIsStuckShowsInStatus() {
        cluster.call(new CreateSchedule(1, URI, null, "0 0 29 2 *", HOURLY, 0));
        beginOutage();
        pass(20);

        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("missed a backup"));
        endOutage();
        cluster.until(Admin.GetStatus::new, status -> status.warnings().isEmpty());
        assertThat(archive.list()).isNotEmpty();
    }

    @Test
    void aBrokenChainIsRestartedWithAFullBackup() {
        cluster.call(new CreateSchedule(1, URI, null, "0 0 29 2 *", HOURLY, 0));
        pass(20);

        destination.files().keySet().removeIf(name -> !name.startsWith("identity/"));
        pass(20);

        assertThat(jobs()).filteredOn(job -> job.kind() == JobKind.FULL).hasSize(2);
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
        assertThat(cluster.status().warnings()).isEmpty();
    }

    @Test
    void droppingAScheduleStopsItAndLetsGoOfItsHistory() {
        ScheduleInfo schedule = create(Duration.ZERO);
        pass(20);

        cluster.call(new ScheduleCalls.DropSchedule(schedule.schedule()));
        int started = jobs().size();
        pass(20);

        assertThat(jobs()).hasSize(started);
        assertThat(cluster.status().protections()).isEmpty();
    }

    @Test
    void aNextRunThatAnEarlierReleasePutTooLateIsBroughtForward() {
        cluster.call(new CreateSchedule(1, URI, null, "0 0 1 11 *", null, 0));
        cluster.nodes.forEach(node -> node.whenLeading(leader -> {
            // Version 0.5.0 read these months as November alone.
            MetaTable<ObjectNode> schedules = leader.table("schedules.1", ObjectNode.class);
            Map.Entry<String, ObjectNode> row = schedules.rows().firstEntry();
            row.getValue().withObject("/full").put("cron", "0 * * * 11-2 *");
            leader.changes().put(schedules, row.getKey(), row.getValue()).commit();
        }));
        // One term rewrites the row, and the next reads it.
        for (int term = 0; term < 2; term++) {
            TestNode coordinator = cluster.coordinator();
            coordinator.cutPower();
            pass(10);
            coordinator.start();
            pass(20);
        }
        pass(120);

        assertThat(archive.list()).isNotEmpty();
    }

    @Test
    void aBadTimetableOrASecondScheduleForOneCollectionIsRefused() {
        assertThatThrownBy(() -> cluster.call(new CreateSchedule(1, URI, null, "nightly", null, 0)))
                .hasMessageContaining("'0 2 * * *'");
        assertThatThrownBy(() -> cluster.call(new CreateSchedule(2, URI, null, "0 0 31 2 *", null, 0)))
                .hasMessageContaining("not a usable cron expression");

        CreateSchedule request = new CreateSchedule(3, URI, null, "@daily", "0 * * * *", 0);
        assertThat(cluster.call(request)).isEqualTo(cluster.call(request));
        assertThatThrownBy(() -> create(Duration.ZERO)).hasMessageContaining("already backs up to");
    }

    @Test
    void fullsLeaveNoGapBetweenTheIncrementals() {
        cluster.call(new CreateSchedule(1, URI, null, "3,23,43 * * * * *", "*/10 * * * * *", 0));
        for (int i = 0; i < 6; i++) {
            cluster.load(10, 30);
            pass(13);
            cluster.completed(cluster.startFull());
        }
        pass(11);

        Period period = archive.contents().restorable().getFirst();
        assertThat(period.from()).isEqualTo(archive.list().getFirst().asOf());
        assertThat(period.to())
                .isGreaterThan(cluster.await(cluster.client::now)
                        - Duration.ofSeconds(11).toNanos());
    }

    @Test
    void aScheduleWaitsForAVanishedCollectionAndKeepsItsChain() {
        cluster.call(new CreateSchedule(1, URI, null, "0 0 29 2 *", "*/20 * * * * *", 0));
        cluster.until(
                ScheduleCalls.ListSchedules::new,
                list -> list.schedules().getFirst().lastSuccess() > 0);
        pass(1);
        Map<String, byte[]> share = Map.copyOf(destination.files());

        destination.files().clear();
        pass(60);
        assertThat(destination.files()).isEmpty();
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("missed a backup"));
        destination.files().putAll(share);
        cluster.until(Admin.GetStatus::new, status -> status.warnings().isEmpty());

        assertThat(archive.list())
                .hasSizeGreaterThan(1)
                .filteredOn(backup -> backup.kind() == Kind.FULL)
                .hasSize(1);
    }

    @Test
    void aPausedScheduleStartsNothingSaysSoAndGoesOnWithoutAGap() {
        create(Duration.ZERO);
        pass(20);

        cluster.call(new ScheduleCalls.PauseSchedule(1));
        int started = jobs().size();
        pass(30);
        assertThat(jobs()).hasSize(started);
        assertThat(cluster.status().warnings()).singleElement().asString().contains("not being backed up", "paused");
        cluster.call(new ScheduleCalls.ResumeSchedule(1, false));
        pass(20);

        assertThat(cluster.status().warnings()).isEmpty();
        assertThat(jobs()).hasSizeGreaterThan(started);
        assertThat(archive.contents().restorable()).hasSize(1);
    }

    @Test
    void statusSaysWhenBackupsHaveStoppedAfterADropOrARestore() {
        assertThat(cluster.status().warnings()).isEmpty();
        create(Duration.ZERO);
        pass(20);
        cluster.call(new ScheduleCalls.DropSchedule(1));
        TestCluster target = anotherCluster("b", 1);
        target.completed(target.startRestore(JobCalls.NEWEST, ""));

        assertThat(cluster.status().warnings()).singleElement().asString().contains("was dropped");
        assertThat(target.status().warnings()).singleElement().asString().contains("was restored");
        cluster.completed(cluster.startFull());
        assertThat(cluster.status().warnings()).isEmpty();
    }

    @Test
    void aTimeToKeepThatIsShorterThanTheGapBetweenBackupsIsRefused() {
        assertThatThrownBy(() -> cluster.call(new CreateSchedule(
                        1, URI, null, "@daily", "@hourly", Duration.ofMinutes(6).toNanos())))
                .hasMessageContainingAll("3600 s between", "minutes");
    }

    @Test
    void aDamagedManifestThatNothingNeedsIsReportedAndStopsNothing() {
        JobInfo old = cluster.completed(cluster.startFull());
        pass(2);
        cluster.call(new CreateSchedule(
                1, URI, null, "0 0 29 2 *", HOURLY, Duration.ofHours(1).toNanos()));
        pass(12);

        destination.files().put("manifests/" + old.id() + ".manifest", new byte[0]);
        pass(20);

        assertThat(jobs()).noneMatch(job -> job.state() == JobState.FAILED);
        assertThat(cluster.status().warnings()).singleElement().asString().contains(old.id(), "damaged");
        assertThat(archive.chain(null).ids()).hasSizeGreaterThan(4);
    }

    @Test
    void aLostManifestEarlyInALongChainBringsAFullAndStaysReported() {
        cluster.call(new CreateSchedule(1, URI, null, "0 0 29 2 *", "* * * * * *", 0));
        while (archive.list().size() < 270) {
            pass(30);
        }
        String lost = archive.list().get(1).id();

        destination.files().remove("manifests/" + lost + ".manifest");
        pass(20);

        assertThat(archive.chain(null).ids()).hasSizeBetween(2, 20);
        assertThat(archive.contents().damaged()).containsOnlyKeys(lost);
        assertThat(cluster.status().warnings())
                .filteredOn(warning -> warning.contains(lost))
                .hasSize(1);
    }

    private ScheduleInfo create(Duration keep) {
        return cluster.call(new CreateSchedule(1001, URI, null, NIGHTLY, HOURLY, keep.toNanos()));
    }

    private List<JobInfo> jobs() {
        return cluster.call(new JobCalls.ListJobs()).jobs();
    }
}
