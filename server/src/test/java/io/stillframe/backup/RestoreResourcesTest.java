package io.stillframe.backup;

import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.environment.NodeMemory;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.flow.Reservation;
import io.stillframe.meta.DiskUse;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.sim.SimDisk;
import io.stillframe.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a restore asks of disks, memory and its collection. */
class RestoreResourcesTest extends ClusterFixture {
    private static final int KEYS = 500;
    private static final int VALUE_BYTES = 2_000;

    private final TestCluster target = anotherCluster("b", 3);

    @BeforeEach
    void backUp() {
        cluster.splitEvery(KEYS, 100);
        cluster.load(KEYS, VALUE_BYTES);
        cluster.completed(cluster.startFull());
    }

    @Test
    void oneThatCannotFitOnEveryReplicaIsRefusedButAPartThatFitsIsNot() {
        leaveRoom(target.nodes.subList(0, 1), KEYS * VALUE_BYTES / 2);

        assertThatThrownBy(() -> target.startRestore(NEWEST, "")).hasMessageContaining("cannot fit");
        assertThat(target.completed(target.startRestore(NEWEST, "key/001")).versions())
                .isEqualTo(100);
    }

    @Test
    void aReplacementThatCannotFitIsRefusedButAPartThatFitsIsNot() {
        cluster.load(KEYS, 1);
        leaveRoom(cluster.nodes, KEYS * VALUE_BYTES / 2);

        assertThatThrownBy(() -> cluster.startReplace(NEWEST, "key/")).hasMessageContaining("cannot fit");
        cluster.completed(cluster.startReplace(NEWEST, "key/001"));
    }

    @Test
    void aReplacementIsNotRefusedForOneDiskThatIsAlreadyFull() {
        cluster.load(KEYS, 1);
        leaveRoom(cluster.nodes.subList(0, 1), 0);

        cluster.completed(cluster.startReplace(NEWEST, "key/001"));
    }

    @Test
    void aReplacementIsNotRefusedForOneDiskThatIsAlmostFull() {
        cluster.load(10, 1);
        leaveRoom(cluster.nodes.subList(0, 1), KEYS * VALUE_BYTES / 2);

        cluster.completed(cluster.startReplace(NEWEST, "key/"));
    }

    @Test
    void aReplacementDoesNotCountOnTheDiskOfANodeThatIsDown() {
        cluster.load(KEYS, 1);
        leaveRoom(cluster.nodes.subList(0, 1), KEYS * VALUE_BYTES / 2);
        cluster.nodes.getLast().process().kill();
        pass(20);

        assertThatThrownBy(() -> cluster.startReplace(NEWEST, "key/")).hasMessageContaining("cannot fit");
        cluster.completed(cluster.startReplace(NEWEST, "key/001"));
    }

    @Test
    void twoRoomyDisksOfFiveAreNoMajorityOfEveryRange() {
        TestCluster five = anotherCluster("c", 5);
        leaveRoom(five.nodes.subList(0, 3), KEYS * VALUE_BYTES / 10);

        assertThatThrownBy(() -> replaceOn(five)).hasMessageContaining("cannot fit");
    }

    @Test
    void aReplacementIsRefusedIfItWouldFillMostDisksThoughOthersHaveRoomToSpare() {
        TestCluster five = anotherCluster("c", 5);
        leaveRoom(five.nodes.subList(0, 3), KEYS * VALUE_BYTES / 2);

        assertThatThrownBy(() -> replaceOn(five)).hasMessageContaining("cannot fit");
    }

    @Test
    void itHoldsItsBackupBeforeItReadsAnyOfIt() {
        List<Boolean> heldAtEachReading = new ArrayList<>();
        destination.beforeEachCall((_, name) -> {
            if (name.endsWith(".catalog")) {
                heldAtEachReading.add(destination.files().keySet().stream().anyMatch(file -> file.endsWith(".hold")));
            }
        });
        target.completed(target.startRestore(NEWEST, "key/"));

        String reason = "whether there was a hold at the first reading";
        boolean held = heldAtEachReading.getFirst();
        assertThat(held).as(reason).isTrue();
    }

    @Test
    void aRefusedRestoreLeavesNoHold() {
        assertThatThrownBy(() -> target.startRestore(NEWEST, "nobody/")).hasMessageContaining("no key starts with");
        pass(2);

        assertThat(destination.files().keySet()).noneMatch(file -> file.endsWith(".hold"));
    }

