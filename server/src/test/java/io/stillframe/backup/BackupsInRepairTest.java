package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.History;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.MemoryDestination.Operation;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Kind;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a repair reads from backups, and what chains and standbys hold after it. */
class BackupsInRepairTest extends RepairFixture {
    @Test
    void neitherANewScheduleNorItsStandbyGoesOnFromABackupWithLostWrites() {
        long withLostWrite = repairBehindABackup();
        TestCluster standby = new TestCluster(simulator, "b", 3, destination);
        JobInfo following = standby.untilWaitingFor(standby.startStandby(), "next backup");

        schedule();
        pass(10);

        assertThat(archive.list())
                .noneMatch(backup -> backup.firstRestorable() <= withLostWrite + 1 && backup.asOf() > withLostWrite);
        standby.call(new JobCalls.PromoteJob(following.job(), false));
        standby.completed(following);
        assertThat(standby.contents()).isEqualTo(cluster.contents());
    }

    @Test
    void aNewScheduleTakesAFullAndThenIncrementalsAfterABackupWithLostWrites() {
        long withLostWrite = repairBehindABackup();

        cluster.call(new ScheduleCalls.CreateSchedule(
                1, URI, null, "0 0 29 2 *", "*/5 * * * * *", 0, false, false, Pace.USUAL, false));
        pass(30);

        assertThat(archive.list())
                .filteredOn(backup -> backup.asOf() > withLostWrite)
                .extracting(BackupSummary::startsChain)
                .startsWith(true, false, false);
        assertThat(saved()).isEqualTo(cluster.contents());
    }

    @Test
    void aFullWithHistoryDoesNotHideTheBackupWithTheLostWrites() {
        long withLostWrite = repairBehindABackup();

        cluster.completed(cluster.call(
                new JobCalls.CreateBackup(cluster.newRequestId(), URI, null, false, JobCalls.NEWEST, true)));

        assertThat(archive.liveKeys(archive.chain(withLostWrite), Span.ALL)
                        .next()
                        .value())
                .hasSize(33);
        assertThat(saved()).isEqualTo(cluster.contents());
    }

    @Test
    void aChainThatAnEarlierReleaseLedOnFromLostWritesIsRefused() {
        long withLostWrite = repairBehindABackup();
        long after = cluster.await(cluster.client::now);
        BackupSpec round = new BackupSpec(
                "old-round", cluster.status().clusterId(), Kind.INCREMENTAL, withLostWrite, after, List.of());
        History.backUpExactly(archive, round, List.of());

        schedule();

        assertThatThrownBy(() -> archive.state(after, null, false)).hasMessageContaining("never had that state");
        assertThat(archive.state(withLostWrite, null, false).chain().asOf()).isEqualTo(withLostWrite);
        assertThat(archive.state(null, null, false).chain().ids()).doesNotContain(round.id());
    }

    @Test
    void aFullThatIsMergedForAMomentOfTheOutageHasNoLostWrites() {
        form(7);
        schedule();
        awaitRound();
        destroy(5, 6, 7);
        long inWindow = spanOfFirstKey(repair(usual())).exactThrough() + 1;
        awaitRound();
        History.merge(archive, inWindow, simulator.random());

        TestNode coordinator = cluster.coordinator();
        coordinator.cutPower();
        coordinator.start();
        pass(30);

        assertThat(archive.state(null, null, false).chain().backups().getFirst().asOf())
                .isEqualTo(inWindow);
    }

    @Test
    void aStandbyKeepsNoLostWriteOfABackupThatWasDeletedAfterTheRepair() {
        repairBehindABackup();
        TestCluster standby = new TestCluster(simulator, "b", 3, destination);
        JobInfo following = standby.untilWaitingFor(standby.startStandby(), "next backup");
        Omissions.deleteDespiteHolds(archive, archive.list().getLast().id());

        assertThatThrownBy(() -> cluster.completed(cluster.startIncremental()))
                .hasMessageContaining("Take a full backup");
        cluster.completed(cluster.startFull());
        cluster.completed(cluster.startIncremental());

        standby.call(new JobCalls.PromoteJob(following.job(), false));
        standby.completed(following);
        assertThat(standby.contents()).isEqualTo(cluster.contents());
    }

