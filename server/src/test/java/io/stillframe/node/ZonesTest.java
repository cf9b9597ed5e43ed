package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.Admin;
import io.stillframe.meta.NodeStatus;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Route;
import io.stillframe.range.Ranges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** No range, and no timeline, comes to depend on one zone. {@code SpreadTest} has the planner's side of this. */
class ZonesTest {
    private final List<String> zones = new ArrayList<>();

    /** A node that is starting does not know its id until it has read its disk. */
    private final Map<Integer, String> zonesById = new HashMap<>();

    private TestCluster cluster = new TestCluster();

    @Test
    void aShortStopMovesNothing() {
        form("a", "b", "c", "a", "b");
        List<List<Integer>> before = voters();

        cluster.nodes.get(2).kill();
        runWithEveryRangeInThreeZones(Duration.ofSeconds(30));

        assertThat(voters()).isEqualTo(before);
    }

    @Test
    void aDrainWaitsForTheOtherNodeOfItsZone() {
        form("a", "b", "c", "a", "b", "c");
        TestNode away = cluster.nodes.get(5);
        int drained = cluster.nodes.get(2).id();
        away.kill();
        cluster.runFor(Duration.ofSeconds(5));

        cluster.call(new Admin.DrainNode(drained, false));
        runWithEveryRangeInThreeZones(Duration.ofSeconds(20));
        away.start();
        runWithEveryRangeInThreeZones(Duration.ofSeconds(20));

        assertThat(voters()).noneMatch(voters -> voters.contains(drained));
    }

    @Test
    void aMoveOfSeveralReplicasKeepsItsZonesAtEveryStage() {
        form("a", "b", "c");
        for (String zone : List.of("c", "a", "b", "b", "c", "a")) {
            zones.add(zone);
            cluster.add(zone).start();
        }

        runWithEveryRangeInThreeZones(Duration.ofSeconds(20));

        assertThat(cluster.status().nodes()).extracting(NodeStatus::replicas).doesNotContain(0);
    }

    @Test
    void aLeaseThatIsSentToANewNodeDoesNotCostTheZoneThatIsAway() {
        form("a", "b", "c", "a");
        cluster.nodes.get(2).kill();
        cluster.runFor(Duration.ofSeconds(6));
        int outsider = voters().getFirst().contains(cluster.nodes.get(0).id()) ? 3 : 0;

        cluster.call(
                new Admin.MoveLease(Key.of("!"), cluster.nodes.get(outsider).id()));

        assertThat(voters()).allMatch(this::isInThreeZones);
    }

    @Test
    void aPauseOfTheWholeClusterIsNotHeldAgainstTheLastNodeToWake() {
        form("", "", "", "");
        cluster.set("replication.dead-after", "30s");
        List<List<Integer>> before = voters();
        List<Integer> metaVoters = cluster.status().metaVoters();

        for (TestNode node : cluster.nodes) {
            node.freeze(Duration.ofSeconds(metaVoters.contains(node.id()) ? 60 : 75));
        }
        cluster.runFor(Duration.ofSeconds(74));

        assertThat(voters()).isEqualTo(before);
    }

    @Test
    void noZoneHasMostOfATimelinesMembers() {
        start("aaaaabc".repeat(2).split(""));
        TestNode observer = cluster.nodes.getFirst();
        cluster.nodes.forEach(TestNode::kill);
        cluster.nodes.forEach(node -> node.disk.forgetClock());
        cluster.nodes.forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(10));

        List<String> used =
                Objects.requireNonNull(observer.node.ranges())
                        .timelines()
                        .standing()
                        .binding()
                        .getLast()
                        .members()
                        .stream()
                        .map(this::zoneOf)
                        .toList();

        assertThat(used).hasSize(7).allMatch(zone -> Collections.frequency(used, zone) <= 3);
    }

    private void start(String... names) {
        zones.addAll(List.of(names));
        cluster = TestCluster.inZones(names);
    }

    private void form(String... names) {
        start(names);
        cluster.call(new Admin.SplitRanges("bcdefghijklmnop"
                .chars()
                .mapToObj(letter -> Key.of(Character.toString(letter)))
                .toList()));
        cluster.runFor(Duration.ofSeconds(30));
    }

    /** A move takes milliseconds here, so this looks at the leaders themselves. */
    private void runWithEveryRangeInThreeZones(Duration duration) {
        Predicate<List<Integer>> spread = this::isInThreeZones;
        for (long millis = 0; millis < duration.toMillis(); millis += 10) {
            cluster.runFor(Duration.ofMillis(10));
            for (TestNode node : cluster.nodes) {
                Ranges ranges = node.isUp() ? node.node.ranges() : null;
                for (char letter = 'a'; ranges != null && letter <= 'p'; letter++) {
                    Route route = ranges.route(Key.of(Character.toString(letter)));
                    if (route != null && route.leader() == node.id()) {
                        assertThat(spread).accepts(route.range().voters());
                    }
                }
            }
        }
    }

    private boolean isInThreeZones(List<Integer> voters) {
        return voters.stream().map(this::zoneOf).distinct().count() == 3;
    }

    private String zoneOf(int id) {
        return zonesById.computeIfAbsent(id, _ -> zones.get(cluster.nodes.indexOf(cluster.withId(id))));
    }

    private List<List<Integer>> voters() {
        return cluster.ranges().stream().map(Admin.RangeInfo::replicas).toList();
    }
}
