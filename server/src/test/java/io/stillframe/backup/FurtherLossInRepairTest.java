package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Version;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FurtherLossInRepairTest {
    private final Simulator simulator = new Simulator(1);
    private final TestCluster cluster = new TestCluster(simulator, "a", 7, new MemoryDestination());

    /** The new range then needs the vote of a restarted node, which gives none while it holds the dead range. */
    @Test
    void aRepairEndsThoughANewRangeLosesAVoterBeforeItsFirstElection() {
        cluster.set("replication.factor", "5");
        cluster.load(20, 100);
        Stream.of(6, 7).forEach(id -> cluster.call(new Admin.DrainNode(id, false)));
        cluster.until(
                Admin.ListRanges::new,
                list -> list.ranges().getFirst().replicas().equals(List.of(1, 2, 3, 4, 5)));
        cluster.set("placement.balance", "off");
        Stream.of(6, 7).forEach(id -> cluster.call(new Admin.DrainNode(id, true)));
        simulator.runFor(Duration.ofSeconds(15));
        List<Version> before = cluster.contents();
        List<Integer> lost = List.of(3, 4, 5);
        List<TestNode> survivors = nodes(List.of(1, 2));
        nodes(lost).forEach(TestNode::cutPower);
        survivors.forEach(node -> node.process().kill());
        survivors.forEach(TestNode::start);

        simulator.runFor(Duration.ofSeconds(15));
        repairUntilARangeIsFounded(lost, survivors);
        nodes(List.of(6)).forEach(TestNode::cutPower);
        RepairRanges again = without(List.of(3, 4, 5, 6));
        cluster.until(() -> again, report -> report.waitingFor() == null);

        assertThat(cluster.contents()).isEqualTo(before);
    }

    private void repairUntilARangeIsFounded(List<Integer> lost, List<TestNode> survivors) {
        AtomicBoolean founded = new AtomicBoolean();
        CompletableFuture<?> step = CompletableFuture.allOf();
        for (int polls = 0; polls < 600_000 && !founded.get(); polls++) {
            if (step.isDone() && polls % 1000 == 0) {
                step = cluster.client.call(survivors.getFirst().address(), without(lost), Duration.ofMinutes(1));
            }
            survivors.stream()
                    .flatMap(node -> Stream.ofNullable(node.ranges()))
                    .forEach(ranges -> ranges.replicas()
                            .thenAccept(all -> all.stream()
                                    .map(replica -> replica.route().range())
                                    .filter(range ->
                                            range.holdsKeys() && range.voters().equals(List.of(1, 2, 6)))
                                    .forEach(_ -> founded.set(true))));
            simulator.runFor(Duration.ofNanos(100_000));
        }
        assertThat(founded).isTrue();
    }

    private List<TestNode> nodes(List<Integer> ids) {
        return cluster.nodes.stream().filter(node -> ids.contains(node.id())).toList();
    }

    private static RepairRanges without(List<Integer> lost) {
        return new RepairRanges(lost, null, null, false, false, true, false);
    }
}
