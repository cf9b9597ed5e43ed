package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.format.BackupSummary;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleOptions;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Which of a former owner's backups the schedule that came from it deletes. */
class InheritedPruningTest extends ClusterFixture {
    private static final Duration KEEP = Duration.ofSeconds(60);
    private static final int UNTIL_ALL_HAS_AGED = 150;

    private final TestCluster first = cluster;
    private final String firstId = first.status().clusterId();
    private final SwitchoverCommand switchover = new SwitchoverCommand(simulator);

    @Test
    void thoseThatAreTheSuccessorsPastAgeOut() {
        schedule(KEEP);
        writeAndSave();

        failOver("b", NEWEST);
        resume();
        pass(UNTIL_ALL_HAS_AGED);

        assertThat(archive.list()).extracting(BackupSummary::clusterId).doesNotContain(firstId);
    }

    @Test
    void soTheyDoAfterASwitchover() {
        schedule(KEEP);
        TestCluster standby = newStandby();
        cluster.write(List.of(key(1)), 20);
        switchover.run(first, standby);
        pass(UNTIL_ALL_HAS_AGED);

        assertThat(archive.list()).extracting(BackupSummary::clusterId).doesNotContain(firstId);
    }

    @Test
    void writesThatTheSuccessorLacksStay() {
        schedule(KEEP);
        long fork = writeAndSave();
        long dropped = writeAndSave();

        failOver("b", fork);
        resume();
        pass(UNTIL_ALL_HAS_AGED);

        assertFirstRestores(dropped);
    }

    @Test
    void aShorterRetentionDoesNotReachThemByWayOfASecondFailover() {
        schedule(Duration.ofDays(35));
        long moment = writeAndSave();
        failOver("b", NEWEST);
        cluster.call(new ScheduleCalls.DropSchedule(1));
        schedule(KEEP);

        failOver("c", NEWEST);
        resume();
        pass(UNTIL_ALL_HAS_AGED);

        assertFirstRestores(moment);
    }

    @Test
    void norByWayOfASwitchoverBackToTheirCluster() {
        schedule(Duration.ofDays(35));
        long moment = writeAndSave();
        TestCluster standby = newStandby();
        switchover.run(first, standby);
        cluster = standby;
        cluster.call(new ScheduleCalls.DropSchedule(1));
        schedule(KEEP);

        switchover.run(standby, first);
        pass(UNTIL_ALL_HAS_AGED);
        assertFirstRestores(moment);

        switchover.run(first, standby);
        pass(UNTIL_ALL_HAS_AGED);
        assertFirstRestores(moment);
    }

    @Test
    void statusNamesTheOwnBackupsThatAShorterRetentionSparesAfterTheWayBack() {
        schedule(Duration.ofDays(35));
        TestCluster standby = newStandby();
        switchover.run(first, standby);
        long back = switchover.run(standby, first).asOf();
        long schedule = first.call(new ScheduleCalls.ListSchedules())
                .schedules()
                .getFirst()
                .schedule();
        first.call(new ScheduleCalls.AlterSchedule(
                schedule, Json.MAPPER.createObjectNode().put("keep_nanos", KEEP.toNanos())));
        pass(UNTIL_ALL_HAS_AGED + 60);
        assertThat(first.status().warnings())
                .anyMatch(warning -> warning.contains("past --keep") && warning.contains("backup delete"));

        Set<String> earlier = archive.list().stream()
                .filter(backup -> backup.asOf() < back || !backup.clusterId().equals(firstId))
                .map(BackupSummary::id)
                .collect(Collectors.toSet());
        archive.deletions().delete(earlier, Long.MAX_VALUE, Runnable::run);
        pass(45);
        assertThat(first.status().warnings()).noneMatch(warning -> warning.contains("past --keep"));
    }

    @Test
    void underOneRetentionAllAgesOutAfterTheWayBack() {
        schedule(KEEP);
        TestCluster standby = newStandby();
        cluster.write(List.of(key(1)), 20);
        switchover.run(first, standby);
        long back = switchover.run(standby, first).asOf();
        pass(UNTIL_ALL_HAS_AGED);

        assertThat(archive.list()).allMatch(backup -> backup.asOf() > back && !backup.borrows());
    }

