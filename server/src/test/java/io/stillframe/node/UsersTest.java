package io.stillframe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.access.User;
import io.stillframe.meta.Admin;
import io.stillframe.meta.UserCalls.ListUsers;
import io.stillframe.meta.UserCalls.RevokeUser;
import io.stillframe.meta.UserCalls.SetUser;
import io.stillframe.protocol.Key;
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
}
