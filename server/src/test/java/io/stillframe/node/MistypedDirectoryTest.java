package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.stillframe.meta.Admin;
import io.stillframe.range.ReplicaStatus;
import io.stillframe.sim.SimDisk;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 3 starts on an empty directory as node 4, and is corrected just as the metadata group makes that a voter. */
class MistypedDirectoryTest {
    @Test
    void theMetadataGroupServesOnceEveryNodeHasItsOwnDirectoryAgain() {
        seeds().mapToObj(Mistake::new).forEach(mistake -> {
            assertThatCode(mistake.cluster::status).doesNotThrowAnyException();
            mistake.cluster.awaitAllOn(1, 2, 3);
            assertThat(mistake.cluster.get("k")).isEqualTo("v");
        });
    }

    /** The moment lasts a few milliseconds, so a run can miss it. */
    private static IntStream seeds() {
        return IntStream.rangeClosed(1, 10);
    }

    private static final class Mistake {
        final TestCluster cluster;
        final SimDisk right;
        final SimDisk mistyped = TestNode.emptyDisk();
        private final TestNode third;

        Mistake(int seed) {
            cluster = new TestCluster(seed);
            IntStream.range(0, 3).forEach(_ -> cluster.add("").start());
            cluster.runFor(Duration.ofSeconds(1));
            cluster.call(new Admin.Init());
            cluster.awaitServing();
            cluster.put("k", "v");
            cluster.runFor(Duration.ofSeconds(5));
            third = cluster.withId(3);
            right = third.disk;

            restartOn(mistyped);
            awaitMetadataAtSuccessor();
            restartOn(right);
            cluster.runFor(Duration.ofMinutes(1));
        }

        void restartOn(SimDisk disk) {
            third.kill();
            third.disk = disk;
            third.start();
        }

        private void awaitMetadataAtSuccessor() {
            cluster.simulator.await("the successor", Duration.ofMinutes(1), third::isServing);
            for (int millis = 0; metadataAppliedAt(third) < metadataAppliedAt(cluster.withId(1)); millis++) {
                assertThat(millis).as("time spent waiting for the copy").isLessThan(60_000);
                cluster.runFor(Duration.ofMillis(1));
            }
        }

        private long metadataAppliedAt(TestNode node) {
            return cluster.result(node.node.ranges().replicas()).stream()
                    .filter(replica -> !replica.route().range().holdsKeys())
                    .mapToLong(ReplicaStatus::appliedIndex)
                    .sum();
        }
    }
}
