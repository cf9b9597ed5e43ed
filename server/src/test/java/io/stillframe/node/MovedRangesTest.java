package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Placement moves ranges between sets of nodes, so a client's route can name none of a range's present nodes. */
class MovedRangesTest {
    private static final int RANGES = 200;

    /** Far enough apart that the routes which follow one range in a lookup do not include the next. */
    private static final int READ_EVERY = 5;

    @Test
    void aClientFindsManyMovedRangesAtOnce() {
        TestCluster cluster = TestCluster.of(3);
        List<String> keys = cluster.fill(RANGES);
        cluster.result(cluster.client().fetchAllRoutes());
        IntStream.range(0, 3).forEach(_ -> cluster.add("").start());
        cluster.awaitServing();
        // A drain can move the metadata leader, and only a command with a permit is sent again to the next one.
        IntStream.of(1, 2, 3)
                .forEach(node -> cluster.result(cluster.command(cluster.withId(1), new Admin.DrainNode(node, false))));
        cluster.awaitAllOn(4, 5, 6);
        cluster.runFor(Duration.ofSeconds(10));

        CompletableFuture<?>[] reads = IntStream.iterate(0, i -> i < RANGES, i -> i + READ_EVERY)
                .mapToObj(i -> cluster.client().get(Key.of(keys.get(i))))
                .toArray(CompletableFuture[]::new);
        cluster.runFor(Duration.ofMillis(250));

        assertThat(CompletableFuture.allOf(reads)).isCompleted();
    }
}
