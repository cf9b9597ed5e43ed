package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.MixedCollections;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Kind;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.CreateSchedule;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A collection has one owner and one key, under any name. In these tests every URI leads to the same collection. */
class OwnershipTest extends ClusterFixture {
    private static final String OFTEN = "*/5 * * * * *";
    private static final String NEVER = "0 0 29 2 *";

    @TempDir
    Path folder;

    @BeforeEach
    void load() {
        cluster.load(100, 400);
    }

    @Test
    void anotherClusterWritesOnlyAfterATakeOverAndARestoreMustThenChoose() {
        JobInfo own = cluster.completed(cluster.startFull());
        TestCluster other = anotherCluster("b", 1);

        assertThatThrownBy(other::startFull).hasMessageContaining("--take-over");
        assertThatThrownBy(() -> other.call(new CreateSchedule(1, URI, null, OFTEN, null, 0)))
                .hasMessageContaining("--take-over");
        other.completed(takeOver(other));

        assertThatThrownBy(cluster::startIncremental).hasMessageContaining("belongs to another cluster");
        assertThatThrownBy(() -> other.startRestore(NEWEST, "")).hasMessageContaining("--cluster");
        String source = archive.manifest(own.id()).clusterId();
        other.completed(other.call(new JobCalls.StartRestore(99, URI, null, NEWEST, Key.EMPTY, source)));
        assertThat(other.contents()).isEqualTo(cluster.contents());
    }

