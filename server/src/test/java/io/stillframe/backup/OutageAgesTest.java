package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.ReaderHolds;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.CreateSchedule;
import io.stillframe.meta.Admin;
import io.stillframe.meta.Protection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three days in which the cluster is off, or which only its wall clocks saw, make nothing older. */
class OutageAgesTest extends ClusterFixture {
    private static final String NEVER = "0 0 29 2 *";
    private static final String OFTEN = "*/10 * * * * *";

    @BeforeEach
    void load() {
        cluster.load(20, 40);
    }

    @Test
    void historyLastsForItsRetentionInRunningTime() {
        cluster.set("history.retention", "3m");
        long old = put();
        put();

        switchOffForThreeDays();
        TestNode first = cluster.coordinator();
        first.cutPower();
        first.start();
        pass(10);
        assertThat(cluster.await(() -> cluster.client.getAsOf(key(0), old)).timestamp())
                .isEqualTo(old);

        pass(190);
        assertThat(cluster.status().gcThreshold()).isGreaterThan(old);
    }

    @Test
    void aScheduleLeavesNoGap() {
        cluster.set("history.retention", "2s");
        cluster.call(new CreateSchedule(1, URI, null, NEVER, OFTEN, 0));
        pass(25);
        cluster.call(new ScheduleCalls.PauseSchedule(1));
        pass(10);

        long end = switchOffForThreeDays();
        cluster.call(new ScheduleCalls.ResumeSchedule(1, false));
        pass(30);

        assertThat(archive.contents().restorable()).singleElement().matches(period -> period.to() > end);
    }

    @Test
    void keepPrunesNothingUntilTheClusterHasRunForThatLong() {
        cluster.call(new CreateSchedule(
                1, URI, null, OFTEN, null, Duration.ofMinutes(3).toNanos()));
        pass(35);
        List<String> before = backups();

        switchOffForThreeDays();
        pass(30);
        assertThat(backups()).hasSizeGreaterThan(before.size()).containsAll(before);

        pass(210);
        assertThat(backups()).doesNotContainAnyElementsOf(before);
    }

    @Test
    void aReadersHoldOutlastsTheOutage() {
        cluster.call(new CreateSchedule(
                1, URI, null, OFTEN, null, Duration.ofSeconds(20).toNanos()));
        pass(15);
        BackupSummary held = archive.list().getFirst();
        archive.hold(
                "reader",
                held.clusterId(),
                held.asOf(),
                put() + Duration.ofDays(1).toNanos());

        switchOffForThreeDays();
        pass(90);

        assertThat(backups()).contains(held.id());
    }

    @Test
    void aJobIsNotFailedForHoldingHistoryThatLong() {
        // So small a backup could otherwise end before the pause arrives.
        destination.beforeEachCall((_, name) -> {
            if (name.endsWith(".data")) {
                throw MemoryDestination.outage();
            }
        });
        JobInfo job = cluster.startFull();
        // A full holds no history until it has chosen its time.
        cluster.until(Admin.GetStatus::new, status -> !status.protections().isEmpty());
        cluster.call(new JobCalls.PauseJob(job.job()));
        endOutage();

        switchOffForThreeDays();
        pass(10);
        assertThat(cluster.show(job).state()).isEqualTo(JobState.PAUSED);
        cluster.call(new JobCalls.ResumeJob(job.job()));

        assertExact(cluster.completed(job));
    }

    @Test
    void aDroppedSchedulesHistoryWaitsForItsSuccessor() {
        cluster.set("history.retention", "3m");
        cluster.call(new CreateSchedule(1, URI, null, NEVER, OFTEN, 0));
        pass(25);
        cluster.call(new ScheduleCalls.DropSchedule(1));

        switchOffForThreeDays();
        assertThat(cluster.status().protections()).extracting(Protection::owner).contains("dropped schedule 1");

        pass(190);
        assertThat(cluster.status().protections()).isEmpty();
    }

    @Test
    void aSlowStandbysHoldIsNotTakenForExpired() {
        JobInfo full = cluster.completed(cluster.startFull());
        TestCluster standby = anotherCluster("b", 3);
        standby.nodes.forEach(node -> node.setWallError(Duration.ofDays(-3)));
        standby = standby.replace(new Admin.Init());
        standby.untilWaitingFor(standby.startStandby(), "next backup");
        pass(65);

        assertThat(new ReaderHolds(destination).live(put()))
                .singleElement()
                .matches(hold -> hold.from() == full.asOf());
    }

    @Test
    void norIsThatOfASlowClusterWhichRestoresAnOldBackup() {
        JobInfo old = cluster.completed(cluster.startFull());
        switchOffForThreeDays();
        cluster.completed(cluster.startFull());
        TestCluster target = anotherCluster("b", 3);
        JobInfo restore = target.startRestore(old.asOf(), "");
        target.until(restore, _ -> !new ReaderHolds(destination).live(0).isEmpty());

        assertThat(new ReaderHolds(destination).live(put())).singleElement().matches(hold -> hold.from() == old.asOf());
    }

    @Test
    void aContinuousScheduleSavesEveryMomentOfAProbationAndOfItsEnd() {
        cluster.set("history.retention", "2s");
        cluster.call(new CreateSchedule(
                1, URI, null, NEVER, null, Duration.ofHours(1).toNanos(), false, true, Pace.USUAL, false));
        pass(45);
        long before = put();

        rebootThreeDaysAhead();
        long lagging = put();
        pass(75);
        assertThat(archive.contents().restorable()).singleElement().matches(period -> period.to() >= lagging);

        pass(540);
        long after = put();
        pass(75);
        assertThat(Duration.ofNanos(after - before)).isGreaterThan(Duration.ofDays(3));
        assertThat(archive.contents().restorable())
                .singleElement()
                .matches(period -> period.from() <= before && period.to() >= after);
    }

    private void rebootThreeDaysAhead() {
        for (TestNode node : cluster.nodes) {
            node.cutPower();
            node.setWallError(Duration.ofDays(3));
        }
        cluster.nodes.forEach(TestNode::start);
        pass(15);
    }

    /** Returns a time after it. */
    private long switchOffForThreeDays() {
        long before = put();
        rebootThreeDaysAhead();
        cluster.call(new Admin.AcceptClocks());
        long after = put();
        assertThat(Duration.ofNanos(after - before)).isGreaterThan(Duration.ofDays(3));
        return after;
    }

    private long put() {
        return cluster.await(() -> cluster.client.put(key(0), new byte[1]));
    }

    private List<String> backups() {
        return archive.list().stream().map(BackupSummary::id).toList();
    }
}
