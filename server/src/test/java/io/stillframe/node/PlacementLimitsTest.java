package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.stillframe.KnownIssue;
import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.meta.Admin;
import io.stillframe.meta.NodeStatus;
import io.stillframe.protocol.Key;
import io.stillframe.sim.SimNetwork;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The known issues of where replicas and leases go. */
class PlacementLimitsTest {
    private static final Key KEY = Key.of("k000");

    private final TestCluster cluster = new TestCluster(Long.getLong("sim.seed", 1));
    private final SimNetwork network = cluster.simulator.network();

    @Test
    void aDeadNodesReplicaIsRebuiltThoughTheTwoSpareNodesCannotReachEachOther() {
        form("", "", "", "", "");
        cluster.set("replication.dead-after", "10s");
        cluster.fill(30);
        pass(60);
        cluster.set("placement.balance", "off");
        List<Integer> metaVoters = cluster.status().metaVoters();
        Admin.RangeInfo range = cluster.ranges().stream()
                .max(Comparator.comparingLong(some ->
                        some.replicas().stream().filter(metaVoters::contains).count()))
                .orElseThrow();
        List<TestNode> spares = cluster.nodes.stream()
                .filter(node -> !range.replicas().contains(node.id()))
                .toList();
        network.block(spares.getFirst().machine, spares.getLast().machine);
        network.block(spares.getLast().machine, spares.getFirst().machine);
        pass(20);

        int dead = range.replicas().getLast();
        cluster.withId(dead).kill();
        pass(60);

        List<Integer> voters = rangeOf(range.start()).replicas();
        String reason = "the voters, long after one has died";
        KnownIssue.expectedToFail(
                reason, () -> assertThat(voters).as(reason).hasSize(3).doesNotContain(dead));
        network.heal();
        cluster.eventually("a rebuild", () -> !rangeOf(range.start()).replicas().contains(dead));
    }

    @Test
    void aLeaseholderThatReceivesNoLargePacketsGivesItsLeaseAway() {
        form("", "", "");
        cluster.set("placement.balance", "off");
        cluster.fill(1);
        TestNode sound = cluster.withId(cluster.status().metaLeader());
        TestNode holder = cluster.withId(sound.id() % 3 + 1);
        // A node passes Redis commands on with such a client.
        AsyncClient gateway =
                new AsyncClient(sound.process, sound.process.newLoop("client"), ClientOptions.of(sound.address));

        // About one write in four gets through by chance.
        KnownIssue.expectedToFail("happened once or not at all", () -> {
            for (int round = 0; round < 10; round++) {
                network.heal();
                pass(60);
                cluster.call(new Admin.MoveLease(KEY, holder.id()));
                cluster.result(gateway.put(KEY, new byte[4000]));
                pass(20);
                cluster.nodes.stream().filter(peer -> peer != holder).forEach(peer -> {
                    network.limitFrames(peer.machine, holder.machine, 1500);
                    network.limitFrames(holder.machine, peer.machine, 1500);
                });

                assertThatCode(() -> cluster.result(gateway.put(KEY, new byte[4000])))
                        .doesNotThrowAnyException();
            }
        });
    }

    @Test
    void aRangeThatOutgrowsItsLimitSplitsWhileItsMergeWaitsForAFarReplica() {
        form("a", "b", "c");
        cluster.set("range.max-size", "64KiB");
        for (int number = 0; number < 90; number++) {
            cluster.put("k%03d".formatted(number), "v".repeat(1000));
        }
        cluster.eventually("a split by size", () -> cluster.ranges().size() > 1);
        cluster.moveAway(cluster.nodes.getLast(), Duration.ofMillis(150));
        pass(20);
        writeFor(3, 10);
        // No pause in the writes may let the merge through.
        cluster.simulator.stopPausingThreads();
        cluster.send(cluster.nodes.getFirst(), new Admin.SetSetting("range.max-size", "512KiB"));
        cluster.send(cluster.nodes.getFirst(), new Admin.SetSetting("range.merge-after", "3s"));
        writeFor(20, 10);

        writeFor(10, 4000);
        writeFor(40, 10);

        long largest = cluster.ranges().stream()
                .mapToLong(Admin.RangeInfo::bytes)
                .max()
                .orElseThrow();
        String reason = "bytes of the largest range";
        KnownIssue.expectedToFail(reason, () -> assertThat(largest).as(reason).isLessThan(1 << 20));
    }

