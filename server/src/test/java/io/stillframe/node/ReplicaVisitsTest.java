package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.range.host.RangeHost;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts how many replicas a node looks at, so that a walk over all of them fails here and not in a dense cluster. */
class ReplicaVisitsTest {
    private static final int RANGES = 2000;

    /** A slice of 512, and a look at the next. */
    private static final int VISITS_PER_STEP_MAX = 514;

    private final TestCluster cluster = TestCluster.inZones("a", "b", "c");
    private final List<Key> keys = IntStream.range(1, RANGES)
            .mapToObj(i -> Key.of("k%04d".formatted(i)))
            .toList();

    private record Visits(long mostInOneStep, long perSecond) {}

    /** One story, since the ranges take longer to make than any part of it. */
    @Test
    void noStepLooksAtAllReplicasAndAnIdleRangeCostsNothing() {
        cluster.call(new Admin.SpreadRanges(keys));
        cluster.runFor(Duration.ofSeconds(15));
        cluster.result(cluster.client().fetchAllRoutes());

        Visits serving = visitsWhileWriting(Duration.ofSeconds(31));
        assertThat(serving.mostInOneStep()).isBetween(1L, (long) VISITS_PER_STEP_MAX);
        assertThat(serving.perSecond()).isLessThan(RANGES / 2);

        TestNode lost = cluster.withId(3);
        lost.kill();
        assertThat(visitsWhileWriting(Duration.ofSeconds(5)).mostInOneStep()).isLessThan(VISITS_PER_STEP_MAX);
        assertThat(cluster.status().unavailableRanges()).isZero();
        assertThat(cluster.withId(1).node.ranges().leaseTime().spans()).isNotEmpty();
        assertThat(visitsWhileWriting(Duration.ofSeconds(5)).perSecond()).isLessThan(RANGES / 2);

        CompletableFuture<?> now =
                cluster.withId(1).node.ranges().presentOfLeases(task -> cluster.simulator.after(1, task));
        CompletableFuture<?> round = cluster.withId(1).node.ranges().activity(0, 1);
        assertThat(visitsDuring(Duration.ofSeconds(1)).mostInOneStep()).isLessThan(VISITS_PER_STEP_MAX);
        assertThat(CompletableFuture.allOf(now, round)).isCompleted();

        // The last node is without a majority, so all its replicas want to campaign for as long as that lasts.
        cluster.withId(2).kill();
        assertThat(visitsDuring(Duration.ofSeconds(4)).mostInOneStep()).isLessThan(VISITS_PER_STEP_MAX);
        assertThat(visitsDuring(Duration.ofSeconds(2)).perSecond())
                .as("a tick for each is 100 a second")
                .isLessThan(40L * RANGES);

        cluster.withId(2).start();
        lost.start();
        cluster.awaitServing();
        cluster.eventually("all ranges whole", () -> cluster.status().underReplicatedRanges() == 0);
        // A node that has started looks once at all its leases, to begin its audit at any of them.
        cluster.runFor(Duration.ofSeconds(6));

        CompletableFuture<?> handedOver = cluster.withId(1).node.handOver();
        assertThat(visitsDuring(Duration.ofSeconds(5)).mostInOneStep()).isLessThan(VISITS_PER_STEP_MAX);
        assertThat(handedOver).isCompleted();
        assertThat(cluster.withId(1).node.ranges().leaseTime().spans()).isEmpty();
    }

    private Visits visitsWhileWriting(Duration time) {
        CompletableFuture<?>[] writes = new CompletableFuture<?>[(int) time.toSeconds()];
        for (int second = 0; second < writes.length; second++) {
            int index = second;
            cluster.simulator.after(
                    Duration.ofSeconds(second).toNanos(),
                    () -> writes[index] = cluster.client().put(cluster.simulator.pick(keys), new byte[1]));
        }
        Visits visits = visitsDuring(time);
        assertThat(CompletableFuture.allOf(writes)).isCompleted();
        return visits;
    }

    /** Of the node that looks at most. */
    private Visits visitsDuring(Duration time) {
        Map<RangeHost, Long> first = new HashMap<>();
        cluster.nodes.stream()
                .filter(TestNode::isUp)
                .map(node -> (RangeHost) node.node.ranges())
                .forEach(host -> first.put(host, host.replicaVisits()));
        first.keySet().forEach(RangeHost::takeLongestWalk);
        Map<RangeHost, Long> last = new HashMap<>(first);
        long[] most = {0};
        cluster.simulator.runUntil(
                () -> {
                    for (Map.Entry<RangeHost, Long> seen : last.entrySet()) {
                        long visits = seen.getKey().replicaVisits();
                        most[0] = Math.max(most[0], visits - seen.setValue(visits));
                    }
                    return false;
                },
                time);
        long total = first.keySet().stream()
                .mapToLong(host -> host.replicaVisits() - first.get(host))
                .max()
                .orElseThrow();
        // One event of the simulator runs several tasks, so it may well have a few slices.
        assertThat(most[0]).as("visits without a pause").isLessThan(RANGES);
        long longest = first.keySet().stream()
                .mapToLong(RangeHost::takeLongestWalk)
                .max()
                .orElseThrow();
        return new Visits(longest, total / time.toSeconds());
    }
}
