package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.stillframe.KnownIssue;
import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.meta.Admin;
import io.stillframe.sim.Simulator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One cluster after another is restored from a collection, and takes it over. */
class ManyFailoversTest {
    private final Simulator simulator = new Simulator(Long.getLong("sim.seed", 1));
    private final MemoryDestination destination = new MemoryDestination();
    private TestCluster cluster = new TestCluster(simulator, "a", 1, destination);

    @BeforeEach
    void backUp() {
        cluster.load(1, 10);
        cluster.completed(cluster.startFull());
    }

    @Test
    void theNewestStateNeedsNoClustersNameAfterFortyOfThem() {
        for (int failover = 1; failover <= 40; failover++) {
            restoreNext();
            takeOver();
        }

        KnownIssue.expectedToFail(
                "several clusters",
                () -> assertThatCode(() -> new Archive(destination, null).chain(null))
                        .doesNotThrowAnyException());
    }

    /** The more there have been, the likelier it is that a new cluster draws a tag which one of them had. */
    @Test
    void aRestoredKeyCanAlwaysBeReadAsOfItsOwnVersion() {
        KnownIssue.expectedToFail("another cluster", () -> {
            for (int failover = 1; failover <= 60; failover++) {
                restoreNext();
                long version = cluster.await(() -> cluster.client.get(key(0))).timestamp();
                assertThatCode(() -> cluster.await(() -> cluster.client.getAsOf(key(0), version)))
                        .doesNotThrowAnyException();
                takeOver();
            }
        });
    }

    private void restoreNext() {
        String former = cluster.status().clusterId();
        cluster = cluster.replace(new Admin.InitForRestore());
        cluster.completed(cluster.call(new JobCalls.RestoreOnline(
                new JobCalls.RestoreCluster(cluster.newRequestId(), URI, null, NEWEST, former, false))));
    }

    private void takeOver() {
        cluster.write(List.of(key(1)), 10);
        FailoverFixture.takeOver(cluster);
    }
}
