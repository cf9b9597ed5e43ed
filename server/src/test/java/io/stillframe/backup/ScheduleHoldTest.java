package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.stillframe.KnownIssue;
import io.stillframe.archive.Archive;
import io.stillframe.archive.History;
import io.stillframe.archive.MixedCollections;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.MemoryDestination.Operation;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Kind;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.CreateSchedule;
import io.stillframe.meta.DiskUse;
import io.stillframe.protocol.Version;
import io.stillframe.sim.SimDisk;
import io.stillframe.sim.cluster.KeyFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A schedule holds history until it is saved, goes by what its collection says, and reports what it could not do. */
class ScheduleHoldTest extends ClusterFixture {
    private static final String NEVER = "0 0 29 2 *";
    private static final String OFTEN = "*/10 * * * * *";

    @BeforeEach
    void load() {
        cluster.set("history.retention", "2s");
        cluster.load(100, 400);
        cluster.splitEvery(100, 10);
    }

    @Test
    void anIncrementalThatLostAFileCostsNeitherHistoryNorAFull() {
        begin(false);
        cluster.load(100, 400);
        destination.afterEachCall((_, name) -> {
            if (name.endsWith(".data")) {
                destination.files().remove(name);
            }
        });
        awaitJob(job -> job.state() == JobState.FAILED);
        destination.afterEachCall((_, _) -> {});
        pass(30);

        assertUnbroken();
    }

    @Test
    void raisingMaxHoldExtendsTheHoldOfAPausedSchedule() {
        cluster.set("history.max-hold", "30s");
        begin(false);
        cluster.call(new ScheduleCalls.PauseSchedule(1));

        cluster.set("history.max-hold", "1h");
        pass(60);
        cluster.call(new ScheduleCalls.ResumeSchedule(1, false));
        pass(30);

        assertUnbroken();
    }

    @Test
    void aGapThatMaxHoldOpensIsNamedBeforeAndAfterTheNextFull() {
        begin(false);
        cluster.call(new ScheduleCalls.PauseSchedule(1));

        cluster.set("history.max-hold", "20s");
        pass(40);
        assertThat(cluster.status().protections()).isEmpty();
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("leaves a gap after"));
        cluster.call(new ScheduleCalls.ResumeSchedule(1, false));
        pass(30);

