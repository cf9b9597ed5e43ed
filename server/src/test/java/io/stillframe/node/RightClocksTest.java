package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.Admin;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** While all wall clocks are right, and a majority of nodes start, no time of day and no age is refused. */
class RightClocksTest {
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void startsRestartsAndPowerCutsUnsettleNothing(int size) {
        TestCluster cluster = TestCluster.of(size);
        List<TestNode> all = cluster.nodes;
        assertSettled(cluster, "the first start");

        for (TestNode node : all) {
            node.kill();
            node.start();
            assertSettled(cluster, "a restart");
        }

        all.forEach(TestNode::kill);
        all.forEach(TestNode::start);
        assertSettled(cluster, "a restart of all");

        for (int outageSeconds : List.of(0, 40)) {
            cutPower(all);
            cluster.runFor(Duration.ofSeconds(outageSeconds));
            all.forEach(TestNode::start);
            assertSettled(cluster, "a power cut of " + outageSeconds + " s");
        }

        cutPower(all);
        for (TestNode node : all) {
            node.start();
            cluster.runFor(Duration.ofSeconds(15));
        }
        assertSettled(cluster, "a start one by one");

        all.forEach(node -> node.freeze(Duration.ofSeconds(10)));
        cluster.runFor(Duration.ofSeconds(10));
        assertSettled(cluster, "a freeze of all");

        cutPower(all);
        all.subList(1, size).forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(20));
        all.getFirst().start();
        assertSettled(cluster, "a late node");

        cutPower(all.subList(0, size - 1));
        cluster.runFor(Duration.ofSeconds(150));
        all.subList(0, size - 1).forEach(TestNode::start);
        assertSettled(cluster, "a long loss of the majority");
    }

    private static void cutPower(List<TestNode> nodes) {
        for (TestNode node : nodes) {
            node.cutPower();
            node.disk.forgetClock();
        }
    }

    private static void assertSettled(TestCluster cluster, String event) {
        cluster.awaitServing();
        cluster.put("k", event);
        // By then the operator has noticed that a power cut broke its connection.
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(cluster.call(new Admin.ListUnsettled()).periods())
                .as("after " + event)
                .isEmpty();
    }
}