    @Test
    void overwrittenVersionsNeedNoRoom() {
        for (int i = 0; i < 4; i++) {
            cluster.load(KEYS, VALUE_BYTES);
            cluster.completed(cluster.startIncremental());
        }
        leaveRoom(target.nodes, 2 * KEYS * VALUE_BYTES);

        assertThat(target.completed(target.startRestore(NEWEST, "")).versions()).isEqualTo(KEYS);
    }

    @Test
    void aCancelledOneLeavesNoVersionOnAnyDisk() {
        cancelMidway(target, "");

        assertThat(target.nodes).allSatisfy(node -> assertThat(versionsOn(node)).isEmpty());
    }

    @Test
    void aCancelledOneKeepsTheHistoryThatItsKeysHadBefore() {
        long before = cluster.await(cluster.client::now);
        cluster.write(IntStream.range(100, 200).mapToObj(TestCluster::key).toList(), -1);
        cancelMidway(cluster, "key/001");

        assertThat(cluster.await(() -> cluster.client.getAsOf(TestCluster.key(150), before))
                        .isLive())
                .isTrue();
        cluster.completed(cluster.startIncremental());
        assertThat(target.completed(target.startRestore(NEWEST, "")).versions()).isEqualTo(KEYS - 100);
    }

    @Test
    void itsLanesWaitForTheNodesBudgetAndGiveItBack() {
        List<MemoryBudget> budgets = target.nodes.stream()
                .map(node -> node.memory().budget(NodeMemory.Share.RESTORES))
                .toList();
        List<Reservation> others = budgets.stream()
                .map(budget -> budget.tryReserve(budget.limitBytes()))
                .toList();
        target.set("restore.rate", "16KiB");
        JobInfo job = target.untilWaitingFor(target.startRestore(NEWEST, ""), "memory");
        assertThat(job.doneBytes()).isZero();

        others.forEach(Reservation::close);
        target.until(job, shown -> shown.doneBytes() > 0);
        assertThat(budgets).anyMatch(budget -> budget.heldBytes() > 0);
        target.call(new JobCalls.CancelJob(job.job()));
        target.ended(job);
        assertThat(budgets).allMatch(budget -> budget.heldBytes() == 0);
    }

    @Test
    void itWaitsOutAShortOutageFromItsFirstCall() {
        assertWaitsOutAnOutageOf(20);
    }

    @Test
    void itWaitsOutALongOutageFromItsFirstCallIfTheCollectionHasWorkedBefore() {
        cancelMidway(target, "");
        target.set("restore.rate", "unlimited");

        assertWaitsOutAnOutageOf(120);
    }

    private void assertWaitsOutAnOutageOf(int seconds) {
        beginOutage();
        JobInfo job = target.startRestore(NEWEST, "");
        pass(seconds);
        assertThat(target.show(job).waitingFor()).contains("unavailable");
        endOutage();

        assertThat(target.completed(job).versions()).isEqualTo(KEYS);
    }

    private void cancelMidway(TestCluster restoring, String prefix) {
        restoring.set("restore.rate", "4KiB");
        JobInfo job = restoring.until(restoring.startRestore(NEWEST, prefix), shown -> shown.doneBytes() > 0);
        restoring.call(new JobCalls.CancelJob(job.job()));
        assertThat(restoring.ended(job).state()).isEqualTo(JobState.CANCELLED);
        pass(2);
    }

    private static List<Version> versionsOn(TestNode node) {
        try (Store.Snapshot snapshot = node.disk.store().snapshot()) {
            Selection retained = Selection.history(snapshot.gcThreshold(), Long.MAX_VALUE);
            return snapshot.read(Cursor.at(Key.EMPTY), Key.EMPTY, retained, new PageLimits(Integer.MAX_VALUE, 1))
                    .versions();
        }
    }

    private void leaveRoom(List<TestNode> nodes, long bytes) {
        DiskUse roomy = SimDisk.ROOMY;
        nodes.forEach(
                node -> node.disk.use = new DiskUse(roomy.totalBytes(), roomy.freeBytes() - roomy.roomBytes() + bytes));
        pass(5);
    }

    private void replaceOn(TestCluster other) {
        String source = archive.list().getFirst().clusterId();
        other.call(new JobCalls.ReplaceKeys(new JobCalls.StartRestore(
                other.newRequestId(), TestCluster.URI, null, NEWEST, Key.of("key/"), source)));
    }
}
