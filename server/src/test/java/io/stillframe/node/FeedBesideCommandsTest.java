package io.stillframe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A feed whose pages each wait seconds for the export throttle, on a connection that has other work too. */
class FeedBesideCommandsTest {
    private static final List<String> KEYS =
            IntStream.range(0, 5).mapToObj(n -> "k" + n).toList();
    private static final Duration PROMPTLY = Duration.ofMillis(100);

    private final TestCluster cluster = TestCluster.of(3);
    private final StringBuilder replies = new StringBuilder();
    private final Consumer<String> redis = cluster.connectByRedis(cluster.nodes.getFirst(), replies);
    private long start;

    @BeforeEach
    void writeUnderAThrottle() {
        start = cluster.result(cluster.client().now());
        KEYS.forEach(key -> cluster.put(key, "v".repeat(1 << 20)));
        cluster.set("export.rate", "512KiB");
        cluster.runFor(Duration.ofSeconds(2));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " BLOCK 0"})
    void noRedisCommandWaitsForItAndItStillGivesEachVersionOnce(String options) {
        List<String> given = new ArrayList<>();
        String position = "FROM " + start;
        for (int poll = 1; poll <= 200; poll++) {
            replies.setLength(0);
            redis.accept("SF.CHANGES k l " + position + " LIMIT 1" + options + "\r\n");
            cluster.runFor(Duration.ofMillis(poll % 3));
            redis.accept("DEL k-absent\r\nINCR count\r\n");
            cluster.runFor(PROMPTLY);

            List<String> lines = replies.toString().lines().toList();
            assertThat(lines).endsWith(":" + poll);
            position = "CURSOR " + lines.get(2);
            lines.stream().filter(KEYS::contains).forEach(given::add);
        }
        assertThat(given).isEqualTo(KEYS);
    }

    @Test
    void feedsOfOneSpanThatAskByTimestampGetTheirPagesToo() {
        for (int poll = 0; poll < 100; poll++) {
            redis.accept("SF.CHANGES k l FROM " + start + " LIMIT 1\r\nPING\r\n");
            cluster.runFor(PROMPTLY);
            redis.accept("SF.CHANGES k l FROM " + (start + 1) + " LIMIT 1\r\nPING\r\n");
            cluster.runFor(PROMPTLY);
        }

        assertThat(replies.toString().lines().filter("k0"::equals).count()).isGreaterThan(1);
    }

    @Test
    void aFeedWaitsForItsPageIfOnlyFeedsAreBehindIt() {
        redis.accept("SF.CHANGES k l FROM " + start + " LIMIT 1\r\nSF.CHANGES k l FROM " + start + " BLOCK 0\r\n");
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(replies.toString().lines()).filteredOn("k0"::equals).hasSize(2);
    }

    @Test
    void noJavaRequestWaitsForItsClientsFeeds() {
        var client = cluster.client();
        var feeds = Stream.generate(() -> client.changes(Span.ALL, start, 1, Duration.ofDays(1)))
                .limit(100)
                .toList();
        cluster.runFor(Duration.ofMillis(300));

        var put = client.put(Key.of("k9"), "v".getBytes(UTF_8));
        var get = client.get(Key.of("k0"));
        var now = client.now();
        cluster.runFor(PROMPTLY);

        assertThat(List.of(put, get, now)).allMatch(request -> request.isDone() && !request.isCompletedExceptionally());
        assertThat(feeds).anyMatch(feed -> !feed.isDone());
    }
}
