package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.History;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Version;
import io.stillframe.range.state.FenceToken;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Continuous backup keeps its promise beside restores whose rows take many rounds' time to export. */
class LargeLoadTest extends ClusterFixture {
    private static final String SAVING = "continuous backup to save its rows";

    private long filled;

    @BeforeEach
    void fillAndSchedule() {
        cluster.write(keysOf("a/"), 2_000);
        cluster.write(keysOf("b/"), 2_000);
        cluster.call(new ScheduleCalls.CreateSchedule(
                99, TestCluster.URI, null, "@yearly", "0 */10 * * * *", 0, false, true, Pace.USUAL, false));
        pass(15);
        filled = now();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void otherKeysAreSavedThroughoutTwoAtOnceAndEachAppearsWhole(boolean replace) {
        spoil(replace ? 10 : -1);
        List<Version> before = cluster.contents();
        List<JobInfo> jobs = List.of(start("a/", replace), start("b/", replace));

        while (!jobs.stream().allMatch(job -> cluster.show(job).state().isFinal())) {
            assertAWriteIsSavedInTime();
        }
        jobs.forEach(cluster::completed);
        assertTheClusterIsSavedInTime();

        assertThat(openings()).hasSize(2);
        assertThat(restoredKeysAt(openings().getFirst().asOf() - 1)).isEqualTo(before);
        assertThat(restoredKeysAt(openings().getLast().asOf())).isEqualTo(restoredKeysAt(filled));
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
    }

    @Test
    void oneThatIsCancelledMeanwhileLeavesNothingInTheCollection() {
        JobInfo job = startUntilPartlySaved();

        cluster.call(new JobCalls.CancelJob(job.job()));

        assertThat(cluster.ended(job).state()).isEqualTo(JobState.CANCELLED);
        assertTheClusterIsSavedInTime();
        pass(660);
        assertThat(openings()).isEmpty();
        assertThat(archive.deletions().unfinished()).noneMatch(id -> id.contains("-load"));
    }

    @Test
    void aNewCoordinatorSavesTheRowsAgain() {
        JobInfo job = startUntilPartlySaved();

        TestNode coordinator = cluster.coordinator();
        coordinator.cutPower();
        coordinator.start();

        cluster.completed(job);
        assertTheClusterIsSavedInTime();
    }

    @Test
    void keysDoNotStayClosedForADestinationThatIsDown() {
        JobInfo job = startUntilPartlySaved();

        beginOutage();
        pass(40);

        assertThat(cluster.show(job).state()).isEqualTo(JobState.COMPLETE);
        endOutage();
        catchUp();
    }

    @Test
    void keysDoNotStayClosedForAnExportThatHangsWhileRoundsGoOn() {
        JobInfo job = startUntilPartlySaved();
        cluster.call(new JobCalls.PauseJob(job.job()));
        long paused = now();
        simulator.runUntil(() -> archive.list().getLast().asOf() > paused, Duration.ofSeconds(10));
        simulator.runFor(Duration.ofMillis(500));

        cluster.coordinator().hang("backup-coordinator");
        cluster.call(new JobCalls.ResumeJob(job.job()));
        pass(1);
        cluster.coordinator().hangNoMore();
        assertAWriteIsSavedInTime();
        assertAWriteIsSavedInTime();
        assertThat(cluster.show(job).waitingFor()).contains(SAVING);
        pass(12);

        assertThat(cluster.show(job).state()).isEqualTo(JobState.COMPLETE);
        catchUp();
    }

    @Test
    void aRollbackThatMayHoldNoMoreHistoryOpensItsKeysAndDoesNotFail() {
        spoil(10);
        JobInfo job = cluster.untilWaitingFor(start("a/", true), SAVING);
        pass(5);

        cluster.set("history.max-hold", "5s");
        pass(3);
        cluster.set("history.max-hold", "48h");

        assertThat(cluster.show(job).state()).isEqualTo(JobState.COMPLETE);
        catchUp();
        assertThat(openings()).isEmpty();
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
    }

    @Test
    void aJobThatIsPausedAndResumedMeanwhileIsSavedWhole() {
        JobInfo job = startUntilPartlySaved();

        cluster.call(new JobCalls.PauseJob(job.job()));
        cluster.call(new JobCalls.ResumeJob(job.job()));

        cluster.completed(job);
        assertTheClusterIsSavedInTime();
    }

    @Test
    void droppingTheScheduleOpensTheKeys() {
        JobInfo job = startUntilPartlySaved();

        cluster.call(new ScheduleCalls.DropSchedule(1));
        pass(2);

        assertThat(cluster.show(job).state()).isEqualTo(JobState.COMPLETE);
    }

    @Test
    void droppingTheScheduleDeletesTheRowsThatItHadExported() {
        startUntilPartlySaved();

        cluster.call(new ScheduleCalls.DropSchedule(1));
        pass(15);

        assertThat(archive.deletions().unfinished()).isEmpty();
    }

    @Test
    void pausingTheScheduleOpensTheKeys() {
        JobInfo job = startUntilPartlySaved();

        cluster.call(new ScheduleCalls.PauseSchedule(1));
        pass(2);

        assertThat(cluster.show(job).state()).isEqualTo(JobState.COMPLETE);
        cluster.call(new ScheduleCalls.ResumeSchedule(1, false));
        catchUp();
    }

    @Test
    void aLoadThatArrivesAfterItsKeyWasExportedIsSavedToo() {
        JobInfo job = startUntilPartlySaved();
        Version late = new Version(keysOf("a/").getFirst(), 0, new byte[1]);

        cluster.await(() -> cluster.client.send(new Request.Load(FenceToken.ofRound(job.job(), 0), List.of(late))));

        cluster.completed(job);
        assertThat(cluster.contents()).contains(late);
        catchUp();
    }

    private JobInfo startUntilPartlySaved() {
        spoil(-1);
        JobInfo job = cluster.untilWaitingFor(start("a/", false), SAVING);
        pass(10);
        assertThat(archive.deletions().unfinished()).anyMatch(id -> id.contains("-load"));
        return job;
    }

    private void spoil(int valueBytes) {
        cluster.write(keysOf("a/"), valueBytes);
        cluster.write(keysOf("b/"), valueBytes);
        pass(60);
        cluster.set("export.rate", "4KiB");
        cluster.set("restore.rate", "16KiB");
    }

    private JobInfo start(String prefix, boolean replace) {
        return replace ? cluster.startReplace(filled, prefix) : cluster.startRestore(filled, prefix);
    }

    private void catchUp() {
        cluster.set("export.rate", "unlimited");
        pass(10);
        assertTheClusterIsSavedInTime();
    }

    private void assertTheClusterIsSavedInTime() {
        assertThat(savedAt(assertAWriteIsSavedInTime())).isEqualTo(cluster.contents());
    }

    private long assertAWriteIsSavedInTime() {
        cluster.load(1, 10);
        long written = now();
        pass(10);
        assertThat(archive.list().getLast().asOf()).isGreaterThanOrEqualTo(written);
        return written;
    }

    private List<BackupSummary> openings() {
        return archive.list().stream()
                .filter(backup -> backup.id().contains("-load"))
                .toList();
    }

    private List<Version> restoredKeysAt(long time) {
        return savedAt(time).stream()
                .filter(row -> !row.key().equals(TestCluster.key(0)))
                .toList();
    }

    private List<Version> savedAt(long time) {
        return Acknowledged.withoutTimestamps(History.restore(archive, time));
    }

    private long now() {
        return cluster.await(cluster.client::now);
    }

    private static List<Key> keysOf(String prefix) {
        return IntStream.range(100, 500).mapToObj(n -> Key.of(prefix + n)).toList();
    }
}
