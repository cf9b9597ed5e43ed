package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.environment.Release;
import io.stillframe.meta.Admin;
import io.stillframe.meta.Cluster;
import io.stillframe.node.NodeDisk.Item;
import io.stillframe.protocol.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What is new in a release waits until every node runs it. */
class UpgradeGateTest {

    private final TestCluster cluster = new TestCluster();

    @Test
    void aNewClusterUsesThisReleaseAtOnceEvenIfAFounderDies() {
        found(Release.CURRENT);
        cluster.nodes.getLast().kill();
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(cluster.nodes.subList(0, 2)).allMatch(this::isUpgraded);
    }

    @Test
    void theGateOpensWithTheLastNode() {
        found(Release.V0_7_1);
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(cluster.nodes).noneMatch(this::isUpgraded);

        TestNode last = cluster.nodes.getLast();
        last.kill();
        last.release = Release.CURRENT;
        last.start();
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(cluster.nodes).allMatch(this::isUpgraded);
    }

    @Test
    void aMetadataLeaderThatHasForgottenTheUpgradeKnowsOfItBeforeItsJobsStart() {
        found(Release.V0_7_0);
        cluster.awaitServing();
        upgradeAndForget(() -> cluster.nodes.forEach(TestNode::cutPower));
        List<Boolean> known = new ArrayList<>();

        for (TestNode node : cluster.nodes) {
            node.node.cluster().thenAccept(seen -> seen.whenLeading(_ -> known.add(seen.hasReached(Release.V0_7_1))));
        }
        cluster.awaitServing();

        assertThat(known).containsOnly(true);
    }

    /** Ends the upgrade, and restarts all nodes as if none had saved that. */
    private void upgradeAndForget(Runnable crash) {
        cluster.runFor(Duration.ofSeconds(5));
        List<byte[]> views =
                cluster.nodes.stream().map(node -> node.disk.read(Item.PEERS)).toList();
        TestNode last = cluster.nodes.getLast();
        last.kill();
        last.release = Release.CURRENT;
        last.start();
        List<CompletableFuture<Cluster>> all =
                cluster.nodes.stream().map(node -> node.node.cluster()).toList();
        cluster.simulator.await(
                "the gate",
                Duration.ofMinutes(1),
                () -> all.stream().allMatch(seen -> seen.isDone() && seen.join().hasReached(Release.CURRENT)));
        crash.run();
        for (int i = 0; i < views.size(); i++) {
            cluster.nodes.get(i).disk.write(Item.PEERS, views.get(i));
        }
        cluster.nodes.forEach(TestNode::start);
    }

    /** Version 0.6.0 reads formats 1 and 2. */
    @Test
    void earlierReleasesRefuseADirectoryThatThisOneHasRunOn() {
        found(Release.V0_7_1);

        assertThat(formatOf(cluster.nodes.getFirst())).isEqualTo(5);
    }

    @Test
    void statusNamesADeadNodeThatHoldsBackTheRelease() {
        found(Release.V0_7_1);
        cluster.nodes.getLast().kill();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("upgrade waits for nodes [3]"));
        cluster.call(new Admin.RemoveNode(3));
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(cluster.status().warnings()).noneMatch(warning -> warning.contains("upgrade"));
    }

    @Test
    void statusNamesARunningNodeThatWasLeftOutOfTheUpgrade() {
        found(Release.V0_7_1);
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(cluster.status().warnings())
                .anyMatch(warning -> warning.contains("nodes [3], which still run the previous release"));
        TestNode last = cluster.nodes.getLast();
        last.kill();
        last.release = Release.CURRENT;
        last.start();
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(cluster.status().warnings()).noneMatch(warning -> warning.contains("upgrade"));
    }

    @Test
    void aNodeOfThePreviousReleaseCannotJoinAnUpgradedCluster() {
        found(Release.CURRENT);
        cluster.awaitServing();
        TestNode late = cluster.add("");
        late.release = Release.V0_7_1;
        late.start();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(cluster.status().nodes()).hasSize(3);
    }

    private void found(int releaseOfTheThird) {
        List.of("", "", "").forEach(cluster::add);
        cluster.nodes.getLast().release = releaseOfTheThird;
        cluster.nodes.forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(1));
        TestNode first = cluster.nodes.getFirst();
        cluster.send(first, new Admin.Init());
        cluster.simulator.await("the founding", Duration.ofMinutes(1), () -> first.id() == 1);
        cluster.simulator.await("its services", Duration.ofMinutes(1), first.node.cluster()::isDone);
    }

    private boolean isUpgraded(TestNode node) {
        CompletableFuture<Cluster> seen = node.node.cluster();
        cluster.eventually("the node's services", seen::isDone);
        return seen.join().hasReached(Release.CURRENT);
    }

    private static int formatOf(TestNode node) {
        return Json.fromBytes(node.disk.read(Item.IDENTITY), Identity.class).format();
    }
}
