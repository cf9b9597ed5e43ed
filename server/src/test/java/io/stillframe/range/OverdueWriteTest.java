package io.stillframe.range;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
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

    @Test
    void aStreamOfWritesThatAllBecomeOverdueStarvesNoRead() {
        assertThat(readBesideHastyWrites(Duration.ofMillis(40))).isInstanceOf(Response.Values.class);
    }

    /** The read is sent away after 400 ms, and its retry waits for newer writes. */
    @Test
    void evenIfACommitTakesLongerThanARequestWaits() {
        Response answer = readBesideHastyWrites(Duration.ofMillis(300));

        KnownIssue.expectedToFail("Redirect", () -> assertThat(answer).isInstanceOf(Response.Values.class));
    }

    /** Each write expires 15 ms after it is sent, and takes longer than that to commit. */
    private Response readBesideHastyWrites(Duration oneWay) {
        cluster.put("k", "old");
        TestNode leader = cluster.leader("k");
        cluster.delay(oneWay);
        Write write = new Write(List.of(), List.of(Step.put(Key.of("other"), new byte[0])), false);
        CompletableFuture<Response> read = null;
        for (int sequence = 1; sequence <= 100; sequence++) {
            long issuedAt = leader.ranges.now() + Duration.ofMillis(15).toNanos() - Limits.RETRY_WINDOW_NANOS;
            cluster.send(leader, new Request.Attempt(9, sequence, 0, issuedAt, 0, new long[0], write));
            cluster.run(10);
            if (sequence == 20) {
                read = cluster.send(leader, TestCluster.latest("k"));
            }
        }
        assertThat(read).isDone();
        return read.join();
    }
}
