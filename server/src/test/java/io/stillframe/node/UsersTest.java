package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.access.User;
import io.stillframe.meta.Admin;
import io.stillframe.meta.UserCalls.ListUsers;
import io.stillframe.meta.UserCalls.RevokeUser;
import io.stillframe.meta.UserCalls.SetUser;
import io.stillframe.protocol.Key;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UsersTest {
    private static final SetUser SET_ANN = new SetUser("ann", List.of(Key.of("a")), List.of(), false);

    private final TestCluster cluster = TestCluster.of(3);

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
