package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.Archive;
import io.stillframe.archive.format.MergeId;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.tasks.Task;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A worker's verdict on a merged full comes only when the history that it is about has gone. */
class SlowComparisonTest extends ClusterFixture {
    private static final Key KEY = Key.of("a");

    @Test
    void theKeyThatTheBackupsLackIsStillNamed() {
        String clusterId = cluster.status().clusterId();
        Archive outside = new Archive(destination.withoutFaults(), null);
        cluster.load(20, 200);
        cluster.set("history.retention", "2s");
        cluster.call(new ScheduleCalls.CreateMergingSchedule(new ScheduleCalls.CreateSchedule(
                99, TestCluster.URI, null, "0 * * * * *", "*/10 * * * * *", 0, false, true, Pace.USUAL, false)));
        SimWorker worker = new SimWorker(simulator, outside);
        cluster.until(Admin.GetStatus::new, _ -> !outside.list().isEmpty());
        cluster.nodes.forEach(node -> node.hang("audit"));
        long missed = cluster.await(() -> cluster.client.put(KEY, new byte[1]));
        cluster.until(Admin.GetStatus::new, _ -> Omissions.tryPlant(outside, clusterId, missed));
        cluster.until(Admin.GetStatus::new, _ -> outside.list().stream().anyMatch(full -> MergeId.isMerged(full.id())));
        cluster.nodes.forEach(TestNode::release);
        simulator.await(
                "the comparison",
                Duration.ofMinutes(3),
                () -> worker.done.stream()
                        .anyMatch(task -> task instanceof Task.Compare compare
                                && compare.sample().asOf() > missed
                                && compare.sample().span().contains(KEY)));

        worker.freeze(Duration.ofSeconds(18));
        simulator.runFor(Duration.ofSeconds(30));

        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("they lack key 'a'"));
    }
}
