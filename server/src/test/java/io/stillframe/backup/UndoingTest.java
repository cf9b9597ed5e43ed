package io.stillframe.backup;

import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.meta.DiskUse;
import io.stillframe.sim.SimDisk;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Keys are closed while a restore's writes are undone, so that must need little time and no room. */
class UndoingTest extends ClusterFixture {
    @Test
    void aCancelledRollbackOpensItsKeysOnAFullDisk() {
        assertThat(cancelRollbackOn(SimDisk.FULL)).isEqualTo(JobState.CANCELLED);
        assertThat(cluster.contents()).hasSize(200).allMatch(row -> row.value().length < 400);
    }

    @Test
    void alsoOnceItsReserveIsUsedUp() {
        JobState state = cancelRollbackOn(new DiskUse(SimDisk.FULL.totalBytes(), 1 << 20));

        KnownIssue.expectedToFail("but was: running", () -> assertThat(state).isEqualTo(JobState.CANCELLED));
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
        long many = nanosToPromoteMidStep("c", 12_000);

        KnownIssue.expectedToFail(
                "the time to undo the same step",
                () -> assertThat(many).as("the time to undo the same step").isLessThan(few * 3 / 2));
    }

    private long nanosToPromoteMidStep(String name, int keys) {
        for (int first = 0; first < keys; first += 100) {
            cluster.write(
                    IntStream.range(first, first + 100)
                            .mapToObj(TestCluster::key)
                            .toList(),
                    1);
        }
        cluster.completed(cluster.startFull());
        TestCluster standby = anotherCluster(name, 3);
        JobInfo job = standby.untilWaitingFor(standby.startStandby(), "next backup");
        standby.set("restore.rate", "1KiB");
        cluster.load(100, 400);
        cluster.completed(cluster.startIncremental());
        standby.untilWaitingFor(job, "restore.rate");

        simulator.network().setDelay(Duration.ofMillis(100).toNanos());
        long startNanos = simulator.nowNanos();
        standby.completed(standby.call(new JobCalls.PromoteJob(job.job(), true)));
        simulator.network().setDelay(Duration.ofMillis(1).toNanos());
        return simulator.nowNanos() - startNanos;
    }
}
