package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.RepairCalls.CutRestore;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.backup.api.RepairCalls.RepairReport;
import io.stillframe.backup.api.RepairCalls.RepairedSpan;
import io.stillframe.backup.api.RepairCalls.Source;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.rpc.FrameKind;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A survivor of a restore's range, or of the metadata group, has missed that restore's end. */
class CompletedRestoreInRepairTest {

    private static final int KEYS = 120;
    private static final int VALUE_BYTES = 10_000;

    private final Simulator simulator = new Simulator(1);
    private final MemoryDestination destination = new MemoryDestination();
    private final Archive archive = new Archive(destination.withoutFaults(), null);
    private TestCluster cluster;
    private List<Version> restored;
    private long full;

    @Test
    void aSurvivorThatHasOnlyMissedTheLiftingOfTheFenceKeepsTheRows() {
        form();
        schedule();
        JobInfo restore = startSlowRestore();
        node(1).cutPower();
        finishAllButTheLifting();
        pass(2);
        awaitBackup();
        assertThat(cluster.show(restore).waitingFor()).isEqualTo("its fence to be lifted");
        Stream.of(2, 3, 5, 6).forEach(id -> node(id).cutPower());
        node(1).start();

        RepairReport report = repair(2, 3, 5, 6);

        assertThat(report.spans()).extracting(RepairedSpan::source).containsOnly(Source.SURVIVOR);
        assertThat(cluster.contents()).hasSize(KEYS).isEqualTo(restored);
        assertThat(cluster.ended(restore).state()).hasToString("unknown");
    }

    @Test
    void theReportNamesARestoreThatHasLostRows() {
        form();
        JobInfo restore = startSlowRestore();
        node(4).cutPower();
        cluster.hurry(restore);
        Stream.of(5, 6).forEach(id -> node(id).cutPower());
        node(4).start();

        RepairReport report = repair(5, 6);

        assertThat(cluster.contents().size()).isLessThan(KEYS);
        assertThat(report.restores()).containsExactly(new CutRestore(restore.job(), Key.of("key/"), Key.of("key0")));
    }

    @Test
    void itDoesNotNameOneThatTheSurvivorSawToItsEnd() {
        form();
        cluster.hurry(startSlowRestore());
        pass(1);
        Stream.of(5, 6).forEach(id -> node(id).cutPower());

        assertThat(repair(5, 6).restores()).isEmpty();
        assertThat(cluster.contents()).isEqualTo(restored);
    }

