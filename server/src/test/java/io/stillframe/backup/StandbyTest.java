package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.History;
import io.stillframe.archive.MixedCollections;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Kind;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Direction;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FindOrigin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Timestamps;
import io.stillframe.protocol.Version;
import io.stillframe.range.state.FenceToken;
import io.stillframe.runtime.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class StandbyTest extends ClusterFixture {
    private static final int KEYS = 300;

    private final TestCluster standby = anotherCluster("b", 4);
    private JobInfo full;
    private JobInfo job;

    @BeforeEach
    void follow() {
        cluster.load(KEYS, 400);
        full = cluster.completed(cluster.startFull());
        standby.set("range.max-size", "64KiB");
        job = standby.untilWaitingFor(standby.startStandby(), "next backup");
    }

    @Test
    void itFollowsWithItsKeysClosedAndOpensAtTheTimeThatItReports() {
        for (int round = 0; round < 5; round++) {
            awaitReached(changeAndBackUp(round));
            assertThatThrownBy(() -> standby.await(() -> standby.client.get(key(0))))
                    .matches(failure -> Futures.codeOf(failure) == ErrorCode.RESTORING);
        }
        assertThat(standby.status().warnings()).isEmpty();
        assertThat(standby.status().protections()).isEmpty();
        cluster.set("export.slots", "7");
        JobInfo last = changeAndBackUp(5);
        cluster.load(KEYS, 5);

        assertPromotesTo(last, false);
        assertThat(standby.call(new JobCalls.PromoteJob(job.job(), false)).asOf())
                .isEqualTo(last.asOf());
        assertThat(standby.call(new FindOrigin()).restoredFrom())
                .isEqualTo(cluster.status().clusterId());
        assertThat(standby.call(new Admin.ListSettings()).settings())
                .anyMatch(setting ->
                        setting.name().equals("export.slots") && setting.value().equals("7"));
        standby.write(List.of(key(0)), 10);
    }

    @Test
    void itCatchesUpWithMoreBackupsThanOneRoundTakes() {
        standby.call(new JobCalls.PauseJob(job.job()));
        JobInfo last = full;
        for (int round = 0; round < 40; round++) {
            last = changeAndBackUp(round);
        }
        pass(100);
        assertThat(standby.show(job).lagSeconds()).isGreaterThan(100);
        assertThat(standby.status().warnings()).anyMatch(warning -> warning.contains("it is paused"));

        assertPromotesTo(last, false);
    }

    @Test
    void itSurvivesTheLossOfAllItsNodesInTheMiddleOfARound() {
        JobInfo last = beginSlowRound();
        standby.nodes.forEach(TestNode::cutPower);
        standby.nodes.forEach(TestNode::start);
        standby.set("restore.rate", "unlimited");

        assertPromotesTo(last, false);
    }

    @Test
    void aLoadThatArrivesAfterItsRoundIsRefused() {
        awaitReached(changeAndBackUp(0));
        JobInfo last = changeAndBackUp(1);
        awaitReached(last);

        for (int round = 0; round < 2; round++) {
            Request late = new Request.Load(
                    FenceToken.ofRound(job.job(), round), List.of(new Version(key(0), 0, new byte[1])));
            assertThatThrownBy(() -> standby.await(() -> standby.client.send(late)))
                    .matches(failure -> Futures.codeOf(failure) == ErrorCode.RESTORING);
        }
        assertPromotesTo(last, false);
    }

    @Test
    void withoutItsCollectionItOpensAtTheLastWholeRound() {
        standby.set("history.retention", "2s");
        beginSlowRound();
        beginOutage();
        standby.call(new JobCalls.PromoteJob(job.job(), false));
        pass(30);
        assertThat(standby.show(job).state()).isEqualTo(JobState.RUNNING);
        assertThat(standby.status().warnings()).anyMatch(warning -> warning.contains("the standby"));

        assertPromotesTo(full, true);
    }

    @Test
    void itCrossesAGapByComparingEveryKeyWithTheNextFull() {
        cluster.write(List.of(key(1), key(KEYS - 1)), -1);
        cluster.write(List.of(key(2), key(KEYS)), 10);
        awaitReached(cluster.completed(cluster.startFull()));

        assertPromotesTo(changeAndBackUp(0), false);
    }

    @Test
    void aDamagedIncrementalStopsItWithAWarningUntilTheNextFull() {
        standby.call(new JobCalls.PauseJob(job.job()));
        loseAFileOf(changeAndBackUp(0));
        standby.call(new JobCalls.ResumeJob(job.job()));
        standby.until(
                Admin.GetStatus::new, status -> status.warnings().toString().contains("is missing"));
        assertThat(standby.show(job).asOf()).isEqualTo(full.asOf());

        cluster.load(50, 7);
        JobInfo next = cluster.completed(cluster.startFull());
        awaitReached(next);
        assertThat(standby.status().warnings()).isEmpty();
        assertPromotesTo(next, false);
    }

    enum Harm {
        MISSING_FILE,
        WRONG_BIT,
        DAMAGED_MANIFEST,
        UNREADABLE_FILE
    }

    @ParameterizedTest
    @EnumSource
    void itAppliesTheSoundIncrementalsBeforeABadOne(Harm harm) {
        standby.call(new JobCalls.PauseJob(job.job()));

        assertStopsBeforeABadIncremental(harm);
    }

    @ParameterizedTest
    @EnumSource
    void alsoAfterAGap(Harm harm) {
        standby.call(new JobCalls.PauseJob(job.job()));
        cluster.load(50, 7);
        cluster.completed(cluster.startFull());

        assertStopsBeforeABadIncremental(harm);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void itReachesTheNewestMomentThatSoundBackupsLeadTo(int seed) {
        Random random = new Random(seed);
        JobInfo reached = full;
        boolean leadsOn = true;
        for (int pause = 0; pause < 2; pause++) {
            standby.call(new JobCalls.PauseJob(job.job()));
            List<JobInfo> bad = new ArrayList<>();
            for (int round = 6 * pause; round < 6 * pause + 6; round++) {
                boolean isFull = random.nextInt(4) == 0;
                cluster.write(List.of(key(200 + round)), 9);
                JobInfo backup = isFull ? cluster.completed(cluster.startFull()) : changeAndBackUp(round);
                boolean isBad = random.nextInt(4) == 0;
                leadsOn = !isBad && (leadsOn || isFull);
                reached = leadsOn ? backup : reached;
                bad.addAll(isBad ? List.of(backup) : List.of());
            }
            for (JobInfo backup : bad) {
                if (random.nextBoolean()) {
                    loseAFileOf(backup);
                } else {
                    destination.files().get(aFileOf(backup))[5] ^= 1;
                }
            }
            standby.call(new JobCalls.ResumeJob(job.job()));
            pass(60);
            assertThat(standby.show(job).asOf()).isEqualTo(reached.asOf());
        }
        assertPromotesTo(reached, true);
    }

    @Test
    void aFirstLoadThatMeetsDamageGoesAsFarAsTheSoundBackups() {
        JobInfo sound = changeAndBackUp(0);
        History.flipABitOf(destination, changeAndBackUp(1).id());
        changeAndBackUp(2);
        TestCluster other = anotherCluster("c", 1);

        JobInfo first =
                other.until(other.startStandby(), shown -> shown.error() != null || shown.asOf() == sound.asOf());

        assertThat(first.error()).isNull();
        other.until(Admin.GetStatus::new, status -> status.warnings().toString().contains("damaged"));
        other.completed(other.call(new JobCalls.PromoteJob(first.job(), true)));
        assertThat(other.contents()).isEqualTo(cluster.acknowledged.contentsAt(sound.asOf()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFirstLoadThatMeetsDamageLateKeepsNoRowOfTheLaterBackups(boolean coordinatorDies) {
        JobInfo sound = changeAndBackUp(0);
        cluster.write(List.of(key(KEYS - 1)), 33);
        History.flipABitOf(
                destination, cluster.completed(cluster.startIncremental()).id());
        cluster.load(KEYS / 2, 30_000);
        cluster.write(List.of(Key.of("a later key")), 5);
        cluster.completed(cluster.startIncremental());
        TestCluster other = anotherCluster("c", 3);
        other.set("range.max-size", "1MiB");

        JobInfo first =
                other.until(other.startStandby(), shown -> shown.error() != null || shown.asOf() == sound.asOf());
        if (coordinatorDies) {
            TestNode coordinator = other.coordinator();
            coordinator.cutPower();
            coordinator.start();
        }

        assertThat(first.error()).isNull();
        assertThat(first.versions()).as("the rows of the first try").isPositive();
        other.until(Admin.GetStatus::new, status -> status.warnings().toString().contains("damaged"));
        other.completed(other.call(new JobCalls.PromoteJob(first.job(), true)));
        assertThat(other.contents()).isEqualTo(cluster.acknowledged.contentsAt(sound.asOf()));
    }

    @Test
    void aFirstLoadFailsAndLeavesNoKeysIfNoBackupIsSound() {
        History.flipABitOf(destination, full.id());
        TestCluster other = anotherCluster("c", 1);

        assertThat(other.ended(other.startStandby()).error()).contains("damaged");
        assertThat(other.contents()).isEmpty();
    }

    static IntStream seeds() {
        return IntStream.rangeClosed(1, 4);
    }

    @Test
    void aRestoreThatMeetsDamageNamesATimeThatWorks() {
        JobInfo sound = changeAndBackUp(0);
        History.flipABitOf(destination, changeAndBackUp(1).id());
        changeAndBackUp(2);
        TestCluster other = anotherCluster("c", 1);

        JobInfo failed = other.ended(other.startRestore(JobCalls.NEWEST, ""));

        assertThat(failed.error()).contains("damaged", "--as-of " + sound.asOf(), "backup verify");
        archive.verify(null, Runnable::run);
        other.completed(other.startRestore(sound.asOf(), ""));
        assertThat(other.contents()).isEqualTo(cluster.acknowledged.contentsAt(sound.asOf()));
    }

    @Test
    void aNewStandbyStartsBeforeDamageThatVerifyingHasNoted() {
        JobInfo sound = changeAndBackUp(0);
        History.flipABitOf(destination, changeAndBackUp(1).id());
        changeAndBackUp(2);
        archive.verify(null, Runnable::run);
        TestCluster other = anotherCluster("c", 1);

        other.completed(other.call(new JobCalls.PromoteJob(other.startStandby().job(), true)));

        assertThat(other.contents()).isEqualTo(cluster.acknowledged.contentsAt(sound.asOf()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUndoingOutlastsItsCoordinator(boolean promotedMeanwhile) {
        standby.call(new JobCalls.PauseJob(job.job()));
        cluster.load(KEYS, 300);
        JobInfo sound = changeAndBackUp(0);
        cluster.write(List.of(key(KEYS - 1)), 33);
        History.flipABitOf(
                destination, cluster.completed(cluster.startIncremental()).id());
        standby.call(new JobCalls.ResumeJob(job.job()));
        String undoing = "its keys to reach " + Timestamps.toInstant(full.asOf());
        while (!undoing.equals(standby.show(job).waitingFor())) {
            assertThat(standby.show(job).asOf()).isEqualTo(full.asOf());
        }

        TestNode coordinator = standby.coordinator();
        coordinator.cutPower();
        coordinator.start();

        if (!promotedMeanwhile) {
            awaitReached(sound);
        }
        JobInfo opened = standby.completed(standby.call(new JobCalls.PromoteJob(job.job(), true)));
        assertThat(standby.contents()).isEqualTo(cluster.acknowledged.contentsAt(opened.asOf()));
    }

    @Test
    void itGoesOnOnceTheBadOneIsMended() {
        standby.call(new JobCalls.PauseJob(job.job()));
        JobInfo sound = changeAndBackUp(0);
        JobInfo bad = changeAndBackUp(1);
        JobInfo last = changeAndBackUp(2);
        History.flipABitOf(destination, bad.id());
        archive.verify(null, Runnable::run);
        standby.call(new JobCalls.ResumeJob(job.job()));
        awaitReached(sound);
        pass(20);

        History.flipABitOf(destination, bad.id());

        assertPromotesTo(last, false);
    }

    private void assertStopsBeforeABadIncremental(Harm harm) {
        changeAndBackUp(0);
        JobInfo sound = changeAndBackUp(1);
        cluster.write(List.of(key(0), key(KEYS - 1)), 33);
        JobInfo bad = changeAndBackUp(2);
        changeAndBackUp(3);
        String file = aFileOf(bad);
        switch (harm) {
            case MISSING_FILE -> destination.files().remove(file);
            case WRONG_BIT -> destination.files().get(file)[5] ^= 1;
            case DAMAGED_MANIFEST -> destination.files().get(Layout.manifestOf(bad.id()))[40] ^= 1;
            case UNREADABLE_FILE ->
                destination.beforeEachCall((_, name) -> {
                    if (name.equals(file)) {
                        throw MemoryDestination.outage();
                    }
                });
        }

        standby.call(new JobCalls.ResumeJob(job.job()));
        pass(120);

        assertThat(standby.status().warnings()).anyMatch(warning -> warning.contains("the standby"));
        assertPromotesTo(sound, true);
    }

    @Test
    void itGoesAsFarAsAnOlderFullIfTheNewestIsDamaged() {
        standby.call(new JobCalls.PauseJob(job.job()));
        cluster.load(50, 7);
        JobInfo sound = cluster.completed(cluster.startFull());
        cluster.load(70, 9);
        loseAFileOf(cluster.completed(cluster.startFull()));
        standby.call(new JobCalls.ResumeJob(job.job()));
        standby.call(new JobCalls.PromoteJob(job.job(), false));

        pass(120);

        assertThat(standby.show(job).asOf()).isEqualTo(sound.asOf());
        assertThat(standby.show(job).state()).isEqualTo(JobState.RUNNING);
        assertPromotesTo(sound, true);
    }

    @Test
    void itLeavesADamagedFullForTheIncrementalsThatRunPastIt() {
        standby.call(new JobCalls.PauseJob(job.job()));
        cluster.load(50, 7);
        JobInfo damaged = cluster.completed(cluster.startFull());
        loseAFileOf(damaged);
        standby.call(new JobCalls.ResumeJob(job.job()));
        pass(60);
        cluster.load(70, 9);
        long end = cluster.await(cluster.client::now);

        History.backUpExactly(
                archive,
                new BackupSpec(
                        "past", archive.list().getFirst().clusterId(), Kind.INCREMENTAL, full.asOf(), end, List.of()),
                cluster.await(() -> cluster.client.scan(Span.ALL, end, KEYS, Direction.FORWARD)).rows().stream()
                        .filter(row -> row.timestamp() > full.asOf())
                        .toList());

        assertThat(standby.completed(standby.call(new JobCalls.PromoteJob(job.job(), false)))
                        .asOf())
                .isEqualTo(end);
        assertThat(standby.contents()).isEqualTo(cluster.contents());
    }

    @Test
    void itTakesNoFirstKeyWhileAllBackupsArePlain(@TempDir Path folder) throws IOException {
        standby.call(new JobCalls.PauseJob(job.job()));
        loseAFileOf(changeAndBackUp(0));
        JobInfo next = cluster.completed(cluster.startFull());
        Path key = Files.writeString(folder.resolve("key"), "a".repeat(64));
        MixedCollections.giveFirstKey(destination.withoutFaults(), key.toString());

        standby.call(new JobCalls.ResumeJob(job.job()));

        assertPromotesTo(next, false);
    }

    @Test
    void aReadingThatTakesTooLongKeepsTheManifestsThatItHasRead() {
        standby.nodes.forEach(node -> node.hang("backup-coordinator"));
        standby.until(
                Admin.GetStatus::new, status -> status.warnings().toString().contains("did not finish"));
        List<String> read = new ArrayList<>();
        destination.beforeEachCall((operation, name) -> read.add(name));
        standby.nodes.forEach(TestNode::release);
        pass(5);

        assertThat(standby.status().warnings()).isEmpty();
        assertThat(read).isNotEmpty().noneMatch(name -> name.endsWith(full.id() + ".manifest"));
    }

    @Test
    void itIsPromotedToANewerFullHoweverLongAllManifestsTakeToRead() {
        standby.call(new JobCalls.PauseJob(job.job()));
        List<String> older = new ArrayList<>();
        for (int i = 0; i < 4; i++) {
            older.add(cluster.completed(cluster.startFull()).id() + ".manifest");
        }
        cluster.load(50, 7);
        JobInfo last = cluster.completed(cluster.startFull());

        passWithSlowReadsOf(older, () -> standby.call(new JobCalls.PromoteJob(job.job(), false)));

        assertThat(standby.show(job).state()).isEqualTo(JobState.COMPLETE);
        assertThat(standby.show(job).asOf()).isEqualTo(last.asOf());
        assertThat(standby.contents()).isEqualTo(cluster.contents());
    }

    @Test
    void itListsNeitherTheManifestsNorTheFolderOfAnOldDamagedBackup() {
        pass(5);
        cluster.completed(cluster.startFull());
        awaitReached(changeAndBackUp(1));
        cluster.nodes.forEach(TestNode::cutPower);
        destination.files().put("manifests/" + full.id() + ".manifest", new byte[0]);
        List<String> listed = new ArrayList<>();
        destination.beforeEachCall((_, name) -> listed.add(name));
        standby.nodes.forEach(TestNode::cutPower);
        standby.nodes.forEach(TestNode::start);

        pass(60);
        assertThat(listed).contains("log").doesNotContain("manifests");
        standby.call(new JobCalls.PromoteJob(job.job(), false));
        standby.completed(job);
        // A promotion looks beyond the log.
        assertThat(listed).containsOnlyOnce("manifests").doesNotContain("data/" + full.id());
    }

    @Test
    void itGoesOnToANewerFullBesideAnOldFolderThatCannotBeListed() {
        pass(5);
        cluster.completed(cluster.startFull());
        awaitReached(changeAndBackUp(1));
        destination.files().put("manifests/" + full.id() + ".manifest", new byte[0]);
        destination.beforeEachCall((_, name) -> {
            if (name.equals("data/" + full.id())) {
                throw MemoryDestination.outage();
            }
        });
        cluster.load(50, 7);

        JobInfo last = cluster.completed(cluster.startFull());
        awaitReached(last);

        assertPromotesTo(last, true);
    }

    private void loseAFileOf(JobInfo backup) {
        destination.files().remove(aFileOf(backup));
    }

    private String aFileOf(JobInfo backup) {
        return destination.files().keySet().stream()
                .filter(name -> name.contains(backup.id() + "/") && name.endsWith(".data"))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void itGetsTheRowsOfARestoreAtItsSourceThatWereLoadedBeforeItsTime() {
        cluster.write(IntStream.range(100, 200).mapToObj(TestCluster::key).toList(), -1);
        cluster.set("restore.rate", "1KiB");
        JobInfo restore = cluster.until(cluster.startRestore(full.asOf(), "key/001"), shown -> shown.doneBytes() > 0);
        awaitReached(cluster.completed(cluster.startIncremental()));
        cluster.hurry(restore);
        cluster.completed(cluster.startIncremental());

        standby.completed(standby.call(new JobCalls.PromoteJob(job.job(), false)));
        assertThat(standby.contents()).hasSize(KEYS).isEqualTo(cluster.contents());
    }

    @Test
    void itsHoldKeepsWhatItHasYetToApplyAndEndsWithIt() {
        standby.call(new JobCalls.PauseJob(job.job()));
        JobInfo needed = changeAndBackUp(0);
        cluster.call(new ScheduleCalls.CreateSchedule(
                1,
                TestCluster.URI,
                null,
                "*/5 * * * * *",
                null,
                Duration.ofSeconds(5).toNanos()));
        pass(60);
        assertThat(archive.list()).extracting(BackupSummary::id).contains(full.id(), needed.id());

        standby.call(new JobCalls.CancelJob(job.job()));
        assertThat(standby.ended(job).state()).isEqualTo(JobState.CANCELLED);
        assertThat(standby.contents()).isEmpty();
        pass(30);
        assertThat(archive.list()).extracting(BackupSummary::id).doesNotContain(full.id(), needed.id());
    }

    @Test
    void aPromotionDuringTheFirstLoadTakesEffectAfterIt() {
        TestCluster late = anotherCluster("c", 3);
        late.set("restore.rate", "1KiB");
        JobInfo loading = late.startStandby();
        late.call(new JobCalls.PromoteJob(loading.job(), false));
        JobInfo last = changeAndBackUp(0);

        assertThat(late.hurry(loading).asOf()).isEqualTo(last.asOf());
        assertThat(late.contents()).isEqualTo(cluster.acknowledged.contentsAt(last.asOf()));
    }

    @Test
    void whileNothingIsNewItReadsNoManifest() {
        awaitReached(changeAndBackUp(0));
        pass(40);
        List<String> read = new ArrayList<>();
        destination.beforeEachCall((_, name) -> read.add(name));
        pass(40);

        assertThat(read).isNotEmpty().noneMatch(name -> name.endsWith(".manifest"));
    }

    @Test
    void aSmallRoundCostsRequestsForItsFilesAndNotForItsRanges() {
        cluster.splitEvery(KEYS, 2);
        standby.splitEvery(KEYS, 3);
        standby.call(new JobCalls.PauseJob(job.job()));
        cluster.load(KEYS, 20);
        JobInfo incremental = cluster.completed(cluster.startIncremental());
        pass(40);
        List<String> read = new ArrayList<>();
        destination.beforeEachCall((_, name) -> read.add(name));
        standby.call(new JobCalls.ResumeJob(job.job()));
        awaitReached(incremental);

        long filesAndCatalog = archive.manifest(incremental.id()).files() + 1;
        assertThat(read)
                .filteredOn(name -> name.contains("data/"))
                .hasSizeBetween(1, (int) filesAndCatalog * standby.nodes.size());
        assertPromotesTo(incremental, false);
    }

    @Test
    void onlyAStandbyCanBePromotedAndItTakesNoTime() {
        assertThatThrownBy(() -> cluster.call(new JobCalls.PromoteJob(full.job(), false)))
                .hasMessageContaining("--follow");
        JobCalls.StartRestore dated = new JobCalls.StartRestore(99, TestCluster.URI, null, full.asOf(), Key.EMPTY);
        assertThatThrownBy(() -> cluster.call(new JobCalls.StartStandby(dated))).hasMessageContaining("--as-of");
    }

    /** Overwrites some keys twice, deletes others, and adds one. */
    private JobInfo changeAndBackUp(int round) {
        cluster.load(20, 30);
        cluster.load(40, 20);
        cluster.write(List.of(key(30), key(100 + round)), -1);
        cluster.write(List.of(key(KEYS + round), key(99 + round)), 10);
        return cluster.completed(cluster.startIncremental());
    }

    /** Leaves some keys at the new incremental's time, and others at the full's. */
    private JobInfo beginSlowRound() {
        standby.set("restore.rate", "1KiB");
        cluster.write(List.of(key(0), key(150)), -1);
        cluster.write(
                IntStream.range(1, 2 * KEYS)
                        .filter(n -> n != 150)
                        .mapToObj(TestCluster::key)
                        .toList(),
                400);
        JobInfo incremental = cluster.completed(cluster.startIncremental());
        standby.untilWaitingFor(job, "restore.rate");
        pass(3);
        assertThat(standby.show(job).asOf()).isEqualTo(full.asOf());
        return incremental;
    }

    private void awaitReached(JobInfo backup) {
        standby.until(job, shown -> shown.asOf() == backup.asOf());
    }

    private void assertPromotesTo(JobInfo backup, boolean atOnce) {
        assertThat(standby.completed(standby.call(new JobCalls.PromoteJob(job.job(), atOnce)))
                        .asOf())
                .isEqualTo(backup.asOf());
        assertThat(standby.contents()).isEqualTo(cluster.acknowledged.contentsAt(backup.asOf()));
    }
}
