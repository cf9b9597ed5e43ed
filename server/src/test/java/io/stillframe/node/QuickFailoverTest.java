package io.stillframe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.environment.Release;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Route;
import io.stillframe.range.host.RangeHost;
import io.stillframe.sim.SimNetwork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long a failed leader keeps its clients waiting, and what must not be taken for a failure. */
class QuickFailoverTest {
    private static final int RANGES = 30;

    private TestCluster cluster;
    private SimNetwork network;
    private List<Key> keys = List.of();
    private long slowestNanos;

    @Test
    void aKilledLeaderCostsUnder300Milliseconds() {
        form();
        assertThat(slowestAfter(TestNode::kill)).isLessThan(Duration.ofMillis(300));
    }

    @Test
    void aFrozenLeaderCostsUnder700Milliseconds() {
        form();
        assertThat(slowestAfter(node -> node.freeze(Duration.ofSeconds(3)))).isLessThan(Duration.ofMillis(700));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderThatIsCutOffCostsUnder700Milliseconds(boolean alsoFromClients) {
        form();
        Duration slowest = slowestAfter(node -> {
            cluster.nodes.forEach(other -> cut(node, other));
            if (alsoFromClients) {
                network.block(node.machine, cluster.outsideMachine());
                network.block(cluster.outsideMachine(), node.machine);
            }
        });
        assertThat(slowest).isLessThan(Duration.ofMillis(700));
    }

    @Test
    void soDoesOneThatSendsButHearsNothing() {
        form();
        Duration slowest = slowestAfter(node -> cluster.nodes.stream()
                .filter(other -> other != node)
                .forEach(other -> network.block(other.machine, node.machine)));
        assertThat(slowest).isLessThan(Duration.ofSeconds(3));
        KnownIssue.expectedToFail("0.7S", () -> assertThat(slowest).isLessThan(Duration.ofMillis(700)));
    }

    @Test
    void promisesLastTheirTimeUntilAnUpgradeIsFinal() {
        form(Release.V0_7_1);
        assertThat(slowestAfter(TestNode::kill)).isGreaterThan(Duration.ofMillis(800));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPauseOf300MillisecondsRevokesNothing(boolean busy) {
        form();
        if (busy) {
            load();
        }
        for (TestNode node : cluster.nodes) {
            cluster.runFor(Duration.ofMillis(1_070));
            node.freeze(Duration.ofMillis(300));
        }
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(revocations()).isZero();
    }

    @Test
    void aPauseOfAllNodesRevokesNothing() {
        form();
        load();
        cluster.nodes.forEach(node -> node.freeze(Duration.ofMillis(700 + 30L * node.id())));
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(revocations()).isZero();
    }

    @Test
    void pausesThatStrikeOneNodeAfterAnotherDeposeOnlyTheFirst() {
        form();
        load();
        for (TestNode node : cluster.nodes) {
            node.freeze(Duration.ofMillis(600));
            cluster.runFor(Duration.ofSeconds(1));
        }
        assertThat(cluster.nodes.stream().filter(node -> revocationsOf(node) == 2))
                .containsExactly(cluster.nodes.getFirst());
    }

    @Test
    void aNodeThatKeepsPausingIsTakenForDeadOnlyOnce() {
        form();
        load();
        for (int i = 0; i < 2; i++) {
            cluster.nodes.getFirst().freeze(Duration.ofMillis(600));
            cluster.runFor(Duration.ofSeconds(6));
        }
        assertThat(revocations()).isEqualTo(2);
    }

    @Test
    void resetConnectionsAndLostPacketsRevokeNothing() {
        form();
        load();
        network.breakConnections(1);
        cluster.nodes.forEach(from -> cluster.nodes.forEach(to -> network.setLoss(from.machine, to.machine, 0.05)));
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(revocations()).isZero();
    }

    @Test
    void oneSilentLinkRevokesNothing() {
        form();
        cut(cluster.nodes.getFirst(), cluster.nodes.getLast());
        cluster.runFor(Duration.ofMillis(800));
        network.heal();
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(revocations()).isZero();
    }

    private void form() {
        form(Release.CURRENT);
    }

    private void form(int release) {
        cluster = TestCluster.withFounderOf(release, "", "", "");
        network = cluster.simulator.network();
        keys = cluster.fill(RANGES).stream().map(Key::of).toList();
        cluster.runFor(Duration.ofSeconds(20));
    }

    private void load() {
        request(0);
        cluster.runFor(Duration.ofSeconds(1));
    }

    private void request(int number) {
        Key key = cluster.simulator.pick(keys);
        long startNanos = cluster.simulator.nowNanos();
        CompletableFuture<?> answer =
                number % 2 == 0 ? cluster.client().get(key) : cluster.client().put(key, "v".getBytes(UTF_8));
        answer.whenComplete((_, failure) -> slowestNanos =
                failure == null ? Math.max(slowestNanos, cluster.simulator.nowNanos() - startNanos) : Long.MAX_VALUE);
        cluster.simulator.after(Duration.ofMillis(4).toNanos(), () -> request(number + 1));
    }

    private Duration slowestAfter(Consumer<TestNode> fault) {
        load();
        fault.accept(cluster.withId(routes().getFirst().leader()));
        cluster.runFor(Duration.ofSeconds(6));
        return Duration.ofNanos(slowestNanos);
    }

    private void cut(TestNode one, TestNode other) {
        if (one != other) {
            network.block(one.machine, other.machine);
            network.block(other.machine, one.machine);
        }
    }

    private List<Route> routes() {
        return keys.stream().map(cluster.nodes.get(1).node.ranges()::route).toList();
    }

    private long revocations() {
        return cluster.nodes.stream().mapToLong(this::revocationsOf).sum();
    }

    private long revocationsOf(TestNode holder) {
        return cluster.nodes.stream()
                .mapToLong(giver -> ((RangeHost) giver.node.ranges()).revocationsOf(holder.id()))
                .sum();
    }
}
