package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.meta.Admin;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.UserCalls.SetUser;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.StillframeException;
import io.stillframe.sim.Scenario;
import io.stillframe.sim.SimProcess;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OutliersTest {
    private static final Duration HALF_WAY_TO_A_FAR_ZONE = Duration.ofMillis(35);
    private static final Key KEY = Key.of("k000");

    private TestCluster cluster;
    private AsyncClient needy;
    private AsyncClient bystander;

    /** {@code SimulationTest} runs the first four seeds, which have the other faults. */
    @Test
    void aLossyNodeGivesUpItsLeasesAndEarnsThemBack() {
        assertThat(Scenario.OUTLIERS.run(5).counts()).containsKey("nodes that recovered from being LOSSY");
    }

    @Test
    void aFarZoneLeadsNothingUnlessAnOperatorSaysSoAndStillGetsReplicas() {
        inThreeZones();
        TestNode far = cluster.nodes.getLast();
        cluster.moveAway(far, HALF_WAY_TO_A_FAR_ZONE);
        pass(8);
        assertThat(zonesThatLead()).containsExactly("a", "b");
        assertThat(cluster.status().warnings()).singleElement().asString().contains("placement.lead-zones");

        cluster.call(new Admin.MoveLease(KEY, far.id()));
        pass(20);
        assertThat(cluster.ranges())
                .filteredOn(range -> range.leader() == far.id())
                .hasSize(1);

        TestNode second = cluster.add("c");
        cluster.nodes.subList(0, 2).forEach(near -> delay(second, near));
        second.start();
        cluster.awaitServing();
        pass(5);
        cluster.call(new Admin.DrainNode(far.id(), false));
        cluster.eventually("the drain's end", () -> replicasOf(far) == 0);
    }

    @Test
    void theNamedZonesLeadWhileTheyCanHoweverFarTheyAre() {
        inThreeZones();
        cluster.moveAway(cluster.nodes.getLast(), HALF_WAY_TO_A_FAR_ZONE);
        pass(5);
        cluster.set("placement.lead-zones", " C, ");
        pass(5);
        assertThat(zonesThatLead()).containsExactly("c");
        assertThat(cluster.status().warnings()).isEmpty();

        cluster.set("placement.lead-zones", "b");
        pass(5);
        assertThat(zonesThatLead()).containsExactly("b");
        assertThat(cluster.status().warnings()).isEmpty();

        cluster.nodes.get(1).kill();
        pass(8);
        cluster.put("k001", "written");
        cluster.nodes.get(1).start();
        pass(20);
        assertThat(zonesThatLead()).containsExactly("b");
    }

    @Test
    void aWholeFarZoneGivesWayAndSoDoesOneLateNodeOfANamedZone() {
        cluster = TestCluster.inZones("a", "b", "c", "a", "b", "c");
        cluster.fill(24);
        pass(15);
        List<TestNode> far = List.of(cluster.nodes.get(2), cluster.nodes.get(5));
        cluster.nodes.stream()
                .filter(near -> !far.contains(near))
                .forEach(near -> far.forEach(node -> delay(node, near)));
        pass(6);
        assertThat(zonesThatLead()).containsExactly("a", "a", "b", "b");

        cluster.simulator.network().clearExtraDelays();
        cluster.set("placement.lead-zones", "a,b");
        pass(15);
        cluster.moveAway(cluster.nodes.getFirst(), HALF_WAY_TO_A_FAR_ZONE);
        pass(6);
        assertThat(zonesThatLead()).containsExactly("a", "b", "b");
    }

    @Test
    void aZoneWithoutNodesCannotBeNamed() {
        inThreeZones();
        assertThatThrownBy(() -> cluster.set("placement.lead-zones", "a,d"))
                .hasMessageContaining("no node is in zone 'd'; the zones are [a, b, c]");
    }

    @Test
    void aUserKeepsItsOwnRightsThroughAnotherNode() {
        inThreeZones();
        for (TestNode node : cluster.nodes) {
            node.kill();
            node.network = network -> new UserNetwork(network, "ann", false);
            node.start();
        }
        cluster.awaitServing();
        cluster.set("placement.balance", "off");
        cluster.call(new SetUser("ann", List.of(KEY), List.of(), false));
        TestNode holder = cluster.place(KEY, List.of(cluster.nodes.getLast().id()));
        // Its other clients are many, so it keeps its leases.
        for (int i = 0; i < 4; i++) {
            keepReading(cluster.newClient(holder), KEY);
        }
        SimProcess ann = cluster.simulator.newMachine("ann").start();
        cluster.simulator.network().block(ann.machine(), holder.machine);
        AsyncClient client = new AsyncClient(
                TestNode.withNetwork(ann, new UserNetwork(ann.network(), "ann", true)),
                ann.newLoop("client"),
                ClientOptions.of(cluster.nodes.getFirst().address));

        assertThat(cluster.result(client.get(KEY)).value()).asString().isEqualTo("k000");
        pass(10);
        assertThat(cluster.call(new Admin.ListRanges(KEY)).ranges().getFirst().leader())
                .isEqualTo(holder.id());
        assertThatThrownBy(() -> cluster.result(client.put(KEY, new byte[1])))
                .isInstanceOfSatisfying(
                        StillframeException.class,
                        refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.NOPERM));
    }

    @Test
    void aNodeOutOfReachLeadsNothingWhileAClientThatNeededItStays() {
        TestNode victim = outOfTheReachOfTwoClients();
        for (int second = 0; second < 15; second++) {
            pass(1);
            assertGivesWay(victim);
        }
    }

    @Test
    void itLeadsAgainOnceThatClientHasLeftAndUntilAnotherNeedsIt() {
        TestNode victim = outOfTheReachOfTwoClients();
        needy.close();
        pass(9);
        assertGivesWay(victim);
        pass(3);
        assertThat(cluster.status().warnings()).isEmpty();
        cluster.eventually("leases to return", () -> keyLedBy(victim).isPresent());

        assertThat(cluster.result(bystander.get(keyLedBy(victim).orElseThrow())).isLive())
                .isTrue();
        pass(5);
        assertGivesWay(victim);
    }

    /** Both keep reading, but the bystander only from another node. */
    private TestNode outOfTheReachOfTwoClients() {
        inThreeZones();
        pass(30);
        TestNode victim = cluster.nodes.getLast();
        TestNode other = cluster.nodes.getFirst();
        SimProcess apps = cluster.simulator.newMachine("apps").start();
        needy = new AsyncClient(apps, apps.newLoop("needy"), ClientOptions.of(other.address));
        bystander = new AsyncClient(apps, apps.newLoop("bystander"), ClientOptions.of(other.address));
        keepReading(needy, keyLedBy(victim).orElseThrow());
        keepReading(bystander, keyLedBy(other).orElseThrow());
        pass(1);
        cluster.simulator.network().block(apps.machine(), victim.machine);
        cluster.simulator.network().block(victim.machine, apps.machine());
        pass(6);
        assertGivesWay(victim);
        return victim;
    }

    private void assertGivesWay(TestNode victim) {
        assertThat(zonesThatLead()).containsExactly("a", "b");
        assertThat(cluster.status().warnings())
                .singleElement()
                .asString()
                .startsWith("node " + victim.id())
                .contains("cannot be reached by 100% of its clients");
    }

    private Optional<Key> keyLedBy(TestNode node) {
        return IntStream.range(0, 9)
                .mapToObj(number -> Key.of("k00" + number))
                .filter(key -> cluster.call(new Admin.ListRanges(key))
                                .ranges()
                                .getFirst()
                                .leader()
                        == node.id())
                .findFirst();
    }

    private void keepReading(AsyncClient client, Key key) {
        client.get(key).thenRun(() -> cluster.simulator.after(100_000_000, () -> keepReading(client, key)));
    }

    private void inThreeZones() {
        cluster = TestCluster.inZones("a", "b", "c");
        cluster.fill(9);
        pass(5);
        assertThat(zonesThatLead()).containsExactly("a", "b", "c");
    }

    private void delay(TestNode one, TestNode other) {
        cluster.simulator.network().setExtraDelay(one.machine, other.machine, HALF_WAY_TO_A_FAR_ZONE.toNanos());
        cluster.simulator.network().setExtraDelay(other.machine, one.machine, HALF_WAY_TO_A_FAR_ZONE.toNanos());
    }

    private int replicasOf(TestNode node) {
        return cluster.status().nodes().stream()
                .filter(status -> status.id() == node.id())
                .mapToInt(NodeStatus::replicas)
                .sum();
    }

    private List<String> zonesThatLead() {
        return cluster.status().nodes().stream()
                .filter(node -> node.leases() > 0)
                .map(NodeStatus::zone)
                .sorted()
                .toList();
    }

    private void pass(int seconds) {
        cluster.runFor(Duration.ofSeconds(seconds));
    }
}
