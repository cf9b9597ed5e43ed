package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.meta.Admin;
import io.stillframe.meta.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * An export once waited for its turn while it held its range; a split queued behind it, and every write behind the
 * split. Here the exports never get their turn at all, so anything that waited for one would never finish.
 */
class IncidentTest extends ClusterFixture {
    private static final int KEYS = 2_200;
    private static final int KEYS_PER_RANGE = 2;

    @BeforeEach
    void makeOverAThousandRanges() {
        cluster.load(KEYS, 100);
        cluster.splitEvery(KEYS, KEYS_PER_RANGE);
    }

    @Test
    void writesASplitAndALeaseMoveCompleteWhileEverySlotIsBlocked() {
        cluster.nodes.forEach(node -> node.hang(TestNode.PAGE_THREADS));
        JobInfo job = cluster.startFull();
        cluster.until(
                Admin.GetStatus::new,
                status ->
                        status.nodes().stream().allMatch(node -> node.exports().running() == 4));

        assertForegroundWorkCompletesDuring(job);
    }

    @Test
    void writesASplitAndALeaseMoveCompleteWhileExportsWaitForTheRate() {
        cluster.set("export.rate", "1KiB");
        JobInfo job = cluster.startFull();
        cluster.untilWaitingFor(job, "export.rate");

        assertForegroundWorkCompletesDuring(job);
    }

    @Test
    void writesASplitAndALeaseMoveCompleteWhileTheDestinationHangs() {
        cluster.set("export.rate", "1KiB");
        JobInfo job = cluster.startFull();
        cluster.untilWaitingFor(job, "export.rate");
        cluster.nodes.forEach(node -> node.hang(TestNode.DESTINATION_THREADS));
        cluster.untilWaitingFor(job, "the destination");

        assertForegroundWorkCompletesDuring(job);
    }

    private void assertForegroundWorkCompletesDuring(JobInfo job) {
        cluster.until(Admin.GetStatus::new, status -> longestQueue(status) >= 300);

        // The first ranges are those whose exports are first in line on every node.
        cluster.splitEvery(100, 1);
        cluster.load(KEYS, 100);
        for (TestNode node : cluster.nodes) {
            List<Admin.RangeInfo> moved =
                    cluster.call(new Admin.MoveLease(key(0), node.id())).ranges();
            assertThat(moved.getFirst().leader()).isEqualTo(node.id());
        }

        assertThat(cluster.show(job).state()).isEqualTo(JobState.RUNNING);
        cluster.nodes.forEach(TestNode::release);
        assertExact(cluster.hurry(job));
    }

    private static int longestQueue(Admin.Status status) {
        return status.nodes().stream()
                .map(NodeStatus::exports)
                .mapToInt(NodeStatus.Exports::queued)
                .max()
                .orElseThrow();
    }
}
