package io.stillframe.backup.jobs.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.DiskUse;
import io.stillframe.meta.NodeStatus;
import io.stillframe.sim.SimDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreSpaceTest {
    private static final List<Integer> REPLACED = List.of(1, 2, 3);

    @Test
    void nodesThatAreDownRefuseARollbackOnlyBesideADiskThatItWouldFill() {
        assertThat(holdRollback(REPLACED, roomy(1), down(2), down(3), roomy(4))).isTrue();
        assertThat(holdRollback(REPLACED, roomy(1), full(2), down(3))).isFalse();
    }

    @Test
    void andOnlyIfTheyShareARangeWithIt() {
        NodeStatus[] nodes = {roomy(1), roomy(2), full(3), down(4), roomy(5)};

        assertThat(holdRollback(List.of(2, 4, 5), nodes)).isTrue();
        assertThat(holdRollback(List.of(3, 4, 5), nodes)).isFalse();
    }

    private static boolean holdRollback(List<Integer> otherRange, NodeStatus... nodes) {
        return new RestoreSpace(List.of(nodes), 3, List.of(REPLACED), List.of(REPLACED, otherRange)).holds(1 << 20);
    }

    private static NodeStatus roomy(int id) {
        return node(id, true, SimDisk.ROOMY);
    }

    private static NodeStatus full(int id) {
        return node(id, true, SimDisk.FULL);
    }

    private static NodeStatus down(int id) {
        return node(id, false, DiskUse.UNKNOWN);
    }

    private static NodeStatus node(int id, boolean live, DiskUse disk) {
        return new NodeStatus(
                id, "", "", live, NodeStatus.State.ACTIVE, 1, 0, 0, 0, 0, NodeStatus.Exports.NONE, disk, null);
    }
}
