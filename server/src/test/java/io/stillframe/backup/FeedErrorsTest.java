package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeedErrorsTest {
    private final Simulator simulator = new Simulator(1);
    private final TestCluster cluster = new TestCluster(simulator, "a", 3, new MemoryDestination());

    /** A named user sees this error, and the bounds of a repaired span may be other users' keys. */
    @Test
    void theRefusalAfterARepairNamesNoKeyOutsideTheFeed() {
        cluster.call(new Admin.SplitRanges(List.of(Key.of("a/secret"), Key.of("c/secret"))));
        simulator.runFor(Duration.ofSeconds(3));
        TestNode survivor = cluster.nodes.stream()
                .filter(node -> node.id() == 3)
                .findFirst()
                .orElseThrow();
        survivor.cutPower();
        simulator.runFor(Duration.ofSeconds(3));
        long start = cluster.await(cluster.client::now);
        cluster.nodes.stream().filter(node -> !node.equals(survivor)).forEach(TestNode::cutPower);
        survivor.start();
        RepairRanges repair = new RepairRanges(List.of(1, 2), null, null, false, false, true, false);
        cluster.until(() -> repair, report -> report.waitingFor() == null);

        Span own = Span.ofPrefix(Key.of("b/"));
        assertThatThrownBy(() -> cluster.await(() -> cluster.client.changes(own, start, 1, Duration.ZERO)))
                .hasMessageNotContaining("secret")
                .hasMessageContainingAll("range repair", own.toString());
    }
}
