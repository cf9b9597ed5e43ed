package io.stillframe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.environment.Release;
import io.stillframe.meta.Admin;
import io.stillframe.meta.UserCalls;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A leader is replaced during a pause that its clock does not count, and wakes where it hears no peer. */
class HiddenPauseTest {
    private static final Duration PAUSE = Duration.ofMinutes(1);

    private TestCluster cluster = new TestCluster();
    private long wakeNanos;

    static Stream<Call<?>> questions() {
        return Stream.of(new Admin.ListSettings(), new UserCalls.ListUsers());
    }

    @ParameterizedTest
    @MethodSource("questions")
    void aFormerMetadataLeaderTellsAnOperatorNothing(Call<?> question) {
        cluster = TestCluster.of(3);
        TestNode former = cluster.withId(cluster.status().metaLeader());
        TestNode other = cutOffAndPause(former);
        cluster.result(cluster.send(other, new Admin.SetSetting("export.slots", "2")));
        cluster.result(cluster.send(other, new UserCalls.SetUser("ann", List.of(), List.of(), true)));
        awaitWaking();

        assertThatThrownBy(() -> cluster.result(cluster.send(former, question))).hasMessageContaining("no leader");
    }

    @Test
    void aLeaderThatMissedTheEndOfAnUpgradeAnswersNoGet() {
        List.of("", "", "").forEach(cluster::add);
        TestNode last = cluster.nodes.getLast();
        last.release = Release.V0_7_1;
        cluster.nodes.forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.awaitServing();
        cluster.set("placement.balance", "off");
        int metaLeader = cluster.status().metaLeader();
        TestNode former = cluster.nodes.stream()
                .filter(node -> node != last && node.id() != metaLeader)
                .findFirst()
                .orElseThrow();
        Key key = Key.of("k");
        cluster.place(key, List.of(former.id()));
        cluster.put("k", "old");
        assertThat(cluster.result(get(former, key))).isInstanceOf(Response.Values.class);

        TestNode other = cutOffAndPause(former);
        last.kill();
        last.release = Release.CURRENT;
        last.start();
        cluster.runFor(Duration.ofSeconds(10));
        cluster.result(cluster.newClient(other).put(key, "new".getBytes(UTF_8)));
        awaitWaking();

        assertThat(cluster.result(get(former, key))).isNotInstanceOf(Response.Values.class);
    }

    private static CompletableFuture<Response> get(TestNode node, Key key) {
        CompletableFuture<Response> answer = new CompletableFuture<>();
        node.node.ranges().serve(new Request.Get(List.of(key), Request.LATEST), answer::complete);
        return answer;
    }

    /** Returns one of the others, once they have new leaders. */
    private TestNode cutOffAndPause(TestNode node) {
        List<TestNode> others =
                cluster.nodes.stream().filter(other -> other != node).toList();
        for (TestNode other : others) {
            cluster.simulator.network().block(node.machine, other.machine);
            cluster.simulator.network().block(other.machine, node.machine);
        }
        node.freezeUnseen(PAUSE);
        wakeNanos = cluster.simulator.nowNanos() + PAUSE.toNanos();
        cluster.runFor(Duration.ofSeconds(10));
        return others.getFirst();
    }

    private void awaitWaking() {
        assertThat(wakeNanos).isGreaterThan(cluster.simulator.nowNanos());
        cluster.runFor(Duration.ofNanos(wakeNanos - cluster.simulator.nowNanos()));
    }
}
