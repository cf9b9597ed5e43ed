package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.RepairCalls.Source;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Version;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A chain that begins with a borrowed full, beside a repair or a rollback. */
class BorrowedChainTest extends RepairFixture {
    @Test
    void aRepairRebuildsARangeFromIt() {
        form(3);
        cluster.load(KEYS, 4_000);
        schedule();
        failOver(7, NEWEST);
        cluster.set("placement.balance", "off");
        place(key(0), 5, 6, 7);
        takeOver();
        cluster.write(List.of(key(1)), -1);
        cluster.write(List.of(key(2)), 7);
        awaitRound();
        List<Version> before = cluster.contents();
        destroy(5, 6, 7);

        assertThat(spanOfFirstKey(repair(usual())).source()).isEqualTo(Source.BACKUP);

        assertThat(cluster.contents()).isEqualTo(before);
        awaitRound();
        assertThat(archive.chain(null).backups().getFirst().borrows()).isTrue();
        assertThat(saved()).isEqualTo(before);
    }

    @Test
    void aRollbackThatWasRunningAtTheForkCountsForNothing() {
        form(3);
        schedule();
        long earlier = cluster.await(cluster.client::now);
        cluster.load(KEYS, 200);
        awaitRound();
        List<Version> before = cluster.contents();
        cluster.set("restore.rate", "1KiB");
        JobInfo rollback = cluster.startReplace(earlier, "key/");
        cluster.until(rollback, shown -> shown.versions() > 0);
        long fork = cluster.await(cluster.client::now);
        cluster.set("restore.rate", "unlimited");
        cluster.completed(rollback);
        awaitRound();

        failOver(1, fork);
        takeOver();
        awaitRound();

        assertThat(saved()).isEqualTo(cluster.contents()).isEqualTo(before);
    }

    private void failOver(int nodes, long asOf) {
        cluster.nodes.forEach(TestNode::cutPower);
        cluster = new TestCluster(simulator, "b", nodes, _ -> destination, Duration.ZERO, new Admin.InitForRestore());
        cluster.completed(cluster.startRestore(asOf, ""));
    }

    /** The real full then takes minutes. */
    private void takeOver() {
        cluster.set("export.rate", "1KiB");
        assertThat(cluster.call(new ScheduleCalls.ResumeSchedule(1, true)).borrowed())
                .isNotNull();
    }
}
