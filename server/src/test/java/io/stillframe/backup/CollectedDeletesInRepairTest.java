package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.meta.Admin;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The survivor, node 4, has some rows of a restore that has outlasted the retained history. It has collected the deletes
 * beneath them, as 0.7.0 does, so it would have the deleted values again without those rows.
 */
class CollectedDeletesInRepairTest extends RepairFixture {
    private JobInfo restore;

    @BeforeEach
    void pauseRestoreOverDeletedKeys() {
        cluster = new TestCluster(simulator, "a", 6, destination);
        cluster.set("placement.balance", "off");
        place(key(0), 4, 5, 6);
        cluster.call(new Admin.MoveLease(key(0), 4));
        assertThat(cluster.status().metaVoters()).containsExactly(1, 2, 3);
        cluster.load(KEYS, 10_000);
        cluster.completed(cluster.startFull());
        cluster.write(IntStream.range(0, KEYS).mapToObj(TestCluster::key).toList(), -1);
        cluster.set("restore.rate", "16KiB");
        restore = cluster.until(cluster.startRestore(NEWEST, "key/"), shown -> shown.doneBytes() > 0);
        cluster.call(new JobCalls.PauseJob(restore.job()));
        pass(5);
        UndoingTest.dropOverwrittenDeletes(
                requireNonNull(node(4).disk.store()), node(4).ranges().now());
    }

    @Test
    void noDeletedKeyComesBackIfItHasMissedTheCancel() {
        node(4).cutPower();
        cluster.ended(cluster.call(new JobCalls.CancelJob(restore.job())));
        destroy(5, 6);
        node(4).start();

        repairAcceptingEmpty();

        assertThat(cluster.contents()).isEmpty();
    }

    @Test
    void norIfOnlyItsLogKnowsOfThat() {
        Stream.of(5, 6).forEach(id -> simulator.network().block(machine(id), machine(4)));
        cluster.call(new JobCalls.CancelJob(restore.job()));
        pass(1);
        destroy(1, 2, 3, 5, 6);

        repairAcceptingEmpty();

        assertThat(cluster.contents()).isEmpty();
    }

    private void repairAcceptingEmpty() {
        repair(new RepairRanges(lost, null, null, true, true, true, false));
    }
}
