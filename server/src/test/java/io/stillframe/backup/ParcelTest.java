package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.meta.Admin;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.sim.SimDisk;
import io.stillframe.sim.SimProcess;
import io.stillframe.storage.Store;
import io.stillframe.storage.run.ParcelFiles;
import io.stillframe.storage.run.ParcelFiles.Found;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore's rows travel beside the log, yet every replica ends up with them, and no file is left over. */
class ParcelTest extends ClusterFixture {
    private static final int KEYS = 500;
    private static final int VALUE_BYTES = 400;

    private final TestCluster target = anotherCluster("b", 3);
    private final TestNode odd = target.nodes.stream()
            .filter(node -> node != target.coordinator())
            .findFirst()
            .orElseThrow();

    @BeforeEach
    void backUp() {
        cluster.load(KEYS, VALUE_BYTES);
        cluster.completed(cluster.startFull());
        // Parcels go only to ranges whose members have all been heard from.
        pass(3);
    }

    @Test
    void rowsThatNoLogHoldsSurviveAPowerCutRightAfterTheRestore() {
        target.completed(target.startRestore(NEWEST, ""));
        target.nodes.forEach(TestNode::cutPower);

        for (TestNode node : target.nodes) {
            long bytes = withWaitingParcels(node, (_, _) -> {}).stream()
                    .mapToLong(Found::bytes)
                    .sum();
            assertThat(bytes).as("the rows wait in files for the log's replay").isGreaterThan(KEYS * VALUE_BYTES);
        }
        target.nodes.forEach(TestNode::start);
        assertEveryReplicaIsExact();
    }

    @Test
    void aReplicaThatHasLostItsFilesIsCopiedAgain() {
        target.completed(target.startRestore(NEWEST, ""));
        odd.cutPower();
        assertThat(withWaitingParcels(odd, ParcelFiles::delete)).isNotEmpty();
        odd.start();

        assertEveryReplicaIsExact();
    }

    @Test
    void aNodeThatIsDownDuringARestoreCatchesUp() {
        JobInfo job = startSlowly();
        odd.cutPower();
        target.hurry(job);
        odd.start();

        assertEveryReplicaIsExact();
    }

    @Test
    void whileANodeIsAwayTheOthersStillGetParcels() {
        odd.cutPower();
        pass(5);
        target.completed(target.startRestore(NEWEST, ""));

        TestNode present = target.coordinator();
        present.cutPower();
        assertThat(withWaitingParcels(present, (_, _) -> {}).stream()
                        .mapToLong(Found::bytes)
                        .sum())
                .isGreaterThan(KEYS * VALUE_BYTES);
        present.start();
        odd.start();

        assertEveryReplicaIsExact();
    }

    @Test
    void aNodeThatRefusesParcelsGetsItsRowsThroughTheLog() {
        JobInfo job = startSlowly();
        odd.disk.use = SimDisk.FULL;
        pass(2);
        target.hurry(job);
        odd.disk.use = SimDisk.ROOMY;

        assertEveryReplicaIsExact();
    }

    @Test
    void aRestoreGoesOnWhileItsRangeSplitsAndMerges() {
        JobInfo job = startSlowly();
        for (int number = 50; number < KEYS; number += 100) {
            target.call(new Admin.SplitRanges(List.of(key(number), key(number + 20))));
            pass(1);
            target.call(new Admin.MergeRanges(key(number)));
        }

        assertThat(target.hurry(job).versions()).isEqualTo(KEYS);
        assertEveryReplicaIsExact();
    }

    @Test
    void unusedFilesAreDeletedAfterACancelEvenOnANodeThatWasDown() {
        JobInfo job = startSlowly();
        pass(1);
        odd.cutPower();
        assertThat(withWaitingParcels(odd, (_, _) -> {})).isNotEmpty();
        target.call(new JobCalls.CancelJob(job.job()));
        target.ended(job);
        odd.start();
        pass(10);

        for (TestNode node : target.nodes) {
            // A file that was ingested is in use, but looks like a waiting one until the store has listed it.
            node.disk.store().flush();
            node.cutPower();
            assertThat(withWaitingParcels(node, (_, _) -> {})).isEmpty();
        }
    }

    @Test
    void aNodeThatWasAwayDuringARestoreSoonCountsForAMajority() {
        cluster.load(KEYS, 4000);
        cluster.completed(cluster.startFull());
        target.set("replication.transfer-rate", "64KiB");
        odd.process().kill();
        pass(5);
        target.completed(target.startRestore(NEWEST, ""));
        odd.start();
        pass(10);

        target.nodes.stream()
                .filter(node -> node != odd)
                .findFirst()
                .orElseThrow()
                .process()
                .kill();
        CompletableFuture<Long> write = target.client.delete(key(0));
        pass(8);

        assertThat(write).as("a write with two of three nodes up").isCompleted();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void alsoIfTheOtherStopsBeforeItReturns(int stopped) {
        cluster.load(KEYS, 4000);
        cluster.completed(cluster.startFull());
        odd.process().kill();
        pass(5);
        target.completed(target.startRestore(NEWEST, ""));
        pass(5);
        target.nodes.stream()
                .filter(node -> node != odd)
                .toList()
                .get(stopped)
                .process()
                .kill();
        pass(5);
        odd.start();
        pass(20);

        assertThat(target.contents()).isEqualTo(cluster.contents());
        target.load(KEYS, 1);
    }

    private JobInfo startSlowly() {
        target.set("restore.rate", "4KiB");
        return target.until(target.startRestore(NEWEST, ""), shown -> shown.doneBytes() > 0);
    }

    /** Opens the store of a node that is down. */
    private List<Found> withWaitingParcels(TestNode node, BiConsumer<ParcelFiles, Long> action) {
        SimProcess reader = simulator.newMachine("reader").start();
        ParcelFiles files = node.disk.openStore(reader, reader.newLoop("store")).parcels();
        List<Found> found = files.takeFound();
        found.forEach(file -> action.accept(files, file.id()));
        reader.kill();
        return found;
    }

    private void assertEveryReplicaIsExact() {
        pass(20);
        for (TestNode node : target.nodes) {
            try (Store.Snapshot snapshot = node.disk.store().snapshot()) {
                Page all = snapshot.read(
                        Cursor.at(Key.EMPTY),
                        Key.EMPTY,
                        Selection.stateAt(Long.MAX_VALUE),
                        new PageLimits(Integer.MAX_VALUE, Integer.MAX_VALUE));
                assertThat(Acknowledged.withoutTimestamps(all.versions()))
                        .isEqualTo(cluster.acknowledged.contentsAt(Long.MAX_VALUE));
            }
        }
    }
}
