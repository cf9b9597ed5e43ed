package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.meta.Admin;
import io.stillframe.meta.DiskUse;
import io.stillframe.sim.SimDisk;
import java.util.List;
import java.util.stream.Stream;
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
        form(7);
        // Which of the later nodes vote depends on the order in which they joined.
        List<Integer> voters =
                cluster
                        .until(
                                Admin.GetStatus::new,
                                status -> status.metaVoters().size() == 5)
                        .metaVoters()
                        .stream()
                        .sorted()
                        .toList();
        int dead = voters.get(3);
        int full = voters.get(4);
        place(key(0), Stream.of(4, 5, 6, 7).filter(id -> id != dead).toArray(Integer[]::new));
        fill(full, 1, 2, 3);
        node(dead).process().kill();
        pass(20);
        assertThat(cluster.status().metaVoters()).hasSize(5).contains(3, dead, full);

        assertThatThrownBy(() -> cluster.startReplace(NEWEST, "key/0000")).hasMessageContaining("cannot fit");
    }

    private void formWithOtherKeysOn(Integer... ids) {
        form(7);
        fill(5, ids);
    }

    private void fill(int full, Integer... ids) {
        for (int start = 20; start < KEYS; start += 20) {
            place(key(start), 1, 2, 3);
        }
        place(key(20), ids);
        cluster.load(KEYS, VALUE_BYTES);
        cluster.completed(cluster.startFull());
        cluster.load(KEYS, 1);
        node(3).process().kill();
        DiskUse roomy = SimDisk.ROOMY;
        node(full).disk.use = new DiskUse(roomy.totalBytes(), roomy.freeBytes() - roomy.roomBytes() + VALUE_BYTES);
        pass(20);
    }
}
