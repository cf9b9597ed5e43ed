package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.meta.Admin;
import io.stillframe.meta.NodeStatus;
import io.stillframe.protocol.Key;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A second process with a node's id, or with its address, harms nobody. */
class OneProcessPerIdTest {
    static IntStream seeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("seeds", 3));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRunningCopyOfADirectoryDoesNotHoldUpTheFailover(int seed) {
        TestCluster cluster = formed(seed);
        TestNode original = leaderOfAll(cluster);
        TestNode copy = cluster.add("");
        copy.disk = original.disk.copy();
        copy.start();
        cluster.runFor(Duration.ofSeconds(10));
        cluster.put("k", "new");

        original.kill();
        long killedNanos = cluster.simulator.nowNanos();

        assertThat(cluster.get("k")).isEqualTo("new");
        assertThat(Duration.ofNanos(cluster.simulator.nowNanos() - killedNanos)).isLessThan(Duration.ofSeconds(3));
        cluster.eventually("the copy's new id", () -> copy.id() == 4);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aProcessThatWakesAfterItsIdHasMovedDoesNotHoldUpTheFailover(int seed) {
        TestCluster cluster = formed(seed);
        TestNode original = cluster.withId(3);
        TestNode successor = cluster.add("");
        original.freeze(Duration.ofSeconds(40));
        cluster.runFor(Duration.ofSeconds(1));
        successor.disk = original.disk.copy();
        successor.start();
        cluster.runFor(Duration.ofSeconds(45));
        // Any other metadata leader would give the id back to the first process, which would then find its disk old.
        makeThirdLeadTheMetadata(cluster);
        cluster.call(new Admin.MoveLease(Key.of("k"), 3));
        cluster.put("k", "new");

        successor.kill();

        assertThat(cluster.get("k")).isEqualTo("new");
        cluster.put("k", "newer");
    }

    @ParameterizedTest(name = "with its old disk: {0}")
    @ValueSource(booleans = {true, false})
    void aReplacedMachineCannotTakeItsAddressFromItsSuccessor(boolean oldDisk) {
        TestCluster cluster = formed(1);
        TestNode third = cluster.withId(3);
        third.cutPower();
        NodeDisk disk = oldDisk ? third.disk : TestNode.emptyDisk();
        third.disk = TestNode.emptyDisk();
        third.start();
        cluster.awaitAllOn(1, 2, 4);
        Node.start(new NodeConfig(
                cluster.simulator.newMachine("replaced").start(),
                disk,
                "replaced:7400",
                third.address,
                List.of(TestNode.addressOf(1)),
                "",
                List.of(),
                _ -> new MemoryDestination(),
                cluster.add("")));
        cluster.runFor(Duration.ofSeconds(10));

        third.kill();
        cluster.runFor(Duration.ofSeconds(10));
        third.start();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(cluster.status().nodes())
                .filteredOn(NodeStatus::live)
                .extracting(NodeStatus::id)
                .containsExactly(1, 2, 4);
    }

    @Test
    void aReplacedNodeComesBackOnceItIsAtItsAddressAgain() {
        TestCluster cluster = formed(1);
        TestNode third = cluster.withId(3);
        third.kill();
        var rightDisk = third.disk;
        third.disk = TestNode.emptyDisk();
        third.start();
        cluster.awaitAllOn(1, 2, 4);

        third.kill();
        third.disk = rightDisk;
        third.start();

        cluster.awaitAllOn(1, 2, 3);
    }

    @Test
    void anOriginalNeverTakesPartAgainOnceItsNameHasLedToACopy() {
        TestCluster cluster = formed(1);
        TestNode original = cluster.withId(3);
        cluster.simulator.network().publish("db", _ -> List.of(original.machine));
        original.kill();
        original.advertised = "db:7400";
        original.start();
        cluster.runFor(Duration.ofSeconds(20));
        original.freeze(Duration.ofSeconds(20));
        cluster.runFor(Duration.ofSeconds(2));
        TestNode copy = cluster.add("");
        copy.disk = original.disk.copy();
        copy.advertised = original.advertised;
        cluster.simulator.network().publish("db", _ -> List.of(copy.machine));
        copy.start();
        cluster.eventually("the copy to be let in", copy::isReady);
        assertThat(copy.id()).isEqualTo(3);
        cluster.put("k", "new");

        copy.kill();
        cluster.simulator.network().publish("db", _ -> List.of(original.machine));

        cluster.eventually("the original's new id", () -> original.id() == 4);
        assertThat(cluster.get("k")).isEqualTo("new");
    }

    private static TestCluster formed(int seed) {
        TestCluster cluster = new TestCluster(seed);
        IntStream.range(0, 3).forEach(_ -> cluster.add("").start());
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.awaitServing();
        cluster.set("placement.balance", "off");
        cluster.put("k", "old");
        cluster.runFor(Duration.ofSeconds(5));
        return cluster;
    }

    /** Leaves the other follower an entry behind, and stops the leader for a while. */
    private static void makeThirdLeadTheMetadata(TestCluster cluster) {
        int leaderId = cluster.status().metaLeader();
        if (leaderId != 3) {
            TestNode leader = cluster.withId(leaderId);
            cluster.simulator.network().block(leader.machine, cluster.withId(3 - leaderId).machine);
            cluster.send(leader, new Admin.SetSetting("history.retention", "5h"));
            cluster.runFor(Duration.ofMillis(300));
            leader.freeze(Duration.ofSeconds(6));
            cluster.runFor(Duration.ofSeconds(5));
            cluster.simulator.network().heal();
            cluster.runFor(Duration.ofSeconds(10));
        }
        assertThat(cluster.status().metaLeader()).isEqualTo(3);
    }

    private static TestNode leaderOfAll(TestCluster cluster) {
        int id = cluster.status().metaLeader();
        cluster.call(new Admin.MoveLease(Key.of("k"), id));
        return cluster.withId(id);
    }
}
