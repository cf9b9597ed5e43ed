package io.stillframe.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DurabilityTest {
    private static final Duration STALL = Duration.ofMillis(200);

    private final TestCluster cluster = new TestCluster();

    /** Node 1 leads. */
    @ParameterizedTest
    @CsvSource({"1, 2", "2, 3"})
    void aWriteIsNotAcknowledgedUntilAMajorityHasSyncedIt(int slow, int alsoSlow) {
        cluster.put("k", "old");
        Request write = cluster.attempt(Step.delete(Key.of("k")));
        cluster.node(slow).machine.stallDisk(STALL.toNanos());
        cluster.node(alsoSlow).machine.stallDisk(STALL.toNanos());

        CompletableFuture<Response> answer = cluster.send(cluster.node(1), write);
        cluster.run(STALL.toMillis() - 1);

        assertThat(answer).isNotDone();
        assertThat(cluster.await(answer)).isInstanceOf(Response.Written.class);
    }
}
