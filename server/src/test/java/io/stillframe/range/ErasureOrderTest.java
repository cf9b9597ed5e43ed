package io.stillframe.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.StillframeException;
import java.util.LinkedHashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A reader on another thread sees all of a replica's keys or is refused, however quickly the writer erases them. */
class ErasureOrderTest {
    private final TestCluster cluster = new TestCluster();
    private final Set<String> seen = new LinkedHashSet<>();

    @Test
    void anExportDoesNotTakeARemovedReplicaForAnEmptyOne() {
        cluster.addVoter("a", 4);
        TestNode leaving = cluster.node(3);
        exportAfterEachWrite(leaving);

        cluster.change("a", new RangeChange.RemoveReplica(leaving.id, 3));
        cluster.run(2000);

        assertThat(seen).containsExactly("1 version", ErrorCode.NOT_HERE.name());
    }

    private void exportAfterEachWrite(TestNode node) {
        long written = cluster.put("a", "1");
        assertThat(cluster.export(node, "", written)).hasSize(1);
        cluster.run(1000);
        seen.add(readPage(node, written));
        node.overtakeLoopOnEachWrite(() -> seen.add(readPage(node, written)));
    }

    private static String readPage(TestNode node, long asOf) {
        try {
            int versions = node.ranges
                    .sealedData()
                    .read(Cursor.at(Key.EMPTY), Key.EMPTY, Selection.stateAt(asOf), new PageLimits(1 << 20, 100))
                    .versions()
                    .size();
            return versions + " version";
        } catch (StillframeException refusal) {
            return refusal.code().name();
        }
    }
}
