package io.stillframe.backup;

import static io.stillframe.backup.api.JobCalls.NEWEST;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.KnownIssue;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.meta.Admin;
import io.stillframe.meta.DiskUse;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.MetaTable;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.range.state.FenceToken;
import io.stillframe.sim.SimDisk;
import io.stillframe.sim.SimMachine;
import io.stillframe.storage.Store;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Keys are closed while a restore's writes are undone, so that must need little time and no room. */
class UndoingTest extends ClusterFixture {
    private static final Duration HOP = Duration.ofMillis(50);

    @Test
    void aCancelledRollbackOpensItsKeysOnAFullDisk() {
        assertThat(cancelRollbackOn(SimDisk.FULL)).isEqualTo(JobState.CANCELLED);
        assertThat(cluster.contents()).hasSize(200).allMatch(row -> row.value().length < 400);
    }

    @Test
    void alsoOnceItsReserveIsUsedUp() {
        JobState state = cancelRollbackOn(new DiskUse(SimDisk.FULL.totalBytes(), 1 << 20));

        assertThat(state).isEqualTo(JobState.CANCELLED);
        assertThat(cluster.contents()).hasSize(200).allMatch(row -> row.value().length < 400);
    }

    @Test
    void alsoIfTheFollowersFillWhileItWrites() {
        cluster.load(200, 40_000);
        cluster.completed(cluster.startFull());
        cluster.load(200, 1);
        cluster.set("restore.rate", "400KiB");
        JobInfo job = cluster.until(cluster.startReplace(NEWEST, "key/"), shown -> shown.doneBytes() > 0);
        int leader = cluster.call(new Admin.ListRanges(TestCluster.key(0)))
                .ranges()
                .getFirst()
                .leader();
        // A row is held on its way until both followers have measured their disks. Heartbeats pass, so the lease stays.
        SimMachine ofLeader = cluster.nodes.stream()
                .filter(node -> node.id() == leader)
                .findFirst()
                .orElseThrow()
                .process()
                .machine();
        List<TestNode> followers =
                cluster.nodes.stream().filter(node -> node.id() != leader).toList();
        simulator.network().limitFramesFrom(ofLeader, 20_000);
        // The job's own rows may come from a follower, which stops loading as its disk fills.
        List<Version> rows = List.of(new Version(TestCluster.key(0), 0, new byte[40_000]));
        cluster.client.send(new Request.Load(FenceToken.ofRound(job.job(), 0), rows));
        simulator.runFor(Duration.ofMillis(50));
        followers.forEach(node -> node.disk.use = new DiskUse(SimDisk.FULL.totalBytes(), 1 << 20));
        simulator.runFor(Duration.ofMillis(550));
        simulator.network().heal();

        cluster.call(new JobCalls.CancelJob(job.job()));
        pass(90);

        JobState state = cluster.show(job).state();
        KnownIssue.expectedToFail(
                "the job on full disks",
                () -> assertThat(state).as("the job on full disks").isEqualTo(JobState.CANCELLED));
        cluster.nodes.forEach(node -> node.disk.use = SimDisk.ROOMY);
        assertThat(cluster.ended(job).state()).isEqualTo(JobState.CANCELLED);
        assertThat(cluster.contents()).hasSize(200).allMatch(row -> row.value().length < 400);
    }

    @Test
    void aCancelledRollbackIsInNoBackup() {
        cluster.load(200, 400);
        long first = cluster.completed(cluster.startFull()).asOf();
        cluster.load(200, 1);
        cluster.set("restore.rate", "1KiB");
        JobInfo job = cluster.until(cluster.startReplace(first, "key/"), shown -> shown.doneBytes() > 0);
        assertExact(cluster.completed(cluster.startIncremental()));
        cluster.ended(cluster.call(new JobCalls.CancelJob(job.job())));

        assertThat(cluster.completed(cluster.startIncremental()).versions()).isZero();
        assertExact(cluster.completed(cluster.startFull()));
    }

