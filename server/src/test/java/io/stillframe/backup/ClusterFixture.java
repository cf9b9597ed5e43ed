package io.stillframe.backup;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** Three simulated nodes and their collection. Time is virtual, so no test here depends on the machine's speed. */
abstract class ClusterFixture {
    final Simulator simulator = new Simulator(Long.getLong("sim.seed", 1));
    final MemoryDestination destination = new MemoryDestination();
    final Archive archive = new Archive(destination, null);
    TestCluster cluster = new TestCluster(simulator, "a", 3, destination);

    TestCluster anotherCluster(String name, int size) {
        return new TestCluster(simulator, name, size, destination);
    }

    void assertExact(JobInfo backup) {
        cluster.acknowledged.assertExact(archive, backup);
    }

    void pass(int seconds) {
        simulator.runFor(Duration.ofSeconds(seconds));
    }

    void beginOutage() {
        destination.beforeEachCall((_, _) -> {
            throw MemoryDestination.outage();
        });
    }

    void endOutage() {
        destination.beforeEachCall(MemoryDestination.Fault.NONE);
    }

    /**
     * Lets five minutes pass in which each of the manifests takes 11 s to read, and then begins an outage. A simulated task
     * takes no time, so each such read runs the rest of the world, and no other manifest can be read meanwhile.
     */
    void passWithSlowReadsOf(List<String> manifests, Runnable first) {
        AtomicBoolean busy = new AtomicBoolean();
        destination.beforeEachCall((_, name) -> {
            if (busy.get() && name.endsWith(".manifest")) {
                throw MemoryDestination.outage();
            }
            if (manifests.stream().anyMatch(name::endsWith)) {
                busy.set(true);
                pass(11);
                busy.set(false);
            }
        });
        first.run();
        long end = simulator.nowNanos() + Duration.ofMinutes(5).toNanos();
        simulator.runUntil(() -> simulator.nowNanos() >= end, Duration.ofMinutes(10));
        beginOutage();
    }
}
