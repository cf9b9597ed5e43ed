package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.History;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.MemoryDestination.Operation;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.CreateSchedule;
import io.stillframe.meta.Admin;
import io.stillframe.meta.DiskUse;
import io.stillframe.protocol.Timestamps;
import io.stillframe.sim.SimDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A schedule lets go of history only once that is saved, and of old backups only as it adds new ones. */
class RestorePointsTest extends ClusterFixture {
    private static final String NEVER = "0 0 29 2 *";
    private static final String SELDOM = "0 */2 * * * *";

    @BeforeEach
    void load() {
        cluster.set("history.retention", "10s");
        cluster.load(10, 100);
    }

    @Test
    void aScheduleThatIsDroppedAndCreatedAgainLeavesNoGap() {
        holdOldHistory();

        cluster.call(new ScheduleCalls.DropSchedule(1));
        pass(5);
        createSchedule();

        assertNoGapAfterTheNextRun();
        assertThat(cluster.status().protections())
                .noneMatch(hold -> hold.owner().contains("schedule 1"));
    }

    @Test
    void aGapBetweenTwoSchedulesIsNamed() {
        holdOldHistory();

        cluster.call(new ScheduleCalls.DropSchedule(1));
        pass(15);
        assertThat(cluster.status().protections()).isEmpty();
        createSchedule();
        pass(120);

        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("has a gap"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void historyIsSavedBeforeItGoesForNearlyFullDisks(int disks) {
        holdOldHistory();
        long filledAt = cluster.await(cluster.client::now);

        cluster.nodes.subList(0, disks).forEach(node -> node.disk.use = SimDisk.NEARLY_FULL);
        pass(30);

        assertThat(cluster.status().gcThreshold()).isGreaterThan(filledAt);
        assertNoGapAfterTheNextRun();
    }

    @Test
    void historyThatCannotBeSavedStillGoesAndTheGapIsNamed() {
        holdOldHistory();
        beginOutage();

        cluster.nodes.forEach(node -> node.disk.use = SimDisk.NEARLY_FULL);
        pass(70);

        assertThat(cluster.status().protections()).isEmpty();
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("leaves a gap"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aScheduleThatCanSaveNothingHoldsOnToItsBoundAndThenNamesTheGap(boolean paused) {
        cluster.set("history.max-hold", "200s");
        holdOldHistory();
        long saved = archive.list().getFirst().asOf();
        SimDisk disk = cluster.nodes.getFirst().disk;
        DiskUse usual = disk.use;
        if (paused) {
            cluster.call(new ScheduleCalls.PauseSchedule(1));
        } else {
            beginOutage();
        }
        pass(100);
        assertThat(cluster.status().gcThreshold()).isLessThanOrEqualTo(saved);

        disk.use = paused ? SimDisk.NEARLY_FULL : usual;
        pass(paused ? 20 : 500);
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("leaves a gap"));

        disk.use = usual;
        endOutage();
        cluster.call(new ScheduleCalls.ResumeSchedule(1, false));
        pass(250);
        assertThat(archive.contents().restorable()).hasSize(2);
        assertThat(cluster.status().warnings())
                .anyMatch(warning -> warning.contains("no moment between " + Timestamps.toInstant(saved)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theTimeAfterAPromotionIsSavedIfItIsRetainedAndOtherwiseNamed(boolean late) {
        holdOldHistory();
        TestCluster standby = anotherCluster("b", 1);
        JobInfo following = standby.untilWaitingFor(standby.startStandby(), "next backup");
        cluster.nodes.forEach(TestNode::cutPower);
        standby.completed(standby.call(new JobCalls.PromoteJob(following.job(), false)));
        long written = standby.await(() -> standby.client.put(TestCluster.key(0), new byte[7]));
        standby.await(() -> standby.client.put(TestCluster.key(0), new byte[8]));
        pass(late ? 40 : 2);

        standby.call(new ScheduleCalls.ResumeSchedule(1, true));
        pass(130);

        if (late) {
            assertThat(standby.status().warnings()).anyMatch(warning -> warning.contains("has a gap"));
        } else {
            assertThat(standby.status().warnings()).noneMatch(warning -> warning.contains("gap"));
            assertThat(History.restore(archive, written)).hasSize(10).anyMatch(row -> row.value().length == 7);
            assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
        }
    }

    @Test
    void aScheduleTakesAFullWheneverItsChainIsFoundDamaged() {
        cluster.call(new CreateSchedule(1, URI, null, NEVER, "*/10 * * * * *", 0));
        pass(30);

        for (int count = 2; count <= 3; count++) {
            History.flipABitOf(destination, fulls().getLast().id());
            archive.verify(null, Runnable::run);
            pass(40);

            assertThat(fulls()).hasSize(count);
            assertThat(History.restore(archive, null)).hasSize(10);
        }
    }

    @Test
    void untilThatFullEndsTheLagIsTrueAndStatusWarns() {
        cluster.load(200, 2000);
        cluster.call(new CreateSchedule(1, URI, null, NEVER, null, 0, false, true, Pace.USUAL, false));
        pass(30);
        cluster.set("export.rate", "1KiB");
        History.flipABitOf(destination, fulls().getLast().id());
        archive.verify(null, Runnable::run);

        cluster.until(Admin.GetStatus::new, shown -> shown.warnings().toString().contains("need a new full"));

        assertThat(cluster.status().backupLagSeconds()).isGreaterThan(30);
        cluster.set("export.rate", "unlimited");
        pass(20);
        assertThat(cluster.status().backupLagSeconds()).isLessThan(10);
        assertThat(cluster.status().warnings()).isEmpty();
    }

    @Test
    void aPeriodThatPruningHasGivenUpIsNeitherExportedAgainNorNamed() {
        cluster.set("history.retention", "1h");
        destination.lock(
                Layout.manifestOf(cluster.completed(cluster.startFull()).id()));
        cluster.call(new CreateSchedule(
                1,
                URI,
                null,
                "*/20 * * * * *",
                "*/5 * * * * *",
                Duration.ofSeconds(10).toNanos()));
        pass(90);

        for (int seconds = 0; seconds < 60; seconds++) {
            pass(1);
            assertThat(archive.contents().restorable().getFirst()).matches(locked -> locked.from() == locked.to());
            assertThat(cluster.status().warnings()).noneMatch(warning -> warning.contains("gap"));
        }
    }

    @Test
    void historyIsSavedBeforeMaxHoldEnds() {
        cluster.set("history.max-hold", "50s");
        holdOldHistory();

        assertNoGapAfterTheNextRun();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewCoordinatorPrunesNothingOfAScheduleThatIsPausedOrGetsNowhere(boolean paused) {
        cluster.call(new CreateSchedule(
                1, URI, null, "*/5 * * * * *", null, Duration.ofSeconds(40).toNanos()));
        pass(30);
        if (paused) {
            cluster.call(new ScheduleCalls.PauseSchedule(1));
        } else {
            destination.beforeEachCall((operation, name) -> {
                if (operation == Operation.PUT && name.endsWith(".data")) {
                    throw MemoryDestination.outage();
                }
            });
        }
        pass(60);
        List<BackupSummary> before = archive.list();

        cluster.coordinator().cutPower();
        pass(40);

        assertThat(archive.list()).hasSizeGreaterThan(4).isEqualTo(before);
    }

    private List<BackupSummary> fulls() {
        return archive.list().stream().filter(BackupSummary::startsChain).toList();
    }

    private void holdOldHistory() {
        createSchedule();
        pass(150);
        assertThat(archive.list()).hasSize(1);
    }

    private void createSchedule() {
        cluster.call(new CreateSchedule(cluster.newRequestId(), URI, null, NEVER, SELDOM, 0));
    }

    private void assertNoGapAfterTheNextRun() {
        long now = cluster.await(cluster.client::now);
        pass(125);
        assertThat(archive.contents().restorable()).singleElement().matches(period -> period.to() > now);
    }
}
