package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stillframe.KnownIssue;
import io.stillframe.archive.destination.Layout;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.protocol.Key;
import java.util.List;
import java.util.Set;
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

    @Test
    void alsoIfTheyWereRounds() {
        cluster.call(new ScheduleCalls.CreateSchedule(
                1, TestCluster.URI, null, "0 0 29 2 *", "0 30 * * * *", 0, false, true, Pace.USUAL, false));
        pass(20);
        earlierFiles = Set.copyOf(destination.files().keySet());
        cluster.load(10, 3);
        pass(10);
        cluster.call(new ScheduleCalls.PauseSchedule(1));
        pass(5);
        loseLaterFiles(true);

        Throwable refusal = catchThrowable(() -> cluster.startReplace(NEWEST, "key/"));

        KnownIssue.expectedToFail(
                "a refusal", () -> assertThat(refusal).as("a refusal").isNotNull());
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
    void norIsOneThatAnOlderCopyElsewhereLacks() {
        loseLaterFiles(false);

        JobInfo rollback = cluster.call(new JobCalls.ReplaceKeys(
                new JobCalls.StartRestore(cluster.newRequestId(), "/copy", null, NEWEST, Key.of("key/"))));

        assertThat(cluster.completed(rollback).asOf()).isEqualTo(full);
    }

    @Test
    void aNewClusterDoesNotTakeTheEarlierStateForTheNewest() {
        loseLaterFiles(false);
        TestCluster other = anotherCluster("b", 3);

        Throwable refusal = catchThrowable(() -> other.completed(other.startRestore(NEWEST, "")));

        KnownIssue.expectedToFail(
                "a refusal", () -> assertThat(refusal).as("a refusal").isNotNull());
    }

    private void loseLaterFiles(boolean dataStays) {
        destination
                .files()
                .keySet()
                .removeIf(name -> !earlierFiles.contains(name) && !(dataStays && name.startsWith(Layout.DATA)));
    }
}