    @Test
    void itNamesOneThatOnlyTheSurvivorsFenceRemembers() {
        form();
        node(1).cutPower();
        JobInfo restore = startSlowRestore();
        Stream.of(5, 6)
                .forEach(id -> simulator
                        .network()
                        .block(node(id).process().machine(), node(4).process().machine()));
        cluster.hurry(restore);
        Stream.of(2, 3, 5, 6).forEach(id -> node(id).cutPower());
        node(1).start();

        assertThat(repair(2, 3, 5, 6).restores()).extracting(CutRestore::job).containsExactly(restore.job());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theMetadataGroupLearnsFromALiftedFenceThatItsJobCompleted(boolean rangeIsLostToo) {
        form();
        JobInfo restore = startSlowRestore();
        node(1).cutPower();
        cluster.hurry(restore);
        pass(1);
        Integer[] lost = rangeIsLostToo ? new Integer[] {2, 3, 5, 6} : new Integer[] {2, 3};
        Stream.of(lost).forEach(id -> node(id).cutPower());
        node(1).start();

        assertThat(repair(lost).restores()).isEmpty();

        cluster.completed(restore);
        assertThat(cluster.contents()).isEqualTo(restored);
    }

    @Test
    void itLearnsTheSameOfOneThatWasUndone() {
        form();
        JobInfo restore = startSlowRestore();
        node(1).cutPower();
        cluster.ended(cluster.call(new JobCalls.CancelJob(restore.job())));
        Stream.of(2, 3).forEach(id -> node(id).cutPower());
        node(1).start();

        repair(2, 3);

        assertThat(cluster.ended(restore).state()).isEqualTo(JobState.FAILED);
        assertThat(cluster.contents()).isEmpty();
    }

    @Test
    void aRunningRestoreThatTheMetadataGroupForgetsIsNamedAndItsKeysOpenAgain() {
        form();
        node(1).cutPower();
        JobInfo restore = startSlowRestore();
        Stream.of(2, 3).forEach(id -> node(id).cutPower());
        node(1).start();

        RepairReport report = repair(2, 3);

        assertThat(cluster.contents().size()).isLessThan(KEYS);
        assertThat(report.restores()).containsExactly(new CutRestore(restore.job(), Key.of("key/"), Key.of("key0")));
        cluster.hurry(startSlowRestore());
        assertThat(cluster.contents()).isEqualTo(restored);
    }

    @Test
    void noBackupFollowsOneThatLeftOutTheRowsOfAForgottenRestore() {
        form();
        node(1).cutPower();
        JobInfo restore = startSlowRestore();
        cluster.completed(cluster.startIncremental());
        cluster.hurry(restore);
        Stream.of(2, 3).forEach(id -> node(id).cutPower());
        node(1).start();

        repair(2, 3);

        assertThatThrownBy(() -> cluster.completed(cluster.startIncremental())).hasMessageContaining("Take a full");
    }

    @Test
    void aScheduleGoesOnFromAFullAfterAForgottenRestore() {
        form();
        schedule();
        pass(5);
        node(1).cutPower();
        JobInfo restore = startSlowRestore();
        awaitBackup();
        cluster.hurry(restore);
        Stream.of(2, 3).forEach(id -> node(id).cutPower());
        long lostAt = node(4).ranges().now();
        node(1).start();

        repair(2, 3);
        awaitBackup();

        assertThat(archive.list()).anyMatch(backup -> backup.startsChain() && backup.asOf() > lostAt);
        List<Version> saved = new ArrayList<>();
        archive.liveKeys(archive.chain(null), Span.ALL).forEachRemaining(saved::add);
        assertThat(Acknowledged.withoutTimestamps(saved)).hasSize(KEYS).isEqualTo(restored);
    }

    @Test
    void aJobEndsWhoseLiftedFenceIsOnlyInTheLogOfARestartedSurvivor() {
        form();
        JobInfo restore = startSlowRestore();
        node(1).cutPower();
        cluster.hurry(restore);
        Stream.of(2, 3, 4, 5, 6).forEach(id -> node(id).cutPower());
        Stream.of(1, 4).forEach(id -> node(id).start());
        assertThatThrownBy(() -> repair(2, 3, 5, 6)).hasMessageContaining("job cancel");
        cluster.call(new JobCalls.CancelJob(restore.job()));

        repair(2, 3, 5, 6);

        assertThat(cluster.ended(restore).state()).isEqualTo(JobState.UNKNOWN);
        assertThat(cluster.contents()).isEqualTo(restored);
        cluster.completed(cluster.startFull());
        assertThat(archive.liveKeys(archive.chain(null), Span.ALL)).toIterable().hasSize(KEYS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRollbackThatWasCancelledBeforeItsFenceDoesNotRun(boolean rangeIsLostToo) {
        form();
        cluster.load(KEYS / 2, 10);
        List<Version> newer = cluster.contents();
        JobInfo rollback = startRollbackThatNode1SeesPreparing();
        cluster.ended(cluster.call(new JobCalls.CancelJob(rollback.job())));
        destination.beforeEachCall(MemoryDestination.Fault.NONE);
        Integer[] lost = rangeIsLostToo ? new Integer[] {2, 3, 5, 6} : new Integer[] {2, 3};
        Stream.of(lost).forEach(id -> node(id).cutPower());
        node(1).start();

        repair(lost);

        assertThat(cluster.ended(rollback).state()).isEqualTo(JobState.UNKNOWN);
        assertThat(cluster.contents()).isEqualTo(newer);
    }

    @Test
    void aRollbackWhoseFenceNoSurvivorSawDoesNotRunAgain() {
        form();
        JobInfo rollback = startRollbackThatNode1SeesPreparing();
        node(4).cutPower();
        destination.beforeEachCall(MemoryDestination.Fault.NONE);
        cluster.completed(rollback);
        cluster.load(KEYS / 2, 10);
        List<Version> newer = cluster.contents();
        cluster.completed(cluster.startFull());

        repairFromBackupsOnNodes1And4();

        assertThat(cluster.ended(rollback).state()).isEqualTo(JobState.UNKNOWN);
        assertThat(cluster.contents()).isEqualTo(newer);
    }

    @Test
    void aPeriodThatIsSavedAgainStillHidesTheRowsOfAForgottenRestore() {
        form();
        schedule();
        Stream.of(1, 4).forEach(id -> node(id).cutPower());
        JobInfo restore = startSlowRestore();
        long middle = node(5).ranges().now();
        cluster.hurry(restore);
        awaitBackup();
        long lostAt = node(5).ranges().now();

        repairFromBackupsOnNodes1And4();

        cluster.until(
                Admin.GetStatus::new,
                _ -> archive.list().stream()
                        .anyMatch(backup -> backup.firstRestorable() < middle && backup.asOf() > lostAt));
        assertThat(archive.liveKeys(archive.chain(middle), Span.ALL).hasNext()).isFalse();
    }

    @Test
    void itNamesOneThatOnlyAnotherRangeSawEnd() {
        form();
        cluster.splitEvery(KEYS, KEYS / 2);
        cluster.until(
                () -> {
                    Stream.of(5, 6, 1).forEach(id -> cluster.call(new Admin.MoveLease(key(KEYS - 1), id)));
                    return new Admin.ListRanges(key(KEYS - 1));
                },
                list -> list.ranges().getFirst().replicas().equals(List.of(1, 5, 6)));
        pass(5);
        node(1).cutPower();
        JobInfo restore = cluster.completed(cluster.startReplace(full, "key/"));
        pass(2);
        Stream.of(2, 3, 5, 6).forEach(id -> node(id).cutPower());
        node(1).start();

        RepairReport report = repair(2, 3, 5, 6);

        assertThat(cluster.contents()).hasSize(KEYS / 2);
        assertThat(report.restores()).containsExactly(new CutRestore(restore.job(), key(KEYS / 2), Key.EMPTY));
    }

    @Test
    void oneThatNoRemainingReplicaSawLiesInsideTheWindowAndTheReportSaysThatJobsAreUnknown() {
        form();
        pass(2);
        Stream.of(1, 4).forEach(id -> node(id).cutPower());
        cluster.completed(cluster.startReplace(full, "key/"));
        List<Version> rows = cluster.await(() -> cluster.client.scan(Span.ALL, Request.LATEST, 1000))
                .rows();
        Stream.of(2, 3, 5, 6).forEach(id -> node(id).cutPower());
        Stream.of(1, 4).forEach(id -> node(id).start());

        RepairReport report = repair(2, 3, 5, 6);

        RepairedSpan span = report.spans().getFirst();
        assertThat(rows)
                .isNotEmpty()
                .allMatch(row -> span.exactThrough() < row.timestamp() && row.timestamp() <= span.openedAt());
        assertThat(report.notes()).anyMatch(note -> note.contains("import") && note.contains("not listed"));
    }

    @Test
    void itNamesTheKeysOfOneThatOnlyABackupSawRunning() {
        form();
        pass(2);
        Stream.of(1, 4).forEach(id -> node(id).cutPower());
        JobInfo restore = startSlowRestore();
        cluster.completed(cluster.startIncremental());
        cluster.hurry(restore);

        RepairReport report = repairFromBackupsOnNodes1And4();

        assertThat(cluster.contents()).isEmpty();
        assertThat(report.restores())
                .containsExactly(new CutRestore(CutRestore.UNKNOWN_JOB, Key.of("key/"), Key.of("key0")));
    }

    @Test
    void aRunningRollbackWhoseCancelIsLostWaitsForTheOperator() {
        form();
        JobInfo rollback = startSlowRestore();
        node(1).cutPower();
        pass(3);
        Stream.of(4, 5, 6)
                .forEach(id -> node(id).process().pause(Duration.ofSeconds(5).toNanos()));
        Stream.of(2, 3)
                .forEach(from -> Stream.of(4, 5, 6)
                        .forEach(to -> simulator
                                .network()
                                .block(
                                        node(from).process().machine(),
                                        node(to).process().machine())));
        cluster.await(() ->
                cluster.client.call(node(2).address(), new JobCalls.CancelJob(rollback.job()), Duration.ofSeconds(30)));
        Stream.of(2, 3).forEach(id -> node(id).cutPower());
        node(1).start();

        RepairReport report = repair(2, 3);
        cluster.set("restore.rate", "unlimited");
        pass(30);

        assertThat(cluster.show(rollback).state()).isEqualTo(JobState.PAUSED);
        assertThat(report.notes()).anyMatch(note -> note.contains("job cancel"));
        cluster.ended(cluster.call(new JobCalls.CancelJob(rollback.job())));
        assertThat(cluster.contents()).isEmpty();
    }

    /** The destination stays down. */
    private JobInfo startRollbackThatNode1SeesPreparing() {
        destination.beforeEachCall((_, _) -> {
            throw MemoryDestination.outage();
        });
        JobInfo rollback = cluster.startReplace(full, "key/");
        pass(2);
        node(1).cutPower();
        return rollback;
    }

    private RepairReport repairFromBackupsOnNodes1And4() {
        List<Integer> lost = List.of(2, 3, 5, 6);
        lost.forEach(id -> node(id).cutPower());
        Stream.of(1, 4).forEach(id -> node(id).start());
        RepairRanges request = new RepairRanges(lost, TestCluster.URI, null, false, false, true, false);
        return cluster.until(() -> request, report -> report.waitingFor() == null);
    }

    /** The keys are backed up and then deleted. They are on nodes 4 to 6, and the last of those leads. */
    private void form() {
        cluster = new TestCluster(simulator, "a", 6, destination);
        cluster.set("placement.balance", "off");
        cluster.until(
                () -> {
                    Stream.of(4, 5, 6).forEach(id -> cluster.call(new Admin.MoveLease(key(0), id)));
                    return new Admin.ListRanges(key(0));
                },
                list -> list.ranges().getFirst().replicas().equals(List.of(4, 5, 6)));
        assertThat(cluster.status().metaVoters()).containsExactly(1, 2, 3);
        cluster.load(KEYS, VALUE_BYTES);
        restored = cluster.contents();
        full = cluster.completed(cluster.startFull()).asOf();
        cluster.write(IntStream.range(0, KEYS).mapToObj(TestCluster::key).toList(), -1);
    }

    private void schedule() {
        cluster.call(new ScheduleCalls.CreateSchedule(
                1, TestCluster.URI, null, "0 0 29 2 *", "0 30 * * * *", 0, false, true, Pace.USUAL, false));
        awaitBackup();
    }

    private JobInfo startSlowRestore() {
        cluster.set("restore.rate", "16KiB");
        JobInfo restore = cluster.until(cluster.startReplace(full, "key/"), shown -> shown.doneBytes() > 0);
        pass(1);
        return restore;
    }

    /** The coordinator fixes the job's end, and then cannot reach the leaseholder. */
    private void finishAllButTheLifting() {
        pass(5);
        TestNode coordinator = cluster.coordinator();
        AtomicBoolean finishing = new AtomicBoolean();
        simulator
                .network()
                .watchFrames((_, frame) ->
                        finishing.compareAndSet(false, new String(frame, ISO_8859_1).contains(Phase.FINISHING.name())));
        cluster.set("restore.rate", "unlimited");
        simulator.await("the last row", Duration.ofMinutes(1), finishing::get);
        simulator
                .network()
                .block(coordinator.process().machine(), node(6).process().machine());
        // The backups need its links to the followers, so those stay, and only relay nothing.
        byte[] relayRequest = FrameKind.RELAY.start(2).writeVarint(6).toBytes();
        simulator.network().watchFrames((connection, frame) -> {
            if (Arrays.equals(frame, relayRequest)) {
                connection.close();
            }
        });
    }

    private void awaitBackup() {
        long now = node(4).ranges().now();
        cluster.until(Admin.GetStatus::new, _ -> archive.list().getLast().asOf() >= now);
    }

    private RepairReport repair(Integer... lost) {
        RepairRanges request = new RepairRanges(List.of(lost), null, null, false, false, true, false);
        return cluster.until(() -> request, report -> report.waitingFor() == null);
    }

    private TestNode node(int id) {
        return cluster.nodes.stream()
                .filter(node -> node.id() == id)
                .findFirst()
                .orElseThrow();
    }

    private void pass(int seconds) {
        simulator.runFor(Duration.ofSeconds(seconds));
    }
}
