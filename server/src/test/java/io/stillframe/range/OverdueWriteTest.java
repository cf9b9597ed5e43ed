package io.stillframe.range;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A client that is told UNKNOWN reads to learn the outcome, and by then its write has expired. */
class OverdueWriteTest {
    private final TestCluster cluster = new TestCluster();

    @Test
    void aReadDoesNotPassALoggedWriteWhoseClientHasGivenUp() {
        cluster.put("k", "old");
        TestNode leader = cluster.leader("k");
        long issuedAt = leader.ranges.now() + Duration.ofMillis(500).toNanos() - Limits.RETRY_WINDOW_NANOS;
        Write write = new Write(List.of(), List.of(Step.put(Key.of("k"), "new".getBytes(UTF_8))), false);
        leader.holdWriter();
        cluster.send(leader, new Request.Attempt(9, 1, 0, issuedAt, 0, new long[0], write));

        cluster.run(100);
        assertThat(cluster.get("k")).as("while its client still waits").isEqualTo("old");

        cluster.run(500);
        CompletableFuture<Response> read = cluster.send(leader, TestCluster.latest("k"));
        cluster.run(100);
        leader.releaseWriter();

        assertThat(((Response.Values) cluster.await(read)).versions().getFirst().value())
                .asString(UTF_8)
                .isEqualTo("new");
    }
}