    @Test
    void aFormerOwnersEarlierTenureAgesOutAlthoughItsLastIsGone() {
        schedule(KEEP);
        TestCluster standby = newStandby();
        switchover.run(first, standby);
        pass(25);
        String pinned = archive.list().stream()
                .filter(full -> !full.clusterId().equals(firstId) && full.startsChain() && !full.borrows())
                .findFirst()
                .orElseThrow()
                .id();
        archive.deletions().pins().pin(pinned, null);
        switchover.run(standby, first);
        switchover.run(first, standby);
        switchover.run(standby, first);
        pass(UNTIL_ALL_HAS_AGED);

        archive.deletions().pins().unpin(pinned);
        pass(45);

        assertThat(archive.list()).extracting(BackupSummary::clusterId).containsOnly(firstId);
    }

    @Test
    void aThirdStandbyWhoseHoldHasEndedGoesOnFromTheSuccessorsFull() {
        schedule(KEEP);
        TestCluster third = anotherCluster("c", 1);
        JobInfo job = third.untilWaitingFor(third.startStandby(), "next backup");
        third.call(new JobCalls.PauseJob(job.job()));
        writeAndSave();
        long fork = switchover.run(first, newStandby()).asOf();
        destination.beforeEachCall((_, _) -> destination.files().keySet().removeIf(name -> name.startsWith("holds/")));
        pass(UNTIL_ALL_HAS_AGED);

        third.call(new JobCalls.ResumeJob(job.job()));
        pass(30);

        assertThat(third.show(job).asOf()).as("the standby's time").isGreaterThan(fork);
        assertThat(third.status().warnings()).noneMatch(warning -> warning.contains("stays at"));
    }

    @Test
    void anOutageOfTheirClusterDoesNotAgeThem() {
        schedule(Duration.ofMinutes(5));
        long moment = writeAndSave();
        first.nodes.forEach(TestNode::cutPower);
        pass(300);
        first.nodes.forEach(TestNode::start);
        pass(45);
        failOver("b", NEWEST);
        resume();

        pass(45);

        assertFirstRestores(moment);
    }

    @Test
    void theTimeUntilTheRecoveryDoesNotAgeThem() {
        schedule(KEEP);
        long moment = writeAndSave();
        first.nodes.forEach(TestNode::cutPower);
        pass(3_600);

        failOver("b", NEWEST);
        resume();
        pass(20);

        assertFirstRestores(moment);
    }

    private void schedule(Duration keep) {
        ScheduleOptions options = ScheduleOptions.DEFAULTS.with(Json.MAPPER
                .createObjectNode()
                .put("full", "*/20 * * * * *")
                .put("continuous", true)
                .put("keep_nanos", keep.toNanos()));
        cluster.call(new ScheduleCalls.AddSchedule(cluster.newRequestId(), URI, true, options));
        pass(25);
    }

    private TestCluster newStandby() {
        TestCluster standby = anotherCluster("b", 1);
        standby.until(standby.startStandby(), shown -> shown.lagSeconds() != null);
        return standby;
    }

    /** Gives a time after the write, which a full follows. */
    private long writeAndSave() {
        cluster.write(List.of(key(1)), 20);
        long moment = cluster.await(cluster.client::now);
        pass(25);
        return moment;
    }

    private void failOver(String name, long asOf) {
        cluster.nodes.forEach(TestNode::cutPower);
        cluster = new TestCluster(simulator, name, 1, _ -> destination, Duration.ZERO, new Admin.InitForRestore());
        cluster.completed(cluster.startRestore(asOf, ""));
    }

    private void resume() {
        assertThat(cluster.call(new ScheduleCalls.ResumeSchedule(1, true)).borrowed())
                .isNotNull();
    }

    private void assertFirstRestores(long moment) {
        List<Version> rows = new ArrayList<>();
        archive.liveKeys(archive.chain(moment, firstId), Span.ALL).forEachRemaining(rows::add);
        assertThat(Acknowledged.withoutTimestamps(rows)).isEqualTo(first.acknowledged.contentsAt(moment));
    }
}
