package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.sim.SimDisk;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Machines that come back at their addresses without their volumes. */
class EmptyDiskTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSuccessorIsReadyOnlyOnceTheNextNodeMayStop(boolean restartsMeanwhile) {
        TestCluster cluster = TestCluster.of(3);
        cluster.awaitAllOn(1, 2, 3);
        IntStream.range(0, 40).forEach(number -> cluster.put("key" + number, incompressible(cluster)));
        cluster.put("balance", "100");
        cluster.set("replication.transfer-rate", "1MiB");
        TestNode emptied = cluster.nodes.getLast();

        restartOn(emptied, TestNode.emptyDisk());
        if (restartsMeanwhile) {
            cluster.eventually("the successor to join", emptied::isServing);
            cluster.runFor(Duration.ofSeconds(1));
            restartOn(emptied, emptied.disk);
        }
        cluster.eventually("the successor to be ready", emptied::isReady);
        cluster.nodes.get(1).kill();

        cluster.put("balance", "101");
        assertThat(cluster.status().unavailableRanges()).isZero();
    }

    @Test
    void twoStandInsGetNoMajorityWhileTheirAddressesAreNeededBack() {
        TestCluster cluster = TestCluster.of(5);
        List<String> keys = cluster.fill(20);
        cluster.eventually(
                "the ranges to spread",
                () -> cluster.status().nodes().stream().allMatch(node -> node.replicas() >= 10));
        List<Integer> ids = pairOutsideTheMetadataMajority(cluster);
        List<TestNode> pair = ids.stream().map(cluster::withId).toList();
        List<SimDisk> volumes = pair.stream().map(node -> node.disk).toList();

        pair.forEach(node -> restartOn(node, TestNode.emptyDisk()));
        cluster.runFor(Duration.ofMinutes(2));
        assertThat(cluster.status().unavailableRanges()).isPositive();
        List<Integer> standIns = pair.stream().map(TestNode::id).toList();
        assertThat(cluster.ranges()).noneMatch(range -> range.replicas().containsAll(standIns));
        IntStream.range(0, 2).forEach(index -> restartOn(pair.get(index), volumes.get(index)));
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(keys).allMatch(key -> cluster.get(key).equals(key));
    }

    private static List<Integer> pairOutsideTheMetadataMajority(TestCluster cluster) {
        List<Integer> voters = cluster.status().metaVoters();
        return cluster.ranges().stream()
                .flatMap(range ->
                        IntStream.range(0, 2).mapToObj(at -> range.replicas().subList(at, at + 2)))
                .filter(pair -> !voters.containsAll(pair))
                .findFirst()
                .orElseThrow();
    }

    private static String incompressible(TestCluster cluster) {
        byte[] bytes = new byte[300_000];
        cluster.simulator.random().nextBytes(bytes);
        return Base64.getEncoder().encodeToString(bytes);
    }

    private static void restartOn(TestNode node, SimDisk disk) {
        node.kill();
        node.disk = disk;
        node.start();
    }
}
