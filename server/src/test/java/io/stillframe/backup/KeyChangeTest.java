package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.Archive;
import io.stillframe.archive.History;
import io.stillframe.archive.MixedCollections;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.MemoryDestination.Operation;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.RoundId;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.ChangeKey;
import io.stillframe.backup.api.ScheduleCalls.CreateSchedule;
import io.stillframe.protocol.Key;
import io.stillframe.sim.Simulator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of key, at any moment and with any answer lost, costs no moment. The retention is shorter than any pause. */
class KeyChangeTest {
    private static final String NEVER = "0 0 29 2 *";
    private static final String COPY = "/copy";

    private final Simulator simulator = new Simulator(1);
    private final MemoryDestination destination = new MemoryDestination();
    private final MemoryDestination copy = new MemoryDestination();
    private final Archive listing = new Archive(destination.withoutFaults(), null);
    private final TestCluster cluster =
            new TestCluster(simulator, "a", 1, uri -> uri.equals(COPY) ? copy : destination);
    private String oldKey;
    private String newKey;

    @BeforeEach
    void load(@TempDir Path folder) throws IOException {
        oldKey = Files.writeString(folder.resolve("old"), "a".repeat(64)).toString();
        newKey = Files.writeString(folder.resolve("new"), "b".repeat(64)).toString();
        cluster.set("history.retention", "2s");
        cluster.load(20, 400);
    }

    static Stream<Arguments> moments() {
        return IntStream.iterate(0, call -> call < 60, call -> call + 4)
                .boxed()
                .flatMap(call -> Stream.of(
                        Arguments.of(true, false, call),
                        Arguments.of(false, false, call + 1),
                        Arguments.of(true, true, call + 2),
                        Arguments.of(false, true, call + 3)));
    }

    /** The cluster is never told, as when the command's answer from the destination is lost. */
    @ParameterizedTest
    @MethodSource("moments")
    void theScheduleFindsTheNewKeyByItself(boolean first, boolean continuous, int call) {
        String before = first ? null : oldKey;
        begin(before, continuous);
        cluster.load(20, 400);
        String clusterId = cluster.status().clusterId();
        AtomicInteger left = new AtomicInteger(call);
        destination.beforeEachCall((_, _) -> {
            if (left.getAndDecrement() != 0) {
                return;
            }
            if (first) {
                MixedCollections.giveFirstKey(destination.withoutFaults(), newKey);
            } else {
                with(before).ownership().changeKey(clusterId, key(newKey), newKey, new Random(1));
            }
        });

        pass(60);

        assertGoesOnWith(newKey);
        if (!first) {
            assertThat(jobs()).noneMatch(job -> job.state() == JobState.FAILED);
            assertThat(jobs()).filteredOn(job -> job.kind() == JobKind.FULL).hasSize(1);
        }
    }

    @Test
    void statusNamesAChangeOfKeyAlsoUnderTheNextLeader() {
        TestCluster three = new TestCluster(simulator, "b", 3, destination);
        three.call(new CreateSchedule(1, URI, oldKey, NEVER, "*/10 * * * * *", 0, false, false, Pace.USUAL, false));
        pass(20);
        assertThat(three.status().warnings()).isEmpty();

        three.call(new ChangeKey(URI, oldKey, newKey));
        pass(5);
        TestNode leader = three.coordinator();
        leader.cutPower();
        leader.start();
        pass(30);

        assertThat(three.status().warnings())
                .anyMatch(warning -> warning.contains(
                        "from " + key(oldKey).id() + " to " + key(newKey).id()));
    }

    @Test
    void theFirstKeyFailsARunningIncrementalAndKeepsItsHistory() {
        begin(null, false);
        cluster.load(100, 400);
        cluster.set("export.rate", "1KiB");
        pass(10);

        MixedCollections.giveFirstKey(destination.withoutFaults(), newKey);
        cluster.set("export.rate", "unlimited");
        pass(40);

        assertThat(jobs()).anyMatch(job -> job.state() == JobState.FAILED);
        assertGoesOnWith(newKey);
    }

    @Test
    void theMomentsOfABackupThatIsDeletedDuringTheFirstEncryptedFullAreSavedAgain() {
        cluster.set("history.retention", "30s");
        begin(null, false);
        cluster.call(new ScheduleCalls.PauseSchedule(1));
        cluster.load(400, 400);
        cluster.set("export.rate", "1KiB");
        MixedCollections.giveFirstKey(destination.withoutFaults(), newKey);
        cluster.call(new ScheduleCalls.ResumeSchedule(1, false));
        pass(12);

        with(newKey).deletions().delete(Set.of(listing.list().getLast().id()), now(), Runnable::run);
        cluster.call(new ScheduleCalls.ResumeSchedule(1, false));
        pass(40);
        cluster.set("export.rate", "unlimited");
        while (jobs().stream().anyMatch(job -> job.state() == JobState.RUNNING)) {
            simulator.runFor(Duration.ofMillis(1));
        }
        // So that no survey can put the hold right in time.
        destination.beforeEachCall((_, _) -> {
            throw MemoryDestination.outage();
        });
        pass(5);
        destination.beforeEachCall(MemoryDestination.Fault.NONE);
        pass(40);

        assertGoesOnWith(newKey);
    }

