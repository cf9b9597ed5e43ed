package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.meta.DiskUse;
import io.stillframe.sim.SimDisk;
import org.junit.jupiter.api.Test;

/** The first keys are on nodes 5 to 7. Node 5 has no room for their rollback, and node 3 is dead. */
class RollbackRoomTest extends RepairFixture {
    private static final int VALUE_BYTES = 10_000;

    @Test
    void aDeadNodeThatSharesNoRangeWithTheTightOneRefusesNothing() {
        formWithOtherKeysOn(1, 2, 3);

        cluster.completed(cluster.startReplace(NEWEST, "key/0000"));

        assertThat(cluster.await(() -> cluster.client.get(key(0))).value()).hasSize(VALUE_BYTES);
    }

    @Test
    void aRollbackIsRefusedIfItWouldCostOtherKeysTheirMajority() {
        formWithOtherKeysOn(2, 3, 5);

        assertThatThrownBy(() -> cluster.startReplace(NEWEST, "key/0000")).hasMessageContaining("cannot fit");
    }

    @Test
    void orTheMetadataGroupItsOwn() {
        formWithOtherKeysOn(1, 2, 3);
        node(4).process().kill();
        node(6).disk.use = node(5).disk.use;
        node(5).disk.use = SimDisk.ROOMY;
        pass(20);
        assertThat(cluster.status().metaVoters()).hasSize(5).contains(3, 4, 6);

        assertThatThrownBy(() -> cluster.startReplace(NEWEST, "key/0000")).hasMessageContaining("cannot fit");
    }

    private void formWithOtherKeysOn(Integer... ids) {
        form(7);
        for (int start = 20; start < KEYS; start += 20) {
            place(key(start), 1, 2, 3);
        }
        place(key(20), ids);
        cluster.load(KEYS, VALUE_BYTES);
        cluster.completed(cluster.startFull());
        cluster.load(KEYS, 1);
        node(3).process().kill();
        DiskUse roomy = SimDisk.ROOMY;
        node(5).disk.use = new DiskUse(roomy.totalBytes(), roomy.freeBytes() - roomy.roomBytes() + VALUE_BYTES);
        pass(20);
    }
}