        assertThat(archive.contents().restorable()).hasSize(2);
        assertThat(cluster.status().warnings()).singleElement().asString().contains("has a gap");
    }

    @Test
    void aNearlyFullDiskCostsNothingWhileTheUnsavedHistoryIsWithinTheRetention() {
        cluster.set("history.retention", "200s");
        pass(210);
        begin(false);
        DiskUse usual = cluster.nodes.getFirst().disk.use;
        beginOutage();
        cluster.nodes.getFirst().disk.use = SimDisk.FULL;
        cluster.nodes.getLast().disk.use = SimDisk.NEARLY_FULL;

        awaitJob(job -> job.state() == JobState.FAILED);
        endOutage();
        cluster.nodes.forEach(node -> node.disk.use = usual);
        pass(30);

        assertUnbroken();
    }

    @Test
    void aCollectionUnderTheBareMountPointIsNotTakenForItsOwn() {
        begin(false);
        Map<String, byte[]> share = unmount();
        archive.ownership().claim(cluster.status().clusterId(), false, new Random(1));
        Map<String, byte[]> stray = Map.copyOf(destination.files());

        pass(40);
        assertThat(destination.files().keySet()).isEqualTo(stray.keySet());
        destination.files().putAll(share);
        pass(30);

        assertUnbroken();
    }

    @Test
    void aBackupByHandWaitsForItsShareThoughAnotherStartsUnderTheMountPoint() {
        cluster.set("export.rate", "1KiB");
        JobInfo job = cluster.until(cluster.startFull(), shown -> shown.doneBytes() > 0);
        Map<String, byte[]> share =
                unmountBeside(archive.deletions().unfinished().getFirst());

        pass(40);
        mount(share);

        assertExact(cluster.hurry(job));
    }

    @Test
    void soDoesARestore() {
        cluster.load(400, 20_000);
        JobInfo full = cluster.completed(cluster.startFull());
        TestCluster target = anotherCluster("b", 3);
        target.set("restore.rate", "100KiB");
        JobInfo job = target.until(target.startRestore(JobCalls.NEWEST, ""), shown -> shown.doneBytes() > 0);
        Map<String, byte[]> share = unmountBeside(full.id());

        target.set("restore.rate", "unlimited");
        pass(10);
        target.call(new JobCalls.PauseJob(job.job()));
        target.call(new JobCalls.ResumeJob(job.job()));
        pass(30);
        assertThat(target.show(job).waitingFor()).contains("another collection");
        mount(share);

        target.completed(job);
        assertThat(target.contents())
                .extracting(Version::key, row -> Arrays.hashCode(row.value()))
                .isEqualTo(cluster.contents().stream()
                        .map(row -> tuple(row.key(), Arrays.hashCode(row.value())))
                        .toList());
    }

    @Test
    void theFilesOfABackupThatWasCancelledDuringAnUnmountGoOnceItsShareIsBack() {
        cluster.set("export.rate", "1KiB");
        JobInfo job = cluster.until(cluster.startFull(), shown -> shown.doneBytes() > 0);
        Map<String, byte[]> share =
                unmountBeside(archive.deletions().unfinished().getFirst());

        cluster.call(new JobCalls.CancelJob(job.job()));
        pass(40);
        mount(share);
        pass(70);

        assertThat(archive.deletions().unfinished()).isEmpty();
    }

    @Test
    void aFullThatGetsPastAnUnreadableManifestSavesTheHistoryThatWasHeld() {
        cluster.set("history.retention", "5s");
        cluster.call(new CreateSchedule(1, URI, null, "0 */2 * * * *", OFTEN, 0));
        String lost = awaitJob(job -> job.kind() == JobKind.INCREMENTAL && job.state() == JobState.COMPLETE)
                        .id()
                + ".manifest";
        destination.beforeEachCall((operation, name) -> {
            if (operation == Operation.READ && name.endsWith(lost)) {
                throw MemoryDestination.outage();
            }
        });
        pass(200);
        assertThat(jobs())
                .filteredOn(job -> job.kind() == JobKind.FULL && job.state() == JobState.COMPLETE)
                .hasSizeGreaterThan(1);
        endOutage();
        pass(30);

        long recent = secondsAgo(12);
        assertThat(archive.contents().restorable()).first().matches(period -> period.to() > recent);
    }

    @Test
    void soDoesOneByHand() {
        loseTheFirstIncrementalsManifest();
        pass(30);
        cluster.completed(cluster.startFull());
        pass(30);
        endOutage();
        pass(30);

        assertThat(archive.contents().restorable()).hasSize(1);
    }

    @Test
    void alsoIfItIsTheFirstEncryptedOne() {
        String key = KeyFiles.path(0);
        loseTheFirstIncrementalsManifest();
        cluster.call(new ScheduleCalls.PauseSchedule(1));
        MixedCollections.giveFirstKey(destination.withoutFaults(), key);
        cluster.load(100, 300);
        long between = secondsAgo(0);
        cluster.load(100, 200);
        pass(30);
        cluster.completed(cluster.call(
                new JobCalls.CreateBackup(cluster.newRequestId(), URI, key, false, JobCalls.NEWEST, false)));
        cluster.call(new ScheduleCalls.ResumeSchedule(1, false));
        pass(90);
        assertThat(archive.list().getLast().from()).isGreaterThan(secondsAgo(25));
        endOutage();
        pass(30);

        assertThat(archive.contents().restorable()).hasSize(1);
        assertThat(jobs()).noneMatch(job -> job.state() == JobState.FAILED);
        assertThat(jobs()).filteredOn(job -> job.kind() == JobKind.FULL).hasSize(3);
        assertThat(History.restore(new Archive(destination, EncryptionKey.read(Path.of(key))), between))
                .isEqualTo(cluster.acknowledged.stateAt(between));
    }

    @Test
    void aPausedScheduleKeepsItsHoldBesideSuchAFull() {
        loseTheFirstIncrementalsManifest();
        cluster.call(new ScheduleCalls.PauseSchedule(1));
        cluster.load(100, 300);
        long between = secondsAgo(0);
        cluster.load(100, 200);
        pass(30);
        cluster.completed(cluster.startFull());
        TestNode coordinator = cluster.coordinator();
        coordinator.cutPower();
        coordinator.start();
        pass(60);
        cluster.call(new ScheduleCalls.ResumeSchedule(1, false));
        pass(30);
        endOutage();

        assertThat(History.restore(archive, between)).isEqualTo(cluster.acknowledged.stateAt(between));
    }

    @Test
    void aManifestThatStaysUnreadableStopsNeitherIncrementalsNorTheHold() {
        loseTheFirstIncrementalsManifest();
        pass(30);
        cluster.completed(cluster.startFull());
        pass(90);

        long recent = secondsAgo(25);
        assertThat(archive.list().getLast().from()).isGreaterThan(recent);
        assertThat(archive.chain(null).asOf()).isGreaterThan(secondsAgo(12));
        assertThat(cluster.status().protections()).isNotEmpty().allMatch(hold -> hold.timestamp() > recent);
    }

    @Test
    void maxHoldBoundsTheHoldBesideAnUnreadableManifest() {
        cluster.set("history.max-hold", "60s");
        loseTheFirstIncrementalsManifest();
        cluster.call(new ScheduleCalls.PauseSchedule(1));
        pass(30);
        cluster.completed(cluster.startFull());
        pass(90);
        assertThat(cluster.status().protections()).isEmpty();

        cluster.call(new ScheduleCalls.ResumeSchedule(1, false));
        pass(30);

        assertThat(archive.chain(null).asOf()).isGreaterThan(secondsAgo(12));
    }

    @Test
    void aRestoreGoesOnOnceItsCollectionsLostIdentityIsWrittenAgain() {
        cluster.load(400, 20_000);
        cluster.completed(cluster.startFull());
        TestCluster target = anotherCluster("b", 3);
        target.set("restore.rate", "100KiB");
        JobInfo job = target.until(target.startRestore(JobCalls.NEWEST, ""), shown -> shown.doneBytes() > 0);
        target.call(new JobCalls.PauseJob(job.job()));
        pass(5);

        destination.files().keySet().removeIf(name -> name.startsWith("identity/"));
        cluster.completed(cluster.startFull());
        target.set("restore.rate", "unlimited");
        target.call(new JobCalls.ResumeJob(job.job()));

        assertThat(target.completed(job).versions()).isEqualTo(400);
    }

    @Test
    void aScheduledFullGetsPastANewerManifestThatCannotBeRead() {
        cluster.completed(cluster.startFull());
        pass(1);
        String lost = cluster.completed(cluster.startIncremental()).id() + ".manifest";
        pass(2);
        cluster.call(new CreateSchedule(1, URI, null, "*/20 * * * * *", OFTEN, 0));
        destination.beforeEachCall((operation, name) -> {
            if (operation == Operation.READ && name.endsWith(lost)) {
                throw MemoryDestination.outage();
            }
        });

        pass(90);

        assertThat(archive.chain(null).asOf()).isGreaterThan(secondsAgo(12));
    }

    @Test
    void aCollectionThatLostItsIdentityIsStillItsOwn() {
        begin(false);

        destination.files().keySet().removeIf(name -> name.startsWith(Layout.IDENTITY));
        pass(50);

        assertUnbroken();
    }

    @Test
    void statusWarnsOfARunThatWaitsForItsShareAndResumingStartsANewCollection() {
        cluster.call(new CreateSchedule(1, URI, null, "0 */5 * * * *", null, 0));
        unmount();
        pass(5);
        JobInfo waiting = awaitJob(job -> job.state() == JobState.RUNNING);

        pass(70);
        assertThat(cluster.status().warnings()).singleElement().asString().contains("held up", "vanished");
        cluster.call(new ScheduleCalls.ResumeSchedule(1, false));

        cluster.completed(waiting);
    }

    @Test
    void roundsOverADamagedManifestStopCountingAndAFullFollows() {
        // So that the new full is still running after 20 s, however soon it starts.
        cluster.load(200, 400);
        begin(true);
        String full = archive.list().getFirst().id();
        cluster.set("export.rate", "1KiB");

        destination.files().get(Layout.manifestOf(full))[40] ^= 1;
        pass(20);
        assertThat(cluster.status().backupLagSeconds()).isGreaterThan(20);
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("no backup left"));
        cluster.set("export.rate", "unlimited");
        pass(20);

        assertThat(cluster.status().backupLagSeconds()).isLessThan(10);
        assertThat(archive.contents().restorable().getLast().to()).isGreaterThan(secondsAgo(10));
    }

    @Test
    void aSkippedRunIsReportedUntilALaterOneSucceeds() {
        cluster.set("export.rate", "1KiB");
        pass(10);
        cluster.call(new CreateSchedule(1, URI, null, "0,5 */2 * * * *", null, 0));
        JobInfo first = awaitJob(_ -> true);
        pass(7);

        cluster.hurry(first);
        assertThat(cluster.status().warnings()).singleElement().asString().contains("was skipped");
        pass(125);
        assertThat(cluster.status().warnings()).isEmpty();
    }

    @Test
    void aBackupWhoseFolderWasDeletedFails() {
        cluster.set("export.rate", "1KiB");
        JobInfo job = cluster.until(cluster.startFull(), shown -> shown.doneBytes() > 0);
        String id = archive.deletions().unfinished().getFirst();

        // As in a directory, where no upload makes the folder again.
        destination.beforeEachCall((operation, name) -> {
            if (operation == Operation.PUT && name.contains(id)) {
                throw MemoryDestination.outage();
            }
        });
        new Archive(destination.withoutFaults(), null).deletions().deleteUnfinished(id);

        assertThat(cluster.ended(job).error()).contains("was deleted from the collection");
    }

    @Test
    void aChainThatRestsOnAFullWhichMayLackKeysGetsANewFull() {
        begin(false);
        BackupSummary newest = archive.list().getLast();
        BackupSpec ofOldRelease =
                new BackupSpec("old", newest.clusterId(), Kind.FULL, 0, newest.asOf(), List.of(), Configuration.NONE);
        History.backUpExactly(archive, ofOldRelease, List.of());

        pass(30);

        assertThat(jobs()).filteredOn(job -> job.kind() == JobKind.FULL).hasSize(2);
        assertThat(archive.chain(null).ids()).doesNotContain("old");
    }

    @Test
    void anIncrementalByHandDoesNotBuildOnAFullWhichMayLackKeys() {
        cluster.set("history.retention", "1h");
        BackupSpec ofOldRelease = new BackupSpec(
                "old", cluster.status().clusterId(), Kind.FULL, 0, secondsAgo(0), List.of(), Configuration.NONE);
        History.backUpExactly(archive, ofOldRelease, List.of());

        assertThatThrownBy(() -> cluster.completed(cluster.startIncremental())).hasMessageContaining("may lack keys");

        cluster.completed(cluster.startFull());
        assertExact(cluster.completed(cluster.startIncremental()));
    }

    @Test
    void aNewScheduleFollowsAFreshBackupByHand() {
        cluster.set("history.retention", "5s");
        cluster.completed(cluster.startFull());

        cluster.call(new CreateSchedule(1, URI, null, NEVER, OFTEN, 0));
        pass(45);

        assertUnbroken();
    }

    @Test
    void aNewContinuousScheduleExportsNoFullBesideOneThatItCanFollow() {
        cluster.set("history.retention", "1m");
        cluster.completed(cluster.startFull());

        cluster.call(new CreateSchedule(1, URI, null, NEVER, null, 0, false, true, Pace.USUAL, false));
        pass(30);

        long recent = secondsAgo(10);
        assertThat(archive.contents().restorable()).singleElement().matches(period -> period.to() > recent);
        KnownIssue.expectedToFail(
                "Expected size: 1 but was: 2",
                () -> assertThat(archive.list())
                        .filteredOn(backup -> backup.kind() == Kind.FULL)
                        .hasSize(1));
    }

    @Test
    void aContinuousScheduleThatIsDroppedAndCreatedAgainLeavesNoGap() {
        cluster.set("history.retention", "10s");
        cluster.call(new CreateSchedule(1, URI, null, NEVER, null, 0, false, true, Pace.USUAL, false));
        pass(30);
        cluster.call(new ScheduleCalls.DropSchedule(1));

        cluster.call(new CreateSchedule(2, URI, null, NEVER, null, 0, false, true, Pace.USUAL, false));
        pass(60);

        long recent = secondsAgo(10);
        assertThat(archive.contents().restorable()).singleElement().matches(period -> period.to() > recent);
    }

    @Test
    void aWiderRoundThatAnIncrementalHasOvertakenLeavesNoWarning() {
        cluster.set("export.rate", "16KiB");
        cluster.call(new CreateSchedule(
                1,
                URI,
                null,
                "*/15 * * * * *",
                "*/5 * * * * *",
                Duration.ofSeconds(10).toNanos(),
                false,
                true,
                Pace.USUAL,
                false));

        int warned = 0;
        for (int second = 0; second < 400; second++) {
            cluster.load(10, 400);
            pass(1);
            warned = cluster.status().warnings().stream().anyMatch(warning -> warning.contains("could not fold"))
                    ? warned + 1
                    : 0;
            assertThat(warned).as("seconds of one warning").isLessThan(10);
        }
    }

    /** Returns just after an incremental. */
    private void begin(boolean continuous) {
        cluster.call(new CreateSchedule(1, URI, null, NEVER, OFTEN, 0, false, continuous, Pace.USUAL, false));
        awaitJob(job -> job.kind() == JobKind.INCREMENTAL && job.state() == JobState.COMPLETE);
        pass(2);
    }

    private void loseTheFirstIncrementalsManifest() {
        cluster.set("history.retention", "5s");
        cluster.call(new CreateSchedule(1, URI, null, NEVER, OFTEN, 0));
        String lost = awaitJob(job -> job.kind() == JobKind.INCREMENTAL && job.state() == JobState.COMPLETE)
                        .id()
                + ".manifest";
        destination.beforeEachCall((operation, name) -> {
            if (operation == Operation.READ && name.endsWith(lost)) {
                throw MemoryDestination.outage();
            }
        });
    }

    private Map<String, byte[]> unmount() {
        Map<String, byte[]> share = Map.copyOf(destination.files());
        destination.files().clear();
        return share;
    }

    /** Leaves a stray collection in which, as in a directory, no upload makes the running backup's folder. */
    private Map<String, byte[]> unmountBeside(String runningBackup) {
        String clusterId = cluster.status().clusterId();
        Map<String, byte[]> share = unmount();
        new Archive(destination.withoutFaults(), null).ownership().claim(clusterId, false, new Random(1));
        destination.beforeEachCall((operation, name) -> {
            if (operation == Operation.PUT && name.contains(runningBackup)) {
                throw MemoryDestination.outage();
            }
        });
        return share;
    }

    private void mount(Map<String, byte[]> share) {
        destination.files().clear();
        destination.files().putAll(share);
        endOutage();
    }

    private void assertUnbroken() {
        long recent = secondsAgo(12);
        assertThat(archive.contents().restorable()).singleElement().matches(period -> period.to() > recent);
        assertThat(jobs()).filteredOn(job -> job.kind() == JobKind.FULL).hasSize(1);
    }

    private JobInfo awaitJob(Predicate<JobInfo> test) {
        return cluster
                .until(JobCalls.ListJobs::new, list -> list.jobs().stream().anyMatch(test))
                .jobs()
                .stream()
                .filter(test)
                .findFirst()
                .orElseThrow();
    }

    private List<JobInfo> jobs() {
        return cluster.call(new JobCalls.ListJobs()).jobs();
    }

    private long secondsAgo(int seconds) {
        return cluster.await(cluster.client::now) - Duration.ofSeconds(seconds).toNanos();
    }
}
