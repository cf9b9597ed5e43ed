package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stillframe.KnownIssue;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.protocol.Key;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A collection loses its newest manifests together with their entries in the log. */
class LostNewestTest extends ClusterFixture {
    private static final String REFUSAL = "has lost its newest backups";

    private long full;
    private Set<String> earlierFiles;

    @BeforeEach
    void backUp() {
        cluster.load(10, 1);
        full = cluster.completed(cluster.startFull()).asOf();
        earlierFiles = Set.copyOf(destination.files().keySet());
        cluster.load(10, 2);
        cluster.completed(cluster.startIncremental());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theClusterThatWroteThemAsksForATime(boolean dataStays) {
        loseLaterFiles(dataStays);

        assertThatThrownBy(() -> cluster.startReplace(NEWEST, "key/"))
                .hasMessageContainingAll(REFUSAL, "--as-of " + full);
        cluster.completed(cluster.startReplace(full, "key/"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void alsoAfterTheLogIsMadeAnew(boolean logIsLost) {
        loseLaterFiles(false);
        destination.files().keySet().removeIf(name -> logIsLost && name.startsWith(Layout.LOG));
        archive.reindex();

        assertThatThrownBy(() -> cluster.startReplace(NEWEST, "key/"))
                .hasMessageContainingAll(REFUSAL, "--as-of " + full);
    }

    @Test
    void alsoAfterAnEarlierDeletion() {
        archive.deletions().delete(Set.of(archive.list().getLast().id()), Long.MAX_VALUE, Runnable::run);
        earlierFiles = Set.copyOf(destination.files().keySet());
        cluster.completed(cluster.startIncremental());
        loseLaterFiles(false);

        assertThatThrownBy(() -> cluster.startReplace(NEWEST, "key/")).hasMessageContaining(REFUSAL);
    }

    @Test
    void aNewLogKeepsTheNewestBackupThatTheOldOneListedUntilItIsDeleted() {
        String lost = archive.list().getLast().id();
        destination.files().keySet().removeIf(name -> name.contains(lost));
        archive.reindex();

        assertThatThrownBy(() -> archive.state(null, null, false)).hasMessageContainingAll(lost, "such as " + full);

        archive.deletions().delete(Set.of(lost), Long.MAX_VALUE, Runnable::run);
        assertThat(cluster.completed(cluster.startReplace(NEWEST, "key/")).asOf())
                .isEqualTo(full);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void alsoIfTheyWereRounds(boolean dropped) {
        saveRounds(dropped);
        loseLaterFiles(true);
        long left = archive.list().getLast().asOf();

        assertThatThrownBy(() -> cluster.startReplace(NEWEST, "key/"))
                .hasMessageContainingAll(REFUSAL, "--as-of " + left);
        cluster.completed(cluster.startReplace(left, "key/"));
    }

    @Test
    void aRunningScheduleSavesTheLostRoundsAgain() {
        saveRounds(false);
        loseLaterFiles(false);
        cluster.call(new ScheduleCalls.ResumeSchedule(1, false));
        pass(30);

        cluster.completed(cluster.startReplace(NEWEST, "key/"));

        assertThat(cluster.contents()).hasSize(10).allMatch(row -> row.value().length == 3);
    }

    @Test
    void roundsThatAreBeingSavedFoldedAndPrunedAreNeverMissed() {
        long keepNanos = Duration.ofSeconds(30).toNanos();
        cluster.call(new ScheduleCalls.CreateSchedule(
                1, TestCluster.URI, null, "0 * * * * *", "*/20 * * * * *", keepNanos, false, true, Pace.USUAL, false));

        for (int i = 0; i < 60; i++) {
            simulator.runFor(Duration.ofMillis(2100));
            cluster.completed(cluster.startReplace(NEWEST, "key/"));
        }

        assertThat(archive.list()).noneMatch(backup -> backup.asOf() == full);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletedRoundsAreNotMissed(boolean dropped) {
        saveRounds(dropped);
        Set<String> later = archive.list().stream()
                .map(BackupSummary::id)
                .filter(id -> !earlierFiles.contains(Layout.manifestOf(id)))
                .collect(Collectors.toSet());
        archive.deletions().delete(later, Long.MAX_VALUE, Runnable::run);

        cluster.completed(cluster.startReplace(NEWEST, "key/"));

        assertThat(cluster.contents()).hasSize(10).allMatch(row -> row.value().length == 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOlderCopyElsewhereNeedsATimeThoughItLacksOnlyRounds(boolean dropped) {
        saveRounds(dropped);
        loseLaterFiles(false);

        assertThatThrownBy(() -> startReplaceFromCopy(NEWEST)).hasMessageContaining(REFUSAL);
        cluster.completed(startReplaceFromCopy(archive.list().getLast().asOf()));

        assertThat(cluster.contents()).hasSize(10).allMatch(row -> row.value().length == 2);
    }

    @Test
    void soDoesOneThatHasRestoredThem() {
        TestCluster other = anotherCluster("b", 3);
        other.completed(other.startRestore(NEWEST, ""));
        other.write(List.of(key(0)), -1);
        loseLaterFiles(true);

        assertThatThrownBy(() -> other.startRestore(NEWEST, "key/00000")).hasMessageContaining(REFUSAL);
    }

    @Test
    void aStandbyThatFollowedThemIsPromotedOnlyAtOnceAndKeepsTheirWrites() {
        TestCluster other = anotherCluster("b", 3);
        JobInfo standby = other.untilWaitingFor(other.startStandby(), "next backup");
        loseLaterFiles(true);

        other.call(new JobCalls.PromoteJob(standby.job(), false));
        pass(30);
        assertThat(other.status().warnings()).anyMatch(warning -> warning.contains("no longer has the backups"));
        other.completed(other.call(new JobCalls.PromoteJob(standby.job(), true)));

        assertThat(other.contents()).hasSize(10).allMatch(row -> row.value().length == 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeletedBackupIsNotMissed(boolean reindexed) {
        archive.deletions().delete(Set.of(archive.list().getLast().id()), Long.MAX_VALUE, Runnable::run);
        if (reindexed) {
            archive.reindex();
        }

        assertThat(cluster.completed(cluster.startReplace(NEWEST, "key/")).asOf())
                .isEqualTo(full);
    }

    @Test
    void anOlderCopyElsewhereNeedsATime() {
        loseLaterFiles(false);

        assertThatThrownBy(() -> startReplaceFromCopy(NEWEST)).hasMessageContainingAll(REFUSAL, "--as-of " + full);
    }

    @Test
    void theClusterRemembersThemAfterOtherJobsHaveExpired() {
        for (int job = 0; job < 502; job++) {
            cluster.completed(cluster.call(new JobCalls.StartFingerprint(cluster.newRequestId(), NEWEST)));
        }
        pass(5);
        loseLaterFiles(false);

        assertThat(cluster.call(new JobCalls.ListJobs()).jobs()).noneMatch(job -> job.asOf() == full);
        assertThatThrownBy(() -> cluster.startReplace(NEWEST, "key/")).hasMessageContaining(REFUSAL);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewClusterDoesNotTakeTheEarlierStateForTheNewest(boolean dataStays) {
        loseLaterFiles(dataStays);
        TestCluster other = anotherCluster("b", 3);

        assertThatThrownBy(() -> other.completed(other.startRestore(NEWEST, "")))
                .hasMessageContainingAll(REFUSAL, "--as-of " + full);
        other.completed(other.startRestore(full, ""));
    }

    @Test
    void norIfAMinuteOfRoundsIsLost() {
        cluster.call(new ScheduleCalls.CreateSchedule(
                1, TestCluster.URI, null, "0 0 29 2 *", "0 0 29 2 *", 0, false, true, Pace.USUAL, false));
        pass(20);
        earlierFiles = Set.copyOf(destination.files().keySet());
        for (int second = 0; second < 70; second++) {
            cluster.write(List.of(key(0)), 3);
            pass(1);
        }
        cluster.nodes.forEach(TestNode::cutPower);
        loseLaterFiles(false);
        TestCluster other = anotherCluster("b", 3);

        assertThatThrownBy(() -> other.completed(other.startRestore(NEWEST, "")))
                .hasMessageContaining(REFUSAL);
    }

    @Test
    void norDoesACommandThatReadsOrVerifiesTheCollection() {
        loseLaterFiles(false);

        assertThatThrownBy(() -> archive.state(null, null, false)).hasMessageContainingAll(REFUSAL, "--as-of " + full);
        assertThat(archive.verify(null, Runnable::run).problems())
                .singleElement()
                .asString()
                .contains(REFUSAL);

        cluster.completed(cluster.startIncremental());
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
    }

    @Test
    void aStandbyThatNeverSawThemIsPromotedOnlyAtOnce() {
        TestCluster other = anotherCluster("b", 3);
        JobInfo standby = other.untilWaitingFor(other.startStandby(), "next backup");
        other.call(new JobCalls.PauseJob(standby.job()));
        earlierFiles = Set.copyOf(destination.files().keySet());
        cluster.load(10, 3);
        cluster.completed(cluster.startIncremental());
        loseLaterFiles(false);

        other.call(new JobCalls.ResumeJob(standby.job()));
        other.call(new JobCalls.PromoteJob(standby.job(), false));
        pass(30);

        assertThat(other.status().warnings()).anyMatch(warning -> warning.contains(REFUSAL));
        other.completed(other.call(new JobCalls.PromoteJob(standby.job(), true)));
    }

    @Test
    void aStandbysHoldShowsThatTheWholeShareHasGoneBack() {
        Map<String, byte[]> snapshot = Map.copyOf(destination.files());
        cluster.completed(cluster.startIncremental());
        TestCluster standby = anotherCluster("b", 1);
        standby.untilWaitingFor(standby.startStandby(), "next backup");
        goBackTo(snapshot);
        pass(70);
        TestCluster other = anotherCluster("c", 1);

        assertThatThrownBy(() -> other.completed(other.startRestore(NEWEST, "")))
                .hasMessageContaining(REFUSAL);
    }

    @Test
    void aNewClusterRestoresWhatADeletionHasLeft() {
        archive.deletions().delete(Set.of(archive.list().getLast().id()), Long.MAX_VALUE, Runnable::run);
        TestCluster other = anotherCluster("b", 1);

        assertThat(other.completed(other.startRestore(NEWEST, "")).asOf()).isEqualTo(full);
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
    }

    @Test
    void aDeletionThatHadToBeRepeatedIsNoLoss() {
        String newest = archive.list().getLast().id();
        destination.beforeEachCall((operation, name) -> {
            if (operation == MemoryDestination.Operation.DELETE && name.equals(Layout.manifestOf(newest))) {
                throw MemoryDestination.outage();
            }
        });
        assertThatThrownBy(() -> archive.deletions().delete(Set.of(newest), Long.MAX_VALUE, Runnable::run))
                .hasMessageContaining("unavailable");
        destination.beforeEachCall(MemoryDestination.Fault.NONE);
        archive.deletions().delete(Set.of(newest), Long.MAX_VALUE, Runnable::run);

        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
        assertThat(archive.state(null, null, false).chain().asOf()).isEqualTo(full);
    }

    @Test
    void aDrillOfTheNewestStateNoticesTheLoss() {
        loseLaterFiles(false);
        String owner = archive.list().getLast().clusterId();

        assertThatThrownBy(() -> archive.states().toDrill(null, owner)).hasMessageContaining(REFUSAL);
        assertThat(archive.states().toDrill(full, owner).asOf()).isEqualTo(full);
    }

    @Test
    void aNewClusterNoticesAShareThatHasGoneBackWithoutAnyWitness() {
        Map<String, byte[]> snapshot = Map.copyOf(destination.files());
        cluster.completed(cluster.startIncremental());
        goBackTo(snapshot);
        TestCluster other = anotherCluster("b", 3);

        Throwable refusal = catchThrowable(() -> other.completed(other.startRestore(NEWEST, "")));

        KnownIssue.expectedToFail(
                "a refusal", () -> assertThat(refusal).as("a refusal").isNotNull());
    }

    private void goBackTo(Map<String, byte[]> snapshot) {
        destination.files().clear();
        destination.files().putAll(snapshot);
    }

    /** Only the later files have the keys' third values. The schedule is then dropped or paused. */
    private void saveRounds(boolean dropped) {
        cluster.call(new ScheduleCalls.CreateSchedule(
                1, TestCluster.URI, null, "0 0 29 2 *", "0 30 * * * *", 0, false, true, Pace.USUAL, false));
        pass(20);
        earlierFiles = Set.copyOf(destination.files().keySet());
        cluster.load(10, 3);
        pass(10);
        if (dropped) {
            cluster.call(new ScheduleCalls.DropSchedule(1));
        } else {
            cluster.call(new ScheduleCalls.PauseSchedule(1));
        }
        pass(5);
    }

    private JobInfo startReplaceFromCopy(long asOf) {
        return cluster.call(new JobCalls.ReplaceKeys(
                new JobCalls.StartRestore(cluster.newRequestId(), "/copy", null, asOf, Key.of("key/"))));
    }

    private void loseLaterFiles(boolean dataStays) {
        destination
                .files()
                .keySet()
                .removeIf(name -> !earlierFiles.contains(name) && !(dataStays && name.startsWith(Layout.DATA)));
    }
}
