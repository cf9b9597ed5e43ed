package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.backup.api.RejoinCalls;
import io.stillframe.protocol.Version;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClosedHistoryTest extends FailoverFixture {
    @Test
    void aClusterThatHasClosedKeepsEveryLaterVersionUntilItFollows() {
        cluster.set("history.retention", "20s");
        long before = cluster.await(cluster.client::now);
        List.of(5, 6, -1).forEach(size -> cluster.write(List.of(key(1)), size));
        List<Version> lost = cluster.acknowledged.changes(before, Long.MAX_VALUE);
        next.call(new RecoveryCalls.DeclareSuccessor(false));
        takeOver(next);
        pass(120);

        RejoinCalls.Rejoining begun = beginRejoin(cluster);

        assertThat(read(cluster, begun)).hasSize(3).containsExactlyInAnyOrderElementsOf(lost);
        confirm(cluster, begun);
        pass(10);
        assertThat(cluster.status().gcThreshold()).isGreaterThan(lost.getLast().timestamp());
    }
}
