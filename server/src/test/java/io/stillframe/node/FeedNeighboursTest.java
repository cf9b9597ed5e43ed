package io.stillframe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.environment.NodeMemory.Share;
import io.stillframe.meta.Admin;
import io.stillframe.net.Connection;
import io.stillframe.net.Network;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimProcess;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The known issues of what a Redis client's feed does to others. */
class FeedNeighboursTest {
    private final TestCluster cluster = new TestCluster(Long.getLong("sim.seed", 1));
    private final TestNode node = cluster.add("");
    private long start;

    @BeforeEach
    void form() {
        node.join = List.of(node.address);
        node.limitMemory = memory -> memory.budget(Share.REPLIES).setLimitBytes(4 << 20);
        node.start();
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.awaitServing();
        start = cluster.result(cluster.client().now());
    }

    @Test
    void aFeedThatWaitsOnQuietKeysHoldsUpNoOtherOnItsConnection() {
        cluster.put("orders/1", "v");
        cluster.runFor(Duration.ofSeconds(2));
        StringBuilder replies = new StringBuilder();
        Consumer<String> redis = cluster.connectByRedis(node, replies);

        redis.accept("SF.CHANGES refunds/ refunds0 FROM " + start + " BLOCK 0\r\n");
        redis.accept("SF.CHANGES orders/ orders0 FROM " + start + "\r\n");
        cluster.runFor(Duration.ofSeconds(20));

        KnownIssue.expectedToFail("orders/1", () -> assertThat(replies).contains("orders/1"));
        redis.accept("PING\r\n");
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(replies).contains("orders/1");
    }

    /** Each page is kept for its connection's next call. */
    @Test
    void pagesOfInterruptedCallsLeaveRoomForOtherReplies() {
        for (int number = 0; number < 50; number++) {
            cluster.put("event/" + number, "v".repeat(40_000));
        }
        StringBuilder replies = new StringBuilder();
        Consumer<String> reader = cluster.connectByRedis(node, replies);
        SimProcess consumers = cluster.simulator.newMachine("consumers").start();
        Loop loop = consumers.newLoop("consumers");
        byte[] commands = ("SF.CHANGES e f FROM " + start + " LIMIT 5000\r\nPING\r\n").getBytes(UTF_8);
        for (int consumer = 0; consumer < 10; consumer++) {
            Connection connection = consumers.network().connect(node.machine.name() + ":7401", loop, new Discarding());
            loop.execute(() -> connection.send(commands));
            cluster.runFor(Duration.ofMillis(400));
        }
        cluster.runFor(Duration.ofSeconds(20));

        reader.accept("GET event/1\r\n");
        cluster.runFor(Duration.ofSeconds(1));

        KnownIssue.expectedToFail("OVERLOADED", () -> assertThat(replies).startsWith("$40000"));
    }

    private static final class Discarding implements Network.Receiver {
        @Override
        public void onFrame(byte[] frame) {}

        @Override
        public void onClosed(String reason) {}
    }
}