    @Test
    void aPauseAndAFullByHandAfterTheFirstKeyLeaveNoGap() {
        begin(null, false);
        cluster.call(new ScheduleCalls.PauseSchedule(1));
        MixedCollections.giveFirstKey(destination.withoutFaults(), newKey);
        pass(40);

        cluster.completed(cluster.call(new JobCalls.CreateBackup(9, URI, newKey, false, JobCalls.NEWEST, false)));
        cluster.call(new ScheduleCalls.ResumeSchedule(1, false));
        pass(40);

        assertGoesOnWith(newKey);
    }

    @Test
    void aScheduleMendsACollectionWhoseEncryptedIncrementalsFollowAPlainChain() {
        begin(null, false);
        cluster.call(new ScheduleCalls.PauseSchedule(1));
        MixedCollections.giveFirstKey(destination.withoutFaults(), newKey);
        BackupSummary plain = listing.list().getLast();
        BackupSpec stranded =
                new BackupSpec("stranded", plain.clusterId(), Kind.INCREMENTAL, plain.asOf(), now(), List.of());
        History.backUpExactly(with(newKey), stranded, List.of());

        cluster.call(new ScheduleCalls.ResumeSchedule(1, false));
        pass(40);

        assertGoesOnWith(newKey);
    }

    @Test
    void plainFullsGoOnAgeingOutAfterTheFirstKey() {
        long keepNanos = Duration.ofSeconds(60).toNanos();
        cluster.call(new CreateSchedule(1, URI, null, "*/5 * * * * *", null, keepNanos));
        pass(65);

        MixedCollections.giveFirstKey(destination.withoutFaults(), newKey);
        pass(40);

        BackupSummary oldest = listing.list().getFirst();
        assertThat(oldest.encrypted()).isFalse();
        assertThat(Duration.ofNanos(now() - oldest.asOf())).isBetween(Duration.ofSeconds(60), Duration.ofSeconds(80));
        assertThat(listing.list().getLast().encrypted()).isTrue();
        assertThat(cluster.status().warnings()).noneMatch(warning -> warning.contains("delete"));
    }