    @Test
    void aStandbyKeepsNoLostWriteOfABackupThatWasDeletedBeforeTheRepair() {
        loseNodesBehindABackup();
        TestCluster standby = new TestCluster(simulator, "b", 3, destination);
        JobInfo following = standby.untilWaitingFor(standby.startStandby(), "next backup");
        Omissions.deleteDespiteHolds(archive, archive.list().getLast().id());

        repair(new RepairRanges(lost, URI, null, false, false, true, false));
        cluster.completed(cluster.startIncremental());

        standby.completed(standby.call(new JobCalls.PromoteJob(following.job(), false)));
        assertThat(standby.contents()).isEqualTo(cluster.contents());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norOfOneThatSlowClocksPutAfterTheRepairsWindow(boolean repairReadsTheCollection) {
        form(3);
        cluster.set("clock.max-jump", "2m");
        cluster.completed(cluster.startFull());
        TestCluster standby = new TestCluster(simulator, "b", 3, destination);
        JobInfo following = standby.untilWaitingFor(standby.startStandby(), "next backup");
        pass(3);
        node(3).cutPower();
        machine(3).setWallError(Duration.ofMinutes(-1));
        pass(120);
        cluster.write(List.of(key(0)), 33);
        JobInfo withLostWrite = cluster.completed(cluster.startIncremental());
        standby.until(following, shown -> shown.asOf() == withLostWrite.asOf());
        destroy(1, 2);
        node(3).start();
        pass(1);
        Omissions.deleteDespiteHolds(archive, withLostWrite.id());

        RepairRanges request =
                repairReadsTheCollection ? new RepairRanges(lost, URI, null, false, false, true, false) : usual();
        assertThat(spanOfFirstKey(repair(request)).openedAt()).isLessThan(withLostWrite.asOf());
        if (!repairReadsTheCollection) {
            cluster.completed(cluster.startFull());
        }
        pass(90);
        cluster.write(List.of(key(1)), 44);
        cluster.completed(cluster.startIncremental());

        standby.completed(standby.call(new JobCalls.PromoteJob(following.job(), false)));
        assertThat(standby.contents()).isEqualTo(cluster.contents());
    }

    @Test
    void verifyingNamesTheWindowOfARepairAsAGap() {
        form(7);
        schedule();
        awaitRound();
        destroy(5, 6, 7);
        long inWindow = spanOfFirstKey(repair(usual())).exactThrough() + 1;
        awaitRound();

        assertThatThrownBy(() -> archive.state(inWindow, null, false)).hasMessageContaining("range repair");
        assertThat(archive.verify(null, Runnable::run).gaps())
                .anyMatch(gap -> gap.from() < inWindow && inWindow < gap.to());
    }

    @Test
    void norOfSuchABackupThatItHadAppliedInPart() {
        form(3);
        cluster.completed(cluster.startFull());
        TestCluster standby = new TestCluster(simulator, "b", 3, destination);
        JobInfo following = standby.untilWaitingFor(standby.startStandby(), "next backup");
        standby.set("restore.rate", "1KiB");
        pass(3);
        node(3).cutPower();
        pass(3);
        cluster.load(KEYS, 3000);
        JobInfo withLostWrites = cluster.completed(cluster.startIncremental());
        standby.untilWaitingFor(following, "restore.rate");
        pass(20);
        assertThat(standby.call(new JobCalls.PauseJob(following.job())).asOf()).isLessThan(withLostWrites.asOf());
        destroy(1, 2);
        node(3).start();
        Omissions.deleteDespiteHolds(archive, withLostWrites.id());

        repair(new RepairRanges(lost, URI, null, false, false, true, false));
        cluster.completed(cluster.startIncremental());

        standby.set("restore.rate", "unlimited");
        standby.call(new JobCalls.ResumeJob(following.job()));
        standby.completed(standby.call(new JobCalls.PromoteJob(following.job(), false)));
        assertThat(standby.contents()).isEqualTo(cluster.contents());
    }

    @Test
    void aStandbyWithLostWritesDoesNotGoBackToAnOldFullIfTheNewestIsDamaged() {
        long held = loseNodesBehindABackup();
        TestCluster standby = new TestCluster(simulator, "b", 3, destination);
        JobInfo following = standby.untilWaitingFor(standby.startStandby(), "next backup");
        Omissions.deleteDespiteHolds(archive, archive.list().getLast().id());
        repair(new RepairRanges(lost, URI, null, false, false, true, false));
        BackupSummary full = archive.list().getFirst();
        long earlier = full.asOf() - 1000;
        History.backUpExactly(
                archive, new BackupSpec("old", full.clusterId(), Kind.FULL, earlier, earlier, List.of()), List.of());
        History.flipABitOf(destination, full.id());

        cluster.completed(cluster.startIncremental());
        pass(120);

        assertThat(standby.show(following).asOf()).isEqualTo(held);
        History.flipABitOf(destination, full.id());
        standby.completed(standby.call(new JobCalls.PromoteJob(following.job(), false)));
        assertThat(standby.contents()).isEqualTo(cluster.contents());
    }

    @Test
    void aStandbyDoesNotFollowAChainThatAnEarlierReleaseLedOnFromLostWrites() {
        long withLostWrite = repairBehindABackup();
        TestCluster standby = new TestCluster(simulator, "b", 3, destination);
        JobInfo following = standby.untilWaitingFor(standby.startStandby(), "next backup");
        standby.call(new JobCalls.PauseJob(following.job()));
        long after = cluster.await(cluster.client::now);
        History.backUpExactly(
                archive,
                new BackupSpec("old", cluster.status().clusterId(), Kind.INCREMENTAL, withLostWrite, after, List.of()),
                List.of());
        archive.noteLostWrites(Set.of(archive.chain(withLostWrite).ids().getLast()));

        standby.call(new JobCalls.ResumeJob(following.job()));
        pass(20);
        assertThat(standby.show(following).asOf()).isEqualTo(withLostWrite);
        assertThat(standby.status().warnings()).anyMatch(warning -> warning.contains("never had that state"));

        cluster.completed(cluster.startFull());
        standby.completed(standby.call(new JobCalls.PromoteJob(following.job(), false)));

        assertThat(standby.contents()).isEqualTo(cluster.contents());
    }

    @Test
    void aRepairReadsCompleteRoundsThatTheLogLacks() {
        form(3);
        schedule();
        node(3).cutPower();
        pass(3);
        awaitRound();
        Set<String> earlier = Set.copyOf(destination.files().keySet());
        cluster.write(List.of(key(0)), 33);
        awaitRound();
        destroy(1, 2);
        destination.files().keySet().removeIf(name -> name.startsWith(Layout.LOG) && !earlier.contains(name));
        node(3).start();

        repair(usual());

        assertThat(cluster.await(() -> cluster.client.get(key(0))).value()).hasSize(33);
    }

    @Test
    void aRepairReadsAReadOnlyCollectionWithAnUnfinishedRound() {
        form(3);
        schedule();
        node(3).cutPower();
        pass(3);
        cluster.write(List.of(key(0)), 33);
        awaitRound();
        destination.beforeEachCall((operation, name) -> {
            if (operation == Operation.PUT_IF_ABSENT && name.startsWith(Layout.MANIFESTS)) {
                throw MemoryDestination.outage();
            }
        });
        cluster.write(List.of(key(1)), 33);
        pass(10);
        destroy(1, 2);
        assertThat(archive.deletions().unfinished()).isNotEmpty();
        destination.beforeEachCall((operation, _) -> {
            if (Set.of(Operation.PUT, Operation.PUT_IF_ABSENT, Operation.DELETE).contains(operation)) {
                throw new ArchiveException("Read-only file system", true, null);
            }
        });
        node(3).start();

        repair(usual());

        assertThat(cluster.await(() -> cluster.client.get(key(0))).value()).hasSize(33);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRepairGoesRoundDamagedBackups(boolean noted) {
        form(3);
        schedule();
        node(3).cutPower();
        pass(3);
        cluster.load(KEYS, 10_000);
        awaitRound();
        damageAllData();
        cluster.completed(cluster.startFull());
        awaitRound();
        if (noted) {
            assertThat(archive.verify(null, Runnable::run).problems()).isNotEmpty();
        }
        List<Version> before = cluster.contents();
        destroy(1, 2);
        node(3).start();

        repair(usual());

        assertThat(cluster.contents()).isEqualTo(before);
    }

    @Test
    void aRepairTakesNoHistoryFromAnOlderChainThatDoesNotGiveTheNewestState() {
        form(7);
        schedule();
        damageAllData();
        long full = cluster.completed(cluster.startFull()).asOf();
        awaitRound();
        List<Version> before = cluster.contents();
        destroy(5, 6, 7);

        assertThat(spanOfFirstKey(repair(usual())).historyFrom()).isEqualTo(full);
        assertThat(cluster.contents()).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRepairDoesNotWaitForFilesThatARestoreWouldNotRead(boolean withSurvivor) {
        form(7);
        schedule();
        node(7).cutPower();
        pass(3);
        cluster.load(KEYS, 10_000);
        awaitRound();
        Set<String> older = Set.copyOf(destination.files().keySet());
        cluster.completed(cluster.startFull());
        awaitRound();
        List<Version> before = cluster.contents();
        destination.beforeEachCall((operation, name) -> {
            if (operation == Operation.READ && name.endsWith(".data") && older.contains(name)) {
                throw MemoryDestination.outage();
            }
        });
        if (withSurvivor) {
            destroy(5, 6);
            node(7).start();
        } else {
            destroy(5, 6, 7);
        }

        repair(usual());

        assertThat(cluster.contents()).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norFromOneThatDiffersOnlyAtTheTimeOfALaterFull(boolean anotherFullFollows) {
        form(7);
        cluster.completed(cluster.startFull());
        cluster.write(List.of(key(0)), 33);
        long omitted = cluster.await(() -> cluster.client.get(key(0))).timestamp();
        long between = cluster.await(cluster.client::now);
        cluster.write(List.of(key(0)), 44);
        cluster.completed(cluster.startIncremental());
        assertThat(Omissions.tryPlant(archive, archive.list().getFirst().clusterId(), omitted))
                .isTrue();
        long newestFull = between;
        for (long asOf :
                anotherFullFollows ? List.of(between, archive.chain(null).asOf()) : List.of(between)) {
            cluster.completed(
                    cluster.call(new JobCalls.CreateBackup(cluster.newRequestId(), URI, null, false, asOf, false)));
            newestFull = asOf;
        }
        destroy(5, 6, 7);

        long historyFrom = spanOfFirstKey(repair(new RepairRanges(lost, URI, null, false, false, true, false)))
                .historyFrom();

        long first = Math.max(between, historyFrom);
        assertThat(cluster.await(() -> cluster.client.scan(Span.ALL, first, 1))
                        .rows()
                        .getFirst()
                        .value())
                .hasSize(first == between ? 33 : 44);
        assertThat(historyFrom).isEqualTo(newestFull);
    }

    @Test
    void aRepairTakesNoHistoryThroughLostWrites() {
        form(7);
        schedule();
        Set<String> noted = Set.of(archive.list().getFirst().id());
        long full = cluster.completed(cluster.startFull()).asOf();
        awaitRound();
        archive.noteLostWrites(noted);
        destroy(5, 6, 7);

        assertThat(spanOfFirstKey(repair(usual())).historyFrom()).isEqualTo(full);
    }

    private void damageAllData() {
        destination.files().forEach((name, content) -> {
            if (name.endsWith(".data")) {
                content[content.length / 2] ^= 1;
            }
        });
    }

    @Test
    void backupsWaitForARollbackThatBeganBeforeARepairEndedTheirHistory() {
        form(7);
        for (int i = 20; i < KEYS; i += 20) {
            place(key(i), 1, 2, 3);
        }
        schedule();
        cluster.load(KEYS, 10_000);
        long then = cluster.completed(cluster.startFull()).asOf();
        cluster.load(KEYS, 10);
        cluster.set("restore.rate", "16KiB");
        JobInfo rollback = cluster.startReplace(then, "key/001");
        cluster.until(rollback, shown -> shown.doneBytes() > 0);
        cluster.call(new JobCalls.PauseJob(rollback.job()));
        pass(3);
        destroy(5, 6);
        repair(new RepairRanges(lost, null, null, true, false, true, false));

        JobInfo full = cluster.startFull();
        pass(10);
        assertThat(cluster.call(new Admin.GetStatus()).warnings())
                .anyMatch(warning -> warning.startsWith("no backup can start until job " + rollback.job()));
        cluster.call(new JobCalls.CancelJob(rollback.job()));

        cluster.completed(full);
        awaitRound();
        assertThat(saved()).isEqualTo(Acknowledged.withoutTimestamps(cluster.contents()));
    }

    /** Gives the time of a backup by hand that has a write of the first key, which the repair loses. */
    private long repairBehindABackup() {
        long asOf = loseNodesBehindABackup();
        repair(usual());
        assertThat(cluster.await(() -> cluster.client.get(key(0))).value()).hasSize(100);
        return asOf;
    }

    private long loseNodesBehindABackup() {
        form(3);
        cluster.completed(cluster.startFull());
        pass(3);
        node(3).cutPower();
        pass(3);
        cluster.write(List.of(key(0)), 33);
        long asOf = cluster.completed(cluster.startIncremental()).asOf();
        destroy(1, 2);
        node(3).start();
        return asOf;
    }
}
