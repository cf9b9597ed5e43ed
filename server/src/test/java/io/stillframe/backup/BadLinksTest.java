package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.stillframe.KnownIssue;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.meta.Admin;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One range on five simulated nodes, whose leaseholder has trouble with its links. */
class BadLinksTest {
    private final Simulator simulator = new Simulator(Long.getLong("sim.seed", 1));
    private final TestCluster cluster = new TestCluster(simulator, "a", 5, new MemoryDestination());
    private TestNode holder;
    private TestNode follower;
    private List<TestNode> spares;

    @BeforeEach
    void load() {
        cluster.set("placement.balance", "off");
        cluster.set("replication.dead-after", "10s");
        cluster.load(100, 100);
        pass(20);
        List<Integer> voters = range().replicas();
        TestNode coordinator = cluster.coordinator();
        List<TestNode> others = cluster.nodes.stream()
                .filter(node -> node != coordinator && voters.contains(node.id()))
                .toList();
        holder = others.getFirst();
        follower = others.getLast();
        spares = cluster.nodes.stream()
                .filter(node -> !voters.contains(node.id()))
                .toList();
        cluster.call(new Admin.MoveLease(TestCluster.key(0), holder.id()));
    }

    @Test
    void aReplicaIsRebuiltWhileTheLeaseholderCannotReachOneOfTwoSpareNodes() {
        int dead = follower.id();
        // Which of them placement will pick is not known yet.
        spares.forEach(spare -> cut(holder, spare));
        follower.cutPower();
        cluster.until(
                Admin.ListRanges::new,
                list -> !list.ranges().getFirst().learners().isEmpty());
        int learner = range().learners().getFirst();
        simulator.network().heal();
        spares.stream().filter(spare -> spare.id() == learner).forEach(spare -> cut(holder, spare));
        pass(150);

        assertThat(range().replicas()).hasSize(3).doesNotContain(dead);
    }

    @Test
    void aNodeAnswersItsClientsWhileItIsCutFromALeaderWithWhichItSharesNoRange() {
        List<Integer> metaVoters = cluster.call(new Admin.GetStatus()).metaVoters();
        TestNode stranger = spares.stream()
                .filter(spare -> !metaVoters.contains(spare.id()))
                .findFirst()
                .orElseThrow();
        // Heartbeats to the witnesses of its start end meanwhile.
        pass(120);
        cut(cluster.coordinator(), stranger);
        pass(60);
        AsyncClient client = cluster.newClient(_ -> ClientOptions.of(stranger.address()));

        assertThatCode(() -> cluster.await(() -> client.call(new Admin.GetStatus(), Duration.ofSeconds(30))))
                .doesNotThrowAnyException();
    }

    @Test
    void aNodeWritesWhileItIsCutFromTheLeaseholderAlone() {
        assertThatCode(() -> writeAfterLosingTheLeaseholderAnd(0)).doesNotThrowAnyException();
    }

    @Test
    void aNodeWritesWhileItIsCutFromOverAThirdOfItsLivePeers() {
        assertThatCode(() -> writeAfterLosingTheLeaseholderAnd(1)).doesNotThrowAnyException();
    }

    /** All five nodes have a replica, so the follower has four peers. */
    private void writeAfterLosingTheLeaseholderAnd(int otherPeers) {
        cluster.set("replication.factor", "5");
        cluster.until(
                Admin.ListRanges::new,
                list -> list.ranges().getFirst().replicas().size() == 5);
        cluster.call(new Admin.MoveLease(TestCluster.key(0), holder.id()));
        AsyncClient client = gatewayOf(follower);
        TestNode coordinator = cluster.coordinator();
        cut(follower, holder);
        cluster.nodes.stream()
                .filter(node -> !List.of(follower, holder, coordinator).contains(node))
                .limit(otherPeers)
                .forEach(peer -> cut(follower, peer));
        pass(60);

        cluster.await(() -> client.put(TestCluster.key(0), new byte[10]));
    }

