package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.meta.Admin;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.range.SealedData;
import org.junit.jupiter.api.Test;

class AuditBehindGateTest extends ClusterFixture {
    /** The range's other replicas may already have an online restore's rows, stamped with an earlier birth. */
    @Test
    void aReplicaThatKnowsOnlyTheGateShowsNoState() {
        TestCluster restored = cluster.replace(new Admin.InitForRestore());
        long now = restored.await(restored.client::now);
        SealedData sealed = restored.nodes.getFirst().ranges().sealedData();
        restored.await(() -> sealed.awaitSealed(key(1), now));

        assertThatThrownBy(() ->
                        sealed.read(Cursor.at(key(1)), key(2), Selection.stateAt(now), new PageLimits(1 << 20, 10)))
                .hasMessageContaining("has yet to load");
    }
}
