package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stillframe.KnownIssue;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.meta.Admin;
import io.stillframe.meta.DiskUse;
import io.stillframe.protocol.Key;
import io.stillframe.sim.SimDisk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The known issues of a restore's check for room. Each of two tenants has one {@code {tag}}. */
class SharedRoomTest extends ClusterFixture {
    private static final int KEYS = 100;
    private static final int VALUE_BYTES = 10_000;
    private static final long TENANT_BYTES = (long) KEYS * VALUE_BYTES;
    private static final String REFUSAL = "the refusal";

    @BeforeEach
    void backUp() {
        cluster.call(new Admin.SplitRanges(List.of(Key.of("{tenant:1}"))));
        cluster.write(
                IntStream.range(0, 2 * KEYS)
                        .mapToObj(n -> Key.of("{tenant:" + n % 2 + "}" + n))
                        .toList(),
                VALUE_BYTES);
        cluster.completed(cluster.startFull());
    }

    @Test
    void aRestoreIsRefusedIfAnUnfinishedOneNeedsItsRoom() {
        TestCluster target = withRoom("b", 3, TENANT_BYTES * 3 / 2);
        assertThatThrownBy(() -> target.startRestore(NEWEST, "")).hasMessageContaining("cannot fit");
        target.set("restore.rate", "1KiB");
        target.untilWaitingFor(restoreTenant(target, 0), "restore.rate");

        Throwable refusal = catchThrowable(() -> restoreTenant(target, 1));

        KnownIssue.expectedToFail(REFUSAL, () -> assertThat(refusal).as(REFUSAL).hasMessageContaining("cannot fit"));
    }

    @Test
    void aTagThatFitsOnNoNodeIsRefusedHoweverManyNodesThereAre() {
        TestCluster three = withRoom("b", 3, TENANT_BYTES * 3 / 4);
        assertThatThrownBy(() -> restoreTenant(three, 0)).hasMessageContaining("cannot fit");
        TestCluster five = withRoom("c", 5, TENANT_BYTES * 3 / 4);

        Throwable refusal = catchThrowable(() -> restoreTenant(five, 0));

        KnownIssue.expectedToFail(REFUSAL, () -> assertThat(refusal).as(REFUSAL).hasMessageContaining("cannot fit"));
    }

    private TestCluster withRoom(String name, int size, long bytesOnEachNode) {
        TestCluster target = anotherCluster(name, size);
        DiskUse roomy = SimDisk.ROOMY;
        DiskUse use = new DiskUse(roomy.totalBytes(), roomy.freeBytes() - roomy.roomBytes() + bytesOnEachNode);
        target.nodes.forEach(node -> node.disk.use = use);
        pass(5);
        return target;
    }

    private static JobInfo restoreTenant(TestCluster target, int tenant) {
        Key prefix = Key.of("{tenant:" + tenant + "}");
        return target.call(new JobCalls.RestoreInto(
                new JobCalls.StartRestore(target.newRequestId(), URI, null, NEWEST, prefix),
                Key.of("{old:" + tenant + "}")));
    }
}
