package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.meta.Admin;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The metadata leader loses its links to two nodes of five. Every group keeps its majority. */
class CutCoordinatorTest {
    private final Simulator simulator = new Simulator(Long.getLong("sim.seed", 1));
    private final TestCluster cluster = new TestCluster(simulator, "a", 5, new MemoryDestination());

    @Test
    void aFullCompletesThoughThoseTwoAreTheOnlyOtherVotersOfARange() {
        cluster.set("placement.balance", "off");
        cluster.load(100, 100);
        simulator.runFor(Duration.ofSeconds(20));
        TestNode coordinator = cluster.coordinator();
        List<Integer> metaVoters = cluster.status().metaVoters();
        List<TestNode> unreached = cluster.nodes.stream()
                .filter(node -> !metaVoters.contains(node.id()))
                .toList();
        List<Integer> voters = List.of(
                coordinator.id(), unreached.getFirst().id(), unreached.getLast().id());
        cluster.until(
                () -> {
                    voters.forEach(id -> cluster.call(new Admin.MoveLease(key(0), id)));
                    return new Admin.ListRanges();
                },
                list -> list.ranges().getFirst().replicas().containsAll(voters));
        for (TestNode node : unreached) {
            simulator
                    .network()
                    .block(coordinator.process().machine(), node.process().machine());
            simulator
                    .network()
                    .block(node.process().machine(), coordinator.process().machine());
        }
        simulator.runFor(Duration.ofSeconds(10));
        cluster.load(100, 100);

        JobInfo full = cluster.startFull();
        simulator.runFor(Duration.ofSeconds(60));

        JobInfo shown = cluster.show(full);
        KnownIssue.expectedToFail(
                "what the full waits for",
                () -> assertThat(shown.waitingFor())
                        .as("what the full waits for")
                        .isNull());
        simulator.network().heal();
        cluster.completed(full);
    }
}
