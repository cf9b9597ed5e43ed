package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowCopyTest {
    private static final String LARGE = "v".repeat(100_000);

    /** Each part takes 31 s of the rate, and waits for those of the other copies. */
    @Test
    void copiesOfLargeValuesEndAtALowRate() {
        TestCluster cluster = TestCluster.of(3);
        cluster.set("placement.balance", "off");
        for (String key : cluster.fill(3)) {
            cluster.call(new Admin.MoveLease(Key.of(key), 1));
            for (int value = 0; value < 3; value++) {
                cluster.put(key + "/" + value, "v".repeat(4_000_000));
            }
        }
        cluster.set("replication.transfer-rate", "128KiB");
        TestNode emptied = cluster.withId(3);
        emptied.kill();
        emptied.disk = TestNode.emptyDisk();
        emptied.start();
        cluster.runFor(Duration.ofMinutes(1));
        assertThat(cluster.status().underReplicatedRanges()).isPositive();

        cluster.runFor(Duration.ofMinutes(6));

        assertThat(cluster.status().underReplicatedRanges()).isZero();
    }

    /** The copy takes 160 s, and other keys' writes fill the log of 8 MiB every 40 s. */
    @Test
    void aCopyEndsAlthoughItsSenderLogsMoreMeanwhileThanTheLogHolds() {
        TestCluster cluster = TestCluster.of(3);
        cluster.set("placement.balance", "off");
        cluster.set("history.retention", "2s");
        cluster.call(new Admin.SplitRanges(List.of(Key.of("big"))));
        for (int key = 0; key < 1600; key++) {
            cluster.put("big/" + key, LARGE);
        }
        cluster.set("replication.transfer-rate", "1MiB");
        TestNode emptied = cluster.nodes.getLast();
        emptied.kill();
        emptied.disk = TestNode.emptyDisk();
        emptied.start();
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(cluster.status().underReplicatedRanges()).isOne();

        for (int step = 0; step < 450; step++) {
            cluster.put("another", LARGE);
            cluster.put("big/probe", "v");
            cluster.runFor(Duration.ofMillis(500));
        }

        assertThat(cluster.status().underReplicatedRanges()).isZero();
    }
}
