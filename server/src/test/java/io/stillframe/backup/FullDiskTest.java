package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.NodeStatus;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.sim.SimDisk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Deleting keys is a way out of a full disk, even if they are too few to be worth collecting otherwise. */
class FullDiskTest extends ClusterFixture {
    private static final int KEYS = 200;
    private static final int DELETED = 20;

    @Test
    void deletedKeysLeaveAFullDiskOnceTheyExpire() {
        cluster.set("history.retention", "2s");
        // One write makes few runs. With many, an ordinary compaction could collect the deletes on its way.
        List<Step> puts = IntStream.range(0, KEYS)
                .mapToObj(number -> Step.put(TestCluster.key(number), new byte[2000]))
                .toList();
        cluster.await(() -> cluster.client.write(new Write(List.of(), puts, false)));
        pass(10);
        cluster.write(
                IntStream.range(0, DELETED)
                        .mapToObj(number -> TestCluster.key(number * KEYS / DELETED))
                        .toList(),
                -1);
        pass(20);
        assertThat(cluster.status().nodes())
                .extracting(NodeStatus::collectedVersions)
                .containsOnly(0L);

        cluster.nodes.forEach(node -> node.disk.use = SimDisk.FULL);
        pass(20);
        assertThat(cluster.status().nodes())
                .extracting(NodeStatus::collectedVersions)
                .containsOnly(2L * DELETED);
    }
}
