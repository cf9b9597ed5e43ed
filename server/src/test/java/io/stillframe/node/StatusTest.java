package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.environment.Release;
import io.stillframe.meta.Admin;
import io.stillframe.meta.NodeStatus;
import io.stillframe.protocol.Key;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What {@code status} tells an operator, and what it does not. */
class StatusTest {
    private TestCluster cluster;

    @Test
    void rangesOfWhichANewLeaderHasYetToHearAreNotUnavailable() {
        cluster = withOneOldNode();
        cluster.call(new Admin.SplitRanges(IntStream.range(0, 3000)
                .mapToObj("k%04d"::formatted)
                .map(Key::of)
                .toList()));
        cluster.eventually("whole ranges", () -> cluster.status().underReplicatedRanges() == 0);
        cluster.runFor(Duration.ofSeconds(30));

        cluster.withId(cluster.status().metaLeader()).kill();
        int unknownMax = 0;
        for (int look = 0; look < 15; look++) {
            // Nodes that are slow to list their replicas are slow to report.
            cluster.nodes.stream()
                    .filter(TestNode::isUp)
                    .forEach(node -> node.stall("control", Duration.ofMillis(900)));
            Admin.Status status = cluster.status();
            assertThat(status.unavailableRanges()).isZero();
            unknownMax = Math.max(unknownMax, status.unknownRanges());
        }

        assertThat(unknownMax).isPositive();
        cluster.eventually("news of all ranges", () -> cluster.status().unknownRanges() == 0);
    }

    @Test
    void eachLiveNodesVersionIsListed() {
        cluster = withOneOldNode();

        assertThat(cluster.status().nodes()).extracting(NodeStatus::version).containsExactly("0.8.1", "0.8.1", "0.7.1");
    }

    @Test
    void aClusterOfOneNodeIsUnderReplicatedUnlessAnOperatorHasAskedForThat() {
        cluster = new TestCluster();
        TestNode node = cluster.add("");
        node.join = List.of();
        node.start();
        cluster.call(new Admin.Init());
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(cluster.status().underReplicatedRanges()).isOne();

        node.kill();
        node.singleNode = true;
        node.start();
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(cluster.status().underReplicatedRanges()).isZero();
    }

    @Test
    void aHotKeyIsNamedWhileItIsHot() {
        cluster = TestCluster.of(3);

        readFor(8, _ -> "celebrity");
        assertThat(cluster.status().warnings())
                .singleElement()
                .asString()
                .contains("range 2", "hot key or group celebrity");

        cluster.runFor(Duration.ofSeconds(5));
        assertThat(cluster.status().warnings()).isEmpty();
    }

    @Test
    void aRangeOfRisingKeysIsNamed() {
        cluster = TestCluster.of(3);

        readFor(8, "order/%06d"::formatted);

        assertThat(cluster.status().warnings())
                .singleElement()
                .asString()
                .contains("range 2", "rising keys, now near order/");
    }

    @Test
    void loadThatSplitsCanSpreadIsNoCauseForAWarning() {
        cluster = TestCluster.of(3);

        readFor(8, _ -> "k%03d".formatted(cluster.simulator.random().nextInt(1000)));

        assertThat(cluster.status().warnings()).isEmpty();
    }

    @Test
    void aGroupFarOverTheSizeLimitIsNamed() {
        cluster = TestCluster.of(3);
        for (int i = 0; i < 20; i++) {
            byte[] value = new byte[16 << 10];
            cluster.simulator.random().nextBytes(value);
            cluster.result(cluster.client().put(Key.of("{cart}" + i), value));
        }

        cluster.set("range.max-size", "256KiB");
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(cluster.status().warnings()).isEmpty();

        cluster.set("range.max-size", "64KiB");
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(cluster.status().warnings())
                .singleElement()
                .asString()
                .contains("over twice range.max-size", "{cart}");
    }

    @Test
    void aDrainThatWaitsForAnotherNodeOfItsZoneNamesThatNode() {
        cluster = TestCluster.inZones("a", "b", "c", "c", "a");
        cluster.nodes.get(3).kill();
        cluster.runFor(Duration.ofSeconds(10));

        cluster.call(new Admin.DrainNode(3, false));
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.startsWith("the drain of node 3 may wait"));
        cluster.nodes.get(3).start();
        cluster.eventually("no warning", () -> cluster.status().warnings().isEmpty());
    }

    private static TestCluster withOneOldNode() {
        TestCluster mixed = new TestCluster();
        IntStream.range(0, 3).forEach(_ -> mixed.add(""));
        mixed.nodes.getLast().release = Release.V0_7_1;
        mixed.nodes.forEach(TestNode::start);
        mixed.call(new Admin.Init());
        mixed.awaitServing();
        return mixed;
    }

    private void readFor(int seconds, IntFunction<String> keys) {
        cluster.set("range.max-load", "100");
        for (int i = 0; i < seconds * 1000; i++) {
            cluster.client().get(Key.of(keys.apply(i)));
            cluster.runFor(Duration.ofMillis(1));
        }
    }
}
