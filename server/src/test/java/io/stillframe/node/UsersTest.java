package io.stillframe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stillframe.KnownIssue;
import io.stillframe.access.User;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.environment.Environment;
import io.stillframe.meta.Admin;
import io.stillframe.meta.UserCalls.ListUsers;
import io.stillframe.meta.UserCalls.RevokeUser;
import io.stillframe.meta.UserCalls.SetUser;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.SimProcess;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class UsersTest {
    private static final SetUser SET_ANN = new SetUser("ann", List.of(Key.of("a")), List.of(), false);

    private final TestCluster cluster = TestCluster.of(3);

    @Test
    void aNodeConfirmsARevocationOnlyOnceItHasSavedIt() {
        AtomicBoolean full = new AtomicBoolean();
        TestNode node = cluster.nodes.getLast();
        node.kill();
        node.startOn((NodeDisk) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {NodeDisk.class}, (_, method, arguments) -> {
                    if (full.get() && method.getName().equals("write") && arguments[0] == NodeDisk.Item.PEERS) {
                        throw new IOException("No space left on device");
                    }
                    return method.invoke(node.disk, arguments);
                }));
        cluster.awaitServing();
        assertThat(cluster.call(SET_ANN).unconfirmedNodes()).isEmpty();
        full.set(true);

        assertThat(cluster.call(new RevokeUser("ann")).unconfirmedNodes()).containsExactly(node.id());
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("No space left"));

        cluster.nodes.subList(0, 2).forEach(TestNode::kill);
        cluster.runFor(Duration.ofSeconds(3));
        full.set(false);
        cluster.runFor(Duration.ofSeconds(3));
        assertThat(node.disk.read(NodeDisk.Item.PEERS)).asString(UTF_8).contains("\"revoked\":true");
    }

    @Test
    void aRevocationNamesTheNodesThatLackItAndLastsForGood() {
        assertThat(cluster.call(SET_ANN).unconfirmedNodes()).isEmpty();
        assertThatThrownBy(() -> cluster.call(new RevokeUser("anne"))).hasMessageContaining("no user anne");
        cluster.nodes.getLast().kill();
        cluster.runFor(Duration.ofSeconds(3));
        assertThat(cluster.call(new RevokeUser("ann")).unconfirmedNodes()).hasSize(1);

        cluster.call(new Admin.SetSetting("export.slots", "2"));
        cluster.nodes.subList(0, 2).forEach(TestNode::kill);
        cluster.nodes.forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(cluster.call(new ListUsers()).users()).isEqualTo(Map.of("ann", User.REVOKED));
        assertThatThrownBy(() -> cluster.call(SET_ANN)).hasMessageContaining("is revoked");
    }

    @Test
    void aRepairFromANodeThatMissedARevocationServesTheUserOnlyOnceItIsSetAgain() {
        letNodesRecogniseAnn();
        cluster.call(SET_ANN);
        TestNode survivor = cluster.withId(3);
        cluster.runFor(Duration.ofSeconds(3));
        survivor.kill();
        cluster.runFor(Duration.ofSeconds(3));
        assertThat(cluster.call(new RevokeUser("ann")).unconfirmedNodes()).containsExactly(3);
        List<Integer> lost = List.of(1, 2);
        lost.forEach(id -> cluster.withId(id).kill());
        survivor.start();
        cluster.runFor(Duration.ofSeconds(10));

        RepairRanges repair = new RepairRanges(lost, null, null, false, false, true, false);
        cluster.eventually("the repair's end", () -> cluster.call(repair).waitingFor() == null);

        assertThat(Futures.codeOf(catchThrowable(() -> readAsAnn(survivor)))).isEqualTo(ErrorCode.NOPERM);
        assertThat(cluster.call(repair).notes()).anyMatch(note -> note.contains("user set"));
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("user set"));
        assertThat(cluster.call(new ListUsers()).users().values())
                .extracting(User::suspended)
                .containsExactly(new User(SET_ANN.read(), SET_ANN.write(), false, false));

        cluster.call(SET_ANN);

        readAsAnn(survivor);
        assertThat(cluster.status().warnings()).noneMatch(warning -> warning.contains("user set"));
    }

    private void readAsAnn(TestNode node) {
        SimProcess user = cluster.simulator
                .newMachine("ann" + cluster.simulator.nowNanos())
                .start();
        Environment asAnn = TestNode.withNetwork(user, new UserNetwork(user.network(), "ann", true));
        cluster.result(new AsyncClient(asAnn, user.newLoop("ann"), ClientOptions.of(node.address)).get(Key.of("a")));
    }

    private void letNodesRecogniseAnn() {
        for (TestNode node : cluster.nodes) {
            node.kill();
            node.network = network -> new UserNetwork(network, "ann", false);
            node.start();
            cluster.awaitServing();
        }
    }

    @Test
    void aConfinedUserIsToldTheTimeAfterANodeDies() {
        letNodesRecogniseAnn();
        cluster.call(SET_ANN);
        cluster.put("a", "1");
        SimProcess user = cluster.simulator.newMachine("ann").start();
        Environment asAnn = TestNode.withNetwork(user, new UserNetwork(user.network(), "ann", true));
        List<AsyncClient> clients = cluster.nodes.stream()
                .map(node -> new AsyncClient(asAnn, user.newLoop(node.address), ClientOptions.of(node.address)))
                .toList();
        for (AsyncClient client : clients) {
            cluster.result(client.now());
            assertThat(Futures.codeOf(catchThrowable(() -> cluster.result(client.get(Key.of("z"))))))
                    .isEqualTo(ErrorCode.NOPERM);
        }

        cluster.nodes.getFirst().kill();

        clients.forEach(client -> cluster.result(client.get(Key.of("a"))));
        Throwable failure = catchThrowable(() -> clients.forEach(client -> cluster.result(client.now())));
        KnownIssue.expectedToFail("cannot reach n1", () -> assertThat(failure).isNull());
    }
}
