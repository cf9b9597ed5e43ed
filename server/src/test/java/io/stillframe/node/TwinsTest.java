package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.range.clock.Standing;
import io.stillframe.range.clock.Timelines;
import io.stillframe.sim.Scenario;
import io.stillframe.sim.SimDisk;
import io.stillframe.sim.SimNetwork;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy of a disk runs beside its original, behind one name. The original leads "west", which is on the first two peers too. */
class TwinsTest {
    private final TestCluster cluster = new TestCluster();
    private final SimNetwork network = cluster.simulator.network();
    private final List<TestNode> peers =
            Stream.generate(() -> cluster.add("")).limit(4).toList();
    private final TestNode original = cluster.add("");
    private final TestNode copy = cluster.add("");
    private final List<TestNode> ledToCopy = new ArrayList<>(List.of(copy));

    @BeforeEach
    void placeRanges() {
        original.advertised = "db:7400";
        copy.advertised = "db:7400";
        network.publish(
                "db",
                asker -> List.of(
                        (ledToCopy.stream().anyMatch(node -> node.machine == asker) ? copy : original).machine));
        peers.forEach(TestNode::start);
        original.start();
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.awaitServing();
        cluster.set("placement.balance", "off");
        cluster.call(new Admin.SplitRanges(List.of(Key.of("yonder"))));
        List<Integer> ids = peers.stream().map(TestNode::id).toList();
        cluster.place(Key.of("west"), List.of(ids.get(0), ids.get(1), original.id()));
        cluster.place(Key.of("yonder"), ids.subList(1, 4));
        cluster.runFor(Duration.ofSeconds(10));
    }

    @Test
    void anOriginalThatNoPeerReachesIsNeverReadyBesideItsCopyAndSetsItsDataAside() {
        Node process = original.node;
        SimDisk disk = original.disk;
        original.freeze(Duration.ofSeconds(20));
        cluster.runFor(Duration.ofSeconds(1));
        startCopyFor(peers);
        network.breakConnections(1);
        cluster.runFor(Duration.ofSeconds(19));
        assertThat(copy.isReady()).isTrue();
        assertThat(copy.id()).isEqualTo(original.id());

        cluster.simulator.await("the original to give up", Duration.ofSeconds(5), () -> {
            assertThat(original.isReady()).isFalse();
            return original.node != process;
        });
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(original.disk).isNotSameAs(disk);
        assertThat(original.isReady()).isFalse();
        assertThat(copy.isReady()).isTrue();
        assertThat(copy.id()).isEqualTo(process.nodeId());
    }

    @Test
    void aNodeThatNoPeerReachesKeepsItsDataIfItHasNoCopy() {
        Node process = original.node;
        network.refuseCallsTo(original.machine);
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(original.isReady()).isFalse();

        network.heal();
        cluster.eventually("the node to be ready", original::isReady);

        assertThat(original.node).isSameAs(process);
    }

    @Test
    void aCopyDoesNotStandInForAnOriginalThatWritesBeyondAPartition() {
        partitionWithCopyBeside(peers.subList(1, peers.size()));

        assertOneTimelineFor(Duration.ofSeconds(30));

        copy.kill();
        ledToCopy.clear();
        network.heal();
        cluster.eventually(
                "time to be settled",
                () -> peers.stream().allMatch(peer -> standingOf(peer).isSettled()));
    }

    /** Each side has three of the five nodes that keep time, and a range to write to. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyAndItsOriginalNeverKeepTwoTimesHoweverLongThePartition(boolean originalLosesItsClock) {
        partitionWithCopyBeside(peers.subList(2, peers.size()));
        if (originalLosesItsClock) {
            original.kill();
            original.disk.forgetClock();
            original.start();
        }

        cluster.runFor(Timelines.HOLDOVER.plusMinutes(2));

        assertThat(cluster.timelinesOfWriters()).hasSize(originalLosesItsClock ? 0 : 1);
        TestNode near = peers.getLast();
        assertThatThrownBy(() -> cluster.result(cluster.send(near, new Admin.GetStatus())))
                .hasMessageContaining("stillframe node lost");

        original.kill();
        for (TestNode far : peers.subList(0, 2)) {
            far.kill();
            cluster.result(cluster.send(near, new Admin.DeclareLost(far.id())));
        }
        assertThat(cluster.result(cluster.newClient(near).put(Key.of("yonder"), new byte[1])))
                .isPositive();
    }

    /** The original hears of the new timeline only from its followers, and late. */
    @Test
    void aCopyDoesNotStandInForAnOriginalThatStillGetsPromises() {
        TestNode rebooted = peers.getLast();
        peers.forEach(peer -> network.setExtraDelay(peer.machine, original.machine, 500_000_000));
        cluster.runFor(Duration.ofSeconds(2));
        for (int i = 0; i < 10; i++) {
            rebooted.cutPower();
            startCopyFor(List.of(rebooted));
            rebooted.start();

            assertOneTimelineFor(Duration.ofSeconds(10));

            copy.kill();
        }
    }

    @Test
    void writesSoonGoOnInOrderWhetherOneMachineStaysOffOrServesWithOriginals() {
        Stream<Simulator> drawn = LongStream.rangeClosed(1, 8).mapToObj(Scenario.OUTAGE::run);
        Stream<Simulator> stayingOff = LongStream.rangeClosed(1, 3).mapToObj(seed -> {
            Simulator simulator = new Simulator(seed);
            new OutageScenario(simulator).run(0);
            return simulator;
        });

        assertThat(Stream.concat(drawn, stayingOff).parallel())
                .flatMap(run -> run.counts().keySet())
                .contains("machines that stay off", "originals beyond a partition");
    }

    private void partitionWithCopyBeside(List<TestNode> others) {
        for (TestNode far : cluster.nodes) {
            if (far != copy && !others.contains(far)) {
                Stream.concat(others.stream(), Stream.of(copy)).forEach(near -> {
                    network.block(far.machine, near.machine);
                    network.block(near.machine, far.machine);
                });
            }
        }
        startCopyFor(others);
        network.breakConnections(1);
    }

    private void startCopyFor(List<TestNode> callers) {
        ledToCopy.addAll(callers);
        copy.disk = original.disk.snapshot();
        copy.start();
    }

    private void assertOneTimelineFor(Duration time) {
        for (int i = 0; i < time.toMillis() / 10; i++) {
            cluster.runFor(Duration.ofMillis(10));
            assertThat(cluster.timelinesOfWriters()).hasSizeLessThan(2);
        }
    }

    private static Standing standingOf(TestNode node) {
        return node.node.ranges().timelines().standing();
    }
}