    @Test
    void aRestoreThatAnEarlierReleaseBeganRevivesNoDeletedKey() {
        JobInfo job = pauseRestoreOverDeletedKeys(cluster);
        pass(5);
        cluster.nodes.forEach(node -> dropOverwrittenDeletes(requireNonNull(node.disk.store()), 0));
        cluster.nodes.forEach(node -> node.whenLeading(UndoingTest::forgetThatStoresKeepTheBaseline));
        // One term rewrites the row, and the next reads it.
        for (int term = 0; term < 2; term++) {
            TestNode coordinator = cluster.coordinator();
            coordinator.cutPower();
            pass(10);
            coordinator.start();
            pass(20);
        }

        cluster.ended(cluster.call(new JobCalls.CancelJob(job.job())));

        assertThat(cluster.contents()).isEmpty();
    }

    private static void forgetThatStoresKeepTheBaseline(MetaLeader leader) {
        MetaTable<ObjectNode> jobs = leader.table("jobs.1", ObjectNode.class);
        Map.Entry<String, ObjectNode> job = jobs.rows().lastEntry();
        job.getValue().withObject("/plan/baseline").remove("kept_by_stores");
        leader.changes().put(jobs, job.getKey(), job.getValue()).commit();
    }

    @Test
    void aLaterOneLeavesNoVersionOverTheDeletes() {
        JobInfo job = pauseRestoreOverDeletedKeys(cluster);

        cluster.ended(cluster.call(new JobCalls.CancelJob(job.job())));
        pass(5);

        assertThat(cluster.nodes)
                .allSatisfy(node -> assertThat(versionsIn(requireNonNull(node.disk.store())))
                        .hasSize(400));
    }

    private JobInfo pauseRestoreOverDeletedKeys(TestCluster target) {
        target.load(200, 400);
        target.completed(target.startFull());
        target.write(IntStream.range(0, 200).mapToObj(TestCluster::key).toList(), -1);
        target.set("restore.rate", "1KiB");
        JobInfo job = target.until(target.startRestore(NEWEST, "key/"), shown -> shown.doneBytes() > 0);
        return target.call(new JobCalls.PauseJob(job.job()));
    }

    /** As 0.7.0 does when it collects the newer runs, and leaves the deleted values in the oldest. */
    static void dropOverwrittenDeletes(Store store, long gcThreshold) {
        List<Version> left = versionsIn(store).stream()
                .filter(version ->
                        version.isLive() || !store.latest(version.key()).isLive())
                .toList();
        Store.Batch batch = store.batch();
        batch.clear(Span.ALL);
        left.forEach(batch::put);
        batch.raiseGcThreshold(gcThreshold);
        batch.commit();
        store.flush();
    }

    private static List<Version> versionsIn(Store store) {
        try (Store.Snapshot snapshot = store.snapshot()) {
            Selection retained = Selection.history(store.gcThreshold(), Long.MAX_VALUE);
            return snapshot.read(Cursor.at(Key.EMPTY), Key.EMPTY, retained, new PageLimits(1 << 20, 1000))
                    .versions();
        }
    }

    private JobState cancelRollbackOn(DiskUse disk) {
        cluster.load(200, 400);
        cluster.completed(cluster.startFull());
        cluster.load(200, 1);
        cluster.set("restore.rate", "1KiB");
        JobInfo job = cluster.until(cluster.startReplace(NEWEST, "key/"), shown -> shown.doneBytes() > 0);
        cluster.nodes.forEach(node -> node.disk.use = disk);
        pass(5);

        cluster.call(new JobCalls.CancelJob(job.job()));
        pass(90);

        return cluster.show(job).state();
    }

    @Test
    void aPromotionAtOnceTakesNoLongerForMoreKeys() {
        long few = nanosToPromoteMidStep("b", 100);
        long many = nanosToPromoteMidStep("c", 40_000);

        assertThat(many).as("the time to undo the same step").isLessThan(few * 2);
    }