    @Test
    void thePlainFilesOfARoundThatTheFirstKeyCutShortAreNamedAndCanBeDeleted() {
        String round = cutARoundShortByTheFirstKey();

        assertThat(with(newKey).verify(null, Runnable::run).withoutManifest()).contains(round);
        assertThat(with(newKey).deletions().unfinished()).contains(round);
        with(newKey).deletions().deleteUnfinished(round);

        assertThat(destination.files().keySet()).noneMatch(name -> name.startsWith("data/" + round));
        assertGoesOnWith(newKey);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void plainFilesOfAnUnfinishedRoundGoByThemselvesAfterThePlainBackups(boolean scheduled) {
        String round = cutARoundShortByTheFirstKey();
        History history = History.random(1, 100, 20);
        history.export(with(newKey), "still-running", history.stateAt(100));
        if (!scheduled) {
            cluster.call(new ScheduleCalls.DropSchedule(1));
            pass(30);
        }
        Set<String> plain = listing.list().stream()
                .filter(backup -> !backup.encrypted())
                .map(backup -> backup.id())
                .collect(Collectors.toSet());
        with(newKey).deletions().delete(plain, now(), Runnable::run);

        if (!scheduled) {
            cluster.completed(cluster.call(new JobCalls.CreateBackup(100, URI, newKey, false, JobCalls.NEWEST, false)));
        }
        pass(60);

        assertThat(with(newKey).deletions().unfinished()).doesNotContain(round).contains("still-running");
        assertThat(with(newKey).verify(null, Runnable::run).problems()).isEmpty();
    }

    private String cutARoundShortByTheFirstKey() {
        begin(null, true);
        cluster.load(20, 400);
        List<String> uploaded = new ArrayList<>();
        destination.beforeEachCall((operation, name) -> {
            if (uploaded.isEmpty() && operation == Operation.PUT && name.matches("data/.*-round.*\\.data")) {
                uploaded.add(name);
                MixedCollections.giveFirstKey(destination.withoutFaults(), newKey);
            }
        });
        pass(60);
        assertThat(destination.files()).containsKey(uploaded.getFirst());
        return Path.of(uploaded.getFirst()).getName(1).toString();
    }

    @Test
    void aRestoreOfRoundsOutlastsItsSourcesChangeOfKeyAndThenLetsThemGo() {
        TestCluster target = new TestCluster(simulator, "b", 1, destination);
        target.set("restore.rate", "1KiB");
        begin(oldKey, true);
        cluster.load(100, 400);
        pass(4);
        JobInfo restore = target.call(new JobCalls.StartRestore(1, URI, oldKey, JobCalls.NEWEST, Key.EMPTY));
        long moment = target.untilWaitingFor(restore, "restore.rate").asOf();
        target.call(new JobCalls.PauseJob(restore.job()));
        assertThat(listing.list()).anyMatch(backup -> RoundId.isRound(backup.id()) && backup.asOf() == moment);

        cluster.call(new ScheduleCalls.ChangeKey(URI, oldKey, newKey));
        cluster.load(100, 300);
        pass(90);
        target.call(new JobCalls.ResumeJob(restore.job()));
        target.hurry(restore);

        assertThat(target.contents()).hasSize(100).isEqualTo(cluster.acknowledged.contentsAt(moment));
        pass(60);
        assertThat(listing.list()).noneMatch(backup -> RoundId.isRound(backup.id()) && backup.asOf() <= moment);
    }

    @Test
    void changingACopysKeyLeavesTheScheduleAlone() {
        begin(oldKey, false);
        copy.files().putAll(destination.files());

        cluster.call(new ScheduleCalls.ChangeKey(COPY, oldKey, newKey));
        pass(30);

        assertGoesOnWith(oldKey);
    }

    @Test
    void aCancelledJobsFilesGoEvenIfItsKeyFileHasGone() throws IOException {
        cluster.load(100, 400);
        cluster.set("export.rate", "1KiB");
        JobInfo job = cluster.call(new JobCalls.CreateBackup(9, URI, oldKey, false, JobCalls.NEWEST, false));
        cluster.untilWaitingFor(job, "export.rate");

        cluster.call(new JobCalls.CancelJob(job.job()));
        Files.delete(Path.of(oldKey));
        pass(30);

        assertThat(listing.deletions().unfinished()).isEmpty();
    }

    @Test
    void aPlainCollectionIsRefusedAKeyAndItsScheduleGoesOn() {
        begin(null, true);

        assertThatThrownBy(() -> cluster.call(new ScheduleCalls.ChangeKey(URI, null, newKey)))
                .hasMessageContaining("back up to a new collection");
        assertThatThrownBy(() -> cluster.call(new ScheduleCalls.ChangeKey(URI, oldKey, newKey)))
                .hasMessageContaining("back up to a new collection");
        assertThatThrownBy(() -> cluster.call(new JobCalls.CreateBackup(9, URI, newKey, false, JobCalls.NEWEST, false)))
                .hasMessageContaining("back up to a new collection");
        pass(20);

        assertThat(listing.list()).noneMatch(BackupSummary::encrypted);
        assertThat(listing.list().getLast().asOf())
                .isGreaterThan(now() - Duration.ofSeconds(10).toNanos());
    }

    /** Returns just after an incremental. */
    private void begin(@Nullable String keyFile, boolean continuous) {
        cluster.call(
                new CreateSchedule(1, URI, keyFile, NEVER, "*/10 * * * * *", 0, false, continuous, Pace.USUAL, false));
        cluster.until(
                JobCalls.ListJobs::new,
                list -> list.jobs().stream()
                        .anyMatch(job -> job.kind() == JobKind.INCREMENTAL && job.state() == JobState.COMPLETE));
        pass(2);
    }

    private void assertGoesOnWith(String keyFile) {
        long recent = now() - Duration.ofSeconds(12).toNanos();
        assertThat(listing.contents().restorable()).singleElement().matches(period -> period.to() > recent);
        assertThat(listing.list().getLast().keyId()).isEqualTo(key(keyFile).id());
        assertThat(History.restore(with(keyFile), null)).isEqualTo(cluster.acknowledged.stateAt(recent));
        assertThat(with(keyFile).verify(null, Runnable::run).problems()).isEmpty();
    }

    private Archive with(@Nullable String keyFile) {
        return new Archive(destination.withoutFaults(), keyFile == null ? null : key(keyFile));
    }

    private static EncryptionKey key(String file) {
        return EncryptionKey.read(Path.of(file));
    }

    private List<JobInfo> jobs() {
        return cluster.call(new JobCalls.ListJobs()).jobs();
    }

    private long now() {
        return cluster.await(cluster.client::now);
    }

    private void pass(int seconds) {
        simulator.runFor(Duration.ofSeconds(seconds));
    }
}