    @ParameterizedTest
    @ValueSource(strings = {"busy", "idle", "exporting"})
    void anOwnerThatIsAtWorkKeepsItsCollectionUntilItDies(String state) {
        TestCluster other = anotherCluster("b", 1);
        if (state.equals("exporting")) {
            // Enough to outlast three watches.
            cluster.load(100, 2_000);
            cluster.splitEvery(100, 4);
            startSlowFull();
        } else {
            cluster.call(new CreateSchedule(1, URI, null, NEVER, null, 0, false, true, Pace.USUAL, false));
            simulator.runFor(Duration.ofSeconds(30));
        }
        Call<?> schedule = new CreateSchedule(1, URI, null, NEVER, null, 0, true, false, Pace.USUAL, false);
        Call<?> backup = new JobCalls.CreateBackup(7, URI, null, false, NEWEST, false, true, Pace.USUAL, false);

        for (Call<?> call : List.of(schedule, backup, schedule)) {
            if (state.equals("busy")) {
                cluster.load(1, 10);
            }
            assertThatThrownBy(() -> other.call(call)).hasMessageContaining("--force");
        }
        assertThat(archive.ownership().successorOf(cluster.status().clusterId()))
                .isEmpty();

        cluster.nodes.forEach(TestNode::cutPower);
        other.call(schedule);
        assertThat(archive.ownership().successorOf(other.status().clusterId())).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void aSlowExportIsSeenWheneverTheWatchBegins(int secondsIntoIt) {
        TestCluster other = anotherCluster("b", 1);
        cluster.splitEvery(100, 4);
        startSlowFull();
        pass(secondsIntoIt);
        Call<?> backup = new JobCalls.CreateBackup(7, URI, null, false, NEWEST, false, true, Pace.USUAL, false);

        assertThatThrownBy(() -> other.call(backup)).hasMessageContaining("--force");
    }

    @Test
    void aBackupThatWasRunningAtATakeOverFails() {
        JobInfo slow = startSlowFull();
        TestCluster other = anotherCluster("b", 1);
        JobInfo taken = other.completed(takeOver(other));

        cluster.set("export.rate", "unlimited");

        assertThat(cluster.ended(slow).error()).contains("took the collection over");
        assertThat(archive.list()).extracting(BackupSummary::id).containsExactly(taken.id());
    }

    /** The store gets the former owner's manifest only after the take-over, as if its upload had been slow. */
    @Test
    void aManifestThatWasOnItsWayAtATakeOverIsTurnedAway() {
        TestCluster other = anotherCluster("b", 1);
        JobInfo slow = startSlowFull();
        JobInfo taken = other.completed(takeOver(other));
        // The former owner makes all of its checks against the identity from before.
        String newIdentity = "identity/0000000002";
        byte[] hidden = destination.files().remove(newIdentity);

        cluster.set("export.rate", "unlimited");

        assertThat(cluster.ended(slow).error()).contains("took the collection over");
        destination.files().put(newIdentity, hidden);
        assertThat(archive.list()).extracting(BackupSummary::id).containsExactly(taken.id());
        assertThat(archive.deletions().unfinished()).hasSize(1);
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
    }

    @Test
    void repeatingATakeOverSparesTheOwnersRunningBackup() {
        JobInfo slow = startSlowFull();

        cluster.call(new CreateSchedule(1, URI, null, "@yearly", null, 0, true, false, Pace.USUAL, false));

        assertExact(cluster.hurry(slow));
    }

    @Test
    void aBackupThatLostAFileFailsAndIsNeverListed() {
        cluster.splitEvery(100, 10);
        JobInfo slow = startSlowFull();
        cluster.until(slow, job -> job.doneBytes() > 0);

        destination.files().keySet().removeIf(name -> name.endsWith(".data"));
        cluster.set("export.rate", "unlimited");

        assertThat(cluster.ended(slow).error()).contains(".data is missing");
        assertThat(archive.list()).isEmpty();
    }

    @Test
    void anIncrementalWhoseParentWasDeletedMeanwhileFailsAndIsNeverListed() {
        JobInfo parent = cluster.completed(cluster.startFull());
        cluster.load(100, 400);
        cluster.set("export.rate", "1KiB");
        JobInfo slow = cluster.untilWaitingFor(cluster.startIncremental(), "export.rate");

        archive.deletions().delete(Set.of(parent.id()), 0, Runnable::run);
        cluster.set("export.rate", "unlimited");

        assertThat(cluster.ended(slow).error()).contains("Take a full backup");
        assertThat(archive.list()).isEmpty();
    }

    @Test
    void aSecondNameGetsNoSecondScheduleAndPruningSparesARestoreUnderIt() {
        cluster.completed(cluster.startFull());
        List<Version> saved = cluster.contents();
        cluster.write(saved.stream().map(Version::key).toList(), -1);
        cluster.set("restore.rate", "1KiB");
        JobInfo restore = cluster.call(new JobCalls.StartRestore(99, "/link", null, NEWEST, Key.of("key/")));
        cluster.call(new JobCalls.PauseJob(restore.job()));

        cluster.call(new CreateSchedule(
                1, URI, null, OFTEN, null, Duration.ofSeconds(5).toNanos()));
        pass(30);
        cluster.call(new JobCalls.ResumeJob(restore.job()));

        cluster.hurry(restore);
        assertThat(cluster.contents()).isEqualTo(saved);
        assertThatThrownBy(() -> cluster.call(new CreateSchedule(2, "/link", null, NEVER, null, 0)))
                .hasMessageContaining("already backs up to");
    }

    @Test
    void anotherClustersRestoreKeepsItsChainWhenALongFullEndsBeneathIt() {
        JobInfo read = cluster.completed(cluster.startFull());
        JobInfo slow = startSlowFull();
        cluster.call(new JobCalls.PauseJob(slow.job()));
        cluster.set("export.rate", "unlimited");
        cluster.load(10, 30);
        cluster.completed(cluster.startIncremental());
        TestCluster other = anotherCluster("b", 1);
        other.set("restore.rate", "1KiB");
        JobInfo restore = other.until(other.startRestore(NEWEST, ""), shown -> shown.doneBytes() > 0);
        other.call(new JobCalls.PauseJob(restore.job()));

        cluster.completed(cluster.call(new JobCalls.ResumeJob(slow.job())));
        cluster.call(new CreateSchedule(
                1, URI, null, OFTEN, null, Duration.ofSeconds(5).toNanos()));
        pass(30);
        other.call(new JobCalls.ResumeJob(restore.job()));

        assertThatThrownBy(() -> archive.deletions().delete(Set.of(read.id()), 0, Runnable::run))
                .hasMessageContaining("is held");
        other.hurry(restore);
        assertThat(other.contents()).isEqualTo(cluster.contents());
    }

    @Test
    void aScheduleGoesOnUnderANewKeyWithoutAFullAndOnlyThatKeyMayWrite() throws IOException {
        Path old = Files.writeString(folder.resolve("old"), "a".repeat(64));
        Path next = Files.writeString(folder.resolve("next"), "b".repeat(64));
        cluster.call(new CreateSchedule(1, URI, old.toString(), NEVER, OFTEN, 0));
        pass(12);

        cluster.call(new ScheduleCalls.ChangeKey(URI, old.toString(), next.toString()));
        cluster.load(10, 30);
        pass(12);

        assertThatThrownBy(cluster::startFull).hasMessageContaining("is encrypted with key");
        assertThatThrownBy(() -> cluster.call(new JobCalls.CreateBackup(99, URI, old.toString(), false, NEWEST, false)))
                .hasMessageContaining("not with the given key");
        assertThat(archive.list())
                .filteredOn(backup -> backup.kind() == Kind.FULL)
                .hasSize(1);
        assertThat(archive.deletions().unfinished()).noneMatch(id -> id.startsWith("key-check"));
        Files.delete(old);
        TestCluster target = anotherCluster("b", 1);
        target.completed(target.call(new JobCalls.StartRestore(1, URI, next.toString(), NEWEST, Key.EMPTY)));
        assertThat(target.contents()).isEqualTo(cluster.contents());
    }

    @Test
    void aPlainBackupThatIsResumedAfterEncryptionBeganWritesNothing() throws IOException {
        Path key = Files.writeString(folder.resolve("key"), "a".repeat(64));
        JobInfo plain = startSlowFull();
        cluster.call(new JobCalls.PauseJob(plain.job()));
        pass(5);
        MixedCollections.giveFirstKey(destination.withoutFaults(), key.toString());
        Set<String> before = Set.copyOf(destination.files().keySet());
        Set<String> seen = new HashSet<>(before);
        destination.beforeEachCall((_, _) -> seen.addAll(destination.files().keySet()));

        cluster.set("export.rate", "unlimited");
        cluster.call(new JobCalls.ResumeJob(plain.job()));

        assertThat(cluster.ended(plain).error()).contains("key changed during the backup");
        assertThat(seen).isEqualTo(before);
    }

    @Test
    void aPlainExportThatIsRunningWhenEncryptionBeginsUploadsNoMore() throws IOException {
        Path key = Files.writeString(folder.resolve("key"), "a".repeat(64));
        JobInfo plain = startSlowFull();
        MixedCollections.giveFirstKey(destination.withoutFaults(), key.toString());
        List<String> written = new ArrayList<>();
        destination.beforeEachCall((operation, name) -> {
            if (operation == MemoryDestination.Operation.PUT) {
                written.add(name);
            }
        });

        cluster.set("export.rate", "unlimited");

        assertThat(cluster.ended(plain).error()).contains("key changed during the backup");
        assertThat(written).isEmpty();
    }

    private JobInfo startSlowFull() {
        cluster.set("export.rate", "1KiB");
        return cluster.untilWaitingFor(cluster.startFull(), "export.rate");
    }

    private static JobInfo takeOver(TestCluster taker) {
        return taker.call(new JobCalls.CreateBackup(
                taker.newRequestId(), URI, null, false, NEWEST, false, true, Pace.USUAL, false, true));
    }
}
