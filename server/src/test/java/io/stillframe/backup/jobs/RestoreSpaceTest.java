package io.stillframe.backup.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.DiskUse;
import io.stillframe.meta.NodeStatus;
import io.stillframe.sim.SimDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreSpaceTest {
    private static final NodeStatus ROOMY = node(true, SimDisk.ROOMY);
    private static final NodeStatus FULL = node(true, SimDisk.FULL);
    private static final NodeStatus DOWN = node(false, DiskUse.UNKNOWN);

    @Test
    void nodesThatAreDownRefuseARollbackOnlyBesideADiskThatItWouldFill() {
        assertThat(holdRollback(ROOMY, ROOMY, DOWN, DOWN)).isTrue();
        assertThat(holdRollback(ROOMY, FULL, DOWN)).isFalse();
    }

    private static boolean holdRollback(NodeStatus... nodes) {
        return new RestoreSpace(List.of(nodes), 3, List.of(List.of(1))).holds(1 << 20);
    }

    private static NodeStatus node(boolean live, DiskUse disk) {
        return new NodeStatus(
                1, "", "", live, NodeStatus.State.ACTIVE, 1, 0, 0, 0, 0, NodeStatus.Exports.NONE, disk, null);
    }
}
