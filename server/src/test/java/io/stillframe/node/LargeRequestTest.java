package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Requests of very many keys. Their threads are held up here, which stands for the seconds that they can take. */
class LargeRequestTest {
    private static final Duration LONG = Duration.ofSeconds(8);
    private static final List<Key> KEYS = IntStream.rangeClosed(0, Limits.ORDINARY_KEYS_MAX)
            .mapToObj(number -> Key.of("{g}" + number))
            .toList();
    private static final Write INCREMENT_ALL = new Write(
            List.of(),
            KEYS.stream().<Step>map(key -> new Step.Increment(key, 1)).toList(),
            false);

    private final TestCluster cluster = TestCluster.of(3);

    @Test
    void otherRangesServeWhileALargeRequestIsDecodedWorkedOutOrRead() {
        cluster.fill(2);
        assertOthersGoOn("large-request", cluster.client().write(INCREMENT_ALL));
        assertOthersGoOn("large-write", cluster.client().write(INCREMENT_ALL));
        assertOthersGoOn("large-read", cluster.client().multiGet(KEYS));
        assertAllAre("2");
    }

    @Test
    void aLargeWriteKeepsItsPlaceAmongSmallOnes() {
        Key key = KEYS.getLast();
        CompletableFuture<Long> before = cluster.client().increment(key, 10);
        CompletableFuture<Response.Written> large = cluster.client().write(INCREMENT_ALL);
        CompletableFuture<Long> after = cluster.client().increment(key, 100);

        assertThat(cluster.result(before)).isEqualTo(10);
        assertThat(cluster.result(large).results().getLast().value()).asString().isEqualTo("11");
        assertThat(cluster.result(after)).isEqualTo(111);
    }

    @Test
    void aLargeWriteIsAppliedOnceIfItsLeaderDiesWhileWorkingItOut() {
        cluster.eventually("a known leader", () -> cluster.ranges().getLast().leader() != RangeDescriptor.NO_NODE);
        TestNode leader = cluster.withId(cluster.ranges().getLast().leader());
        leader.stall("large-write", LONG);
        CompletableFuture<Response.Written> large = cluster.client().write(INCREMENT_ALL);
        cluster.runFor(Duration.ofSeconds(1));
        leader.kill();

        assertThat(cluster.result(large).applied()).isTrue();
        assertAllAre("1");
    }

    private void assertOthersGoOn(String thread, CompletableFuture<?> large) {
        cluster.nodes.forEach(node -> node.stall(thread, LONG));
        cluster.runFor(Duration.ofSeconds(1));
        cluster.put("k000", thread);
        assertThat(cluster.get("k000")).isEqualTo(thread);
        assertThat(large).as("held up by " + thread).isNotDone();
        cluster.result(large);
    }

    private void assertAllAre(String value) {
        assertThat(cluster.result(cluster.client().multiGet(KEYS)))
                .extracting(Version::value)
                .allSatisfy(found -> assertThat(found).asString().isEqualTo(value));
    }
}