    @Test
    void undoingBringsBackLargeValuesAndDeletedKeysAndRemovesAddedOnes() {
        List<Key> large = IntStream.range(0, 6).mapToObj(TestCluster::key).toList();
        cluster.load(2500, 10);
        cluster.write(List.of(Key.of("key/0-gone")), 100);
        cluster.completed(cluster.startFull());
        cluster.load(2600, 20);
        large.forEach(key -> cluster.write(List.of(key), 700_000));
        cluster.write(List.of(Key.of("key/0-added")), 100);
        cluster.write(List.of(Key.of("key/0-gone")), -1);
        Map<Key, String> before = values();
        cluster.set("restore.rate", "1KiB");
        JobInfo job = cluster.until(cluster.startReplace(NEWEST, "key/"), shown -> shown.doneBytes() > 30_000);

        cluster.call(new JobCalls.CancelJob(job.job()));

        assertThat(cluster.ended(job).state()).isEqualTo(JobState.CANCELLED);
        assertThat(values()).isEqualTo(before);
    }

    private Map<Key, String> values() {
        return cluster.contents().stream()
                .collect(
                        Collectors.toMap(Version::key, row -> row.value().length + "/" + Arrays.hashCode(row.value())));
    }

    @Test
    void norDoesOneWhoseNewestBackupIsAFull() {
        long few = nanosToPromoteAfterAFull("b");
        cluster.load(2500, 400);
        long many = nanosToPromoteAfterAFull("c");

        KnownIssue.expectedToFail(
                "the time to apply the same change",
                () -> assertThat(many).as("the time to apply the same change").isLessThan(few * 3 / 2));
    }

    private long nanosToPromoteAfterAFull(String name) {
        TestCluster standby = standbyOf(name, 100);
        JobInfo job = standby.untilWaitingFor(standby.startStandby(), "next backup");
        standby.set("restore.rate", "20KiB");
        standby.call(new JobCalls.PauseJob(job.job()));
        cluster.load(100, 400);
        cluster.completed(cluster.startFull());
        standby.call(new JobCalls.ResumeJob(job.job()));
        return nanosToPromote(standby, job, false);
    }

    private long nanosToPromoteMidStep(String name, int keys) {
        TestCluster standby = standbyOf(name, keys);
        JobInfo job = standby.untilWaitingFor(standby.startStandby(), "next backup");
        standby.set("restore.rate", "1KiB");
        cluster.load(100, 400);
        cluster.completed(cluster.startIncremental());
        standby.untilWaitingFor(job, "restore.rate");
        return nanosToPromote(standby, job, true);
    }

    private TestCluster standbyOf(String name, int keys) {
        for (int first = 0; first < keys; first += 100) {
            cluster.write(
                    IntStream.range(first, first + 100)
                            .mapToObj(TestCluster::key)
                            .toList(),
                    1);
        }
        cluster.completed(cluster.startFull());
        TestCluster standby = anotherCluster(name, 3);
        // Runs that are compared must cross the slow network equally often.
        standby.set("placement.balance", "off");
        standby.call(
                new Admin.MoveLease(TestCluster.key(0), standby.coordinator().id()));
        return standby;
    }

    private long nanosToPromote(TestCluster standby, JobInfo job, boolean atOnce) {
        // A fixed delay makes the time a count of round trips. A random one is now and then thirty times as long.
        for (TestNode from : standby.nodes) {
            for (TestNode to : standby.nodes) {
                simulator
                        .network()
                        .setExtraDelay(from.process().machine(), to.process().machine(), HOP.toNanos());
            }
        }
        long startNanos = simulator.nowNanos();
        standby.completed(standby.call(new JobCalls.PromoteJob(job.job(), atOnce)));
        simulator.network().clearExtraDelays();
        return simulator.nowNanos() - startNanos;
    }
}
