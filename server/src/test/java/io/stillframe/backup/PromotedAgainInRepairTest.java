package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.backup.api.RejoinCalls;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.meta.Admin;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A former source has rejoined and been promoted. All its own backups are from before the failover. */
class PromotedAgainInRepairTest extends FailoverFixture {

    @Test
    void noKeyComesFromTheBackupsOfItsFormerLife() {
        cluster.write(List.of(key(1)), 10);
        next.write(List.of(key(2)), 10);
        takeOver(next);
        RejoinCalls.Rejoining begun = beginRejoin(cluster);
        read(cluster, begun);
        promote(cluster, confirm(cluster, begun));
        pass(5);
        long firstRange =
                cluster.call(new Admin.ListRanges()).ranges().getFirst().id();
        TestNode survivor = cluster.nodes.getLast();
        List<TestNode> others = cluster.nodes.subList(0, 2);
        List<Integer> lost = others.stream().map(TestNode::id).toList();
        others.forEach(TestNode::cutPower);
        survivor.ranges().discardData(firstRange);
        pass(10);

        assertThatThrownBy(() -> cluster.until(
                        () -> new RepairRanges(lost, URI, null, false, false, true, false),
                        report -> report.waitingFor() == null))
                .hasMessageContaining("no backup of this cluster since it was restored or promoted");
    }
}
