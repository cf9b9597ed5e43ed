package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.access.User;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.meta.Admin;
import io.stillframe.meta.UserCalls.ListUsers;
import io.stillframe.meta.UserCalls.SetUser;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A repair that could not go on once it has suspended the users is refused before it shuts any node out. */
class RefusedRefoundingTest {
    private static final List<Integer> LOST = List.of(1, 2);
    private static final RepairRanges REPAIR = new RepairRanges(LOST, null, null, false, false, true, false);

    private final TestCluster cluster = new TestCluster();

    @Test
    void aNamedAdminIsRefusedWhileTheLostNodesCanStillReturn() {
        loseTwoOfThree();

        assertThatThrownBy(() -> cluster.call(REPAIR.withNamedUser(true)))
                .hasMessageContaining("admin role's certificate");

        cluster.nodes.subList(0, 2).forEach(TestNode::start);
        cluster.awaitServing();
        assertThat(cluster.call(new ListUsers()).users().values()).hasSize(1).noneMatch(User::isShutOut);
    }

    private void loseTwoOfThree() {
        List.of("", "", "").forEach(cluster::add);
        cluster.nodes.forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.awaitServing();
        cluster.runFor(Duration.ofSeconds(30));
        cluster.call(new SetUser("ann", List.of(), List.of(), true));
        LOST.forEach(id -> cluster.withId(id).kill());
        cluster.runFor(Duration.ofSeconds(10));
    }
}