    @Test
    void aRangeTakesWritesWhileItsLeaseholderLosesLargePackets() {
        simulator.network().limitFramesFrom(holder.process().machine(), 1500);
        cluster.write(List.of(TestCluster.key(0)), 10);

        cluster.write(List.of(TestCluster.key(0)), 3000);

        pass(30);
        assertThat(range().leader()).isNotEqualTo(holder.id());
        AsyncClient client = cluster.newClient(_ -> ClientOptions.of(follower.address()));
        assertThat(cluster.await(() -> client.call(new Admin.GetStatus(), Duration.ofSeconds(30)))
                        .warnings())
                .satisfiesOnlyOnce(warning -> assertThat(warning).contains("MTU"));

        simulator.network().limitFramesFrom(holder.process().machine(), Integer.MAX_VALUE);
        pass(30);
        cluster.call(new Admin.MoveLease(TestCluster.key(0), holder.id()));
        pass(10);
        assertThat(range().leader()).isEqualTo(holder.id());
    }

    @Test
    void aSmallWriteThroughANodeThatLosesLargePacketsIsNotLostWithALargeOne() {
        simulator.network().limitFramesFrom(holder.process().machine(), 1500);
        cluster.write(List.of(TestCluster.key(0)), 3000);
        pass(30);
        assertThat(range().leader()).isNotEqualTo(holder.id());
        AsyncClient client = gatewayOf(holder);
        cluster.await(() -> client.put(TestCluster.key(1), new byte[10]));

        client.put(TestCluster.key(0), new byte[3000]);

        KnownIssue.expectedToFail(
                "no answer in 20000 ms",
                () -> assertThatCode(() -> cluster.await(() -> client.put(TestCluster.key(1), new byte[10])))
                        .doesNotThrowAnyException());
    }

    @Test
    void aNodesWritesResumeWhileOnlyItsLinkToTheLeaseholderLosesLargePackets() {
        SimProcess sender = follower.process();
        simulator.network().limitFrames(sender.machine(), holder.process().machine(), 1500);
        simulator.network().limitFrames(holder.process().machine(), sender.machine(), 1500);
        AsyncClient client = gatewayOf(follower);
        cluster.await(() -> client.put(TestCluster.key(0), new byte[10]));
        for (int round = 0; round < 12; round++) {
            cluster.write(List.of(TestCluster.key(0)), 3000);
            pass(5);
        }

        assertThatCode(() -> cluster.await(() -> client.put(TestCluster.key(0), new byte[3000])))
                .doesNotThrowAnyException();
        assertThat(range().leader()).isNotIn(holder.id(), follower.id());

        simulator.network().heal();
        cluster.await(() -> client.put(TestCluster.key(0), new byte[3000]));
    }

    @Test
    void noNodeIsCalledDownWhileAllLoseLargePackets() {
        cluster.nodes.forEach(
                node -> simulator.network().limitFramesFrom(node.process().machine(), 8000));
        AsyncClient client = cluster.newClient(options -> options);
        cluster.await(() -> client.put(TestCluster.key(0), new byte[9000]).handle((_, _) -> true));
        List<String> warnings = new ArrayList<>();
        for (int second = 0; second < 60; second++) {
            warnings.addAll(cluster.call(new Admin.GetStatus()).warnings());
            pass(1);
        }

        assertThat(warnings).noneMatch(warning -> warning.contains("is down"));
    }

    /** A node passes Redis commands on with such a client. */
    private static AsyncClient gatewayOf(TestNode node) {
        return new AsyncClient(node.process(), node.process().newLoop("client"), ClientOptions.of(node.address()));
    }

    private Admin.RangeInfo range() {
        return cluster.call(new Admin.ListRanges()).ranges().getFirst();
    }

    private void pass(int seconds) {
        simulator.runFor(Duration.ofSeconds(seconds));
    }

    private void cut(TestNode one, TestNode other) {
        simulator.network().block(one.process().machine(), other.process().machine());
        simulator.network().block(other.process().machine(), one.process().machine());
    }
}
