package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.format.BackupSummary;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleOptions;
import io.stillframe.backup.switchover.Switchover;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.SimProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Which of a former owner's backups the schedule that came from it deletes. */
class InheritedPruningTest extends ClusterFixture {
    private static final Duration KEEP = Duration.ofSeconds(60);
    private static final int UNTIL_ALL_HAS_AGED = 150;

    private final TestCluster first = cluster;
    private final String firstId = first.status().clusterId();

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
        TestCluster standby = anotherCluster("b", 1);
        standby.until(standby.startStandby(), shown -> shown.lagSeconds() != null);
        cluster.write(List.of(key(1)), 20);
        SimProcess command = simulator.newMachine("desk").start();
        CompletableFuture<Switchover.Result> switched = Switchover.run(
                command,
                command.newLoop("command"),
                List.of(first.nodes.getFirst().address()),
                List.of(standby.nodes.getFirst().address()),
                _ -> {});
        simulator.await("the switchover", KEEP, switched::isDone);
        Futures.await(switched);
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