    @Test
    void leasesReturnToTheLeadZoneAfterAGracefulRestartWithoutBalancing() {
        form("a", "b", "c");
        cluster.fill(10);
        cluster.set("placement.balance", "off");
        cluster.set("placement.lead-zones", "a");
        cluster.eventually("all leases in the lead zone", () -> leasesIn("a") == 11);
        TestNode lead = cluster.nodes.getFirst();

        // Whether a heartbeat overtakes one handover is a matter of chance.
        for (int restart = 0; restart < 4; restart++) {
            pass(10);
            cluster.result(lead.node.handOver());
            lead.kill();
            pass(3);
            lead.start();
            cluster.awaitServing();
            pass(50);
        }

        int leases = leasesIn("a");
        String reason = "leases in the lead zone";
        KnownIssue.expectedToFail(reason, () -> assertThat(leases).as(reason).isEqualTo(11));
    }

    @Test
    void aFarZoneHoldsNoLeasesOnceItHasASecondNode() {
        form("a", "b", "c");
        cluster.fill(30);
        moveAway(cluster.nodes.getLast());
        cluster.eventually("no lease in the far zone", () -> leasesIn("c") == 0);

        TestNode second = cluster.add("c");
        moveAway(second);
        second.start();
        cluster.awaitServing();
        pass(90);

        int leases = leasesIn("c");
        String reason = "leases in the far zone";
        KnownIssue.expectedToFail(reason, () -> assertThat(leases).as(reason).isZero());
    }

    @Test
    void twoSurvivorsThatAreFarApartShareADeadNodesLeases() {
        form("", "", "");
        cluster.set("placement.balance", "off");
        List<String> keys = cluster.fill(60);
        keys.forEach(key -> cluster.call(new Admin.MoveLease(Key.of(key), 3)));
        cluster.nodes.forEach(node -> cluster.moveAway(node, Duration.ofMillis(75)));
        pass(20);
        assertThat(cluster.ranges()).filteredOn(range -> range.leader() == 3).hasSizeGreaterThanOrEqualTo(60);

        cluster.withId(3).kill();
        pass(10);

        List<Integer> leaders =
                keys.stream().map(key -> rangeOf(Key.of(key)).leader()).toList();
        assertThat(leaders).isSubsetOf(1, 2);
        long toFirst = leaders.stream().filter(id -> id == 1).count();
        String reason = "leases that node 1 got";
        KnownIssue.expectedToFail(reason, () -> assertThat(toFirst).as(reason).isBetween(15L, 45L));
    }

    private void form(String... zones) {
        Stream.of(zones).forEach(zone -> cluster.add(zone).start());
        pass(1);
        cluster.call(new Admin.Init());
        cluster.awaitServing();
    }

    /** From the first two nodes. */
    private void moveAway(TestNode far) {
        long nanos = Duration.ofMillis(35).toNanos();
        for (TestNode near : cluster.nodes.subList(0, 2)) {
            network.setExtraDelay(far.machine, near.machine, nanos);
            network.setExtraDelay(near.machine, far.machine, nanos);
        }
    }

    /** Forty new keys a second, at the end. */
    private void writeFor(int seconds, int valueBytes) {
        for (int write = 0; write < 40 * seconds; write++) {
            cluster.client().put(Key.of("z" + cluster.simulator.nowNanos()), new byte[valueBytes]);
            cluster.runFor(Duration.ofMillis(25));
        }
    }

    private int leasesIn(String zone) {
        return cluster.status().nodes().stream()
                .filter(node -> node.zone().equals(zone))
                .mapToInt(NodeStatus::leases)
                .sum();
    }

    private Admin.RangeInfo rangeOf(Key key) {
        return cluster.call(new Admin.ListRanges(key)).ranges().getFirst();
    }

    private void pass(int seconds) {
        cluster.runFor(Duration.ofSeconds(seconds));
    }
}
