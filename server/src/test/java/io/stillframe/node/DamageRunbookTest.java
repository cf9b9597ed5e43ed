package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.sim.SimDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The manual's steps for when most nodes have set their data aside. */
class DamageRunbookTest {
    private static final String VALUE = "v".repeat(200_000);

    private final TestCluster cluster = TestCluster.of(3);

    @Test
    void puttingBackTheDataThatWasSetAsideLastBringsEveryRangeBack() {
        TestNode first = cluster.nodes.get(1);
        TestNode last = cluster.nodes.get(2);
        List<String> keys = cluster.fill(16);
        keys.forEach(key -> cluster.put(key, VALUE));
        cluster.set("replication.transfer-rate", "64KiB");
        setDataAside(first);
        keys.forEach(key -> cluster.put(key + "/later", key));
        cluster.eventually("some rebuilt replicas", () -> rangesOn(first) >= 4);
        assertThat(rangesOn(first)).isLessThan(keys.size() / 2);

        SimDisk aside = setDataAside(last);
        var writes = keys.stream()
                .map(key -> cluster.client().put(Key.of(key + "/probe"), new byte[1]))
                .toList();
        cluster.runFor(Duration.ofSeconds(3));
        assertThat(writes).anyMatch(write -> !write.isDone()).anyMatch(write -> write.isDone());
        last.kill();
        last.disk = aside;
        last.start();

        cluster.eventually("the old node serving", last::isServing);
        cluster.set("replication.transfer-rate", "512MiB");
        cluster.awaitAllOn(cluster.nodes.stream().map(TestNode::id).sorted().toArray(Integer[]::new));
        for (String key : keys) {
            assertThat(cluster.get(key)).isEqualTo(VALUE);
            assertThat(cluster.get(key + "/later")).isEqualTo(key);
        }
    }

    private SimDisk setDataAside(TestNode node) {
        SimDisk aside = node.disk;
        node.onUnusableDisk("damage");
        cluster.runFor(Duration.ofSeconds(2));
        return aside;
    }

    private long rangesOn(TestNode node) {
        return cluster.ranges().stream()
                .filter(range -> range.replicas().contains(node.id()))
                .count();
    }
}
