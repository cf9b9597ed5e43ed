package io.stillframe.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.FailureKind;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A client around a switchover's pause. */
class PausedClientTest extends ModelTestBase {
    @Test
    void itDoesNotStormAClusterThatHasPausedOnlySomeRanges() {
        cluster.interceptor = (node, request, reply) -> reply.accept(
                request instanceof Request.Attempt
                        ? FailureKind.CLUSTER_PAUSED.failure()
                        : cluster.answer(node, request));
        CompletableFuture<Long> put = client.put(KEY, bytes(1));
        simulator.runFor(Duration.ofSeconds(2));
        assertThat(cluster.count(Request.Attempt.class)).isLessThan(20);

        cluster.interceptor = (node, request, reply) -> reply.accept(cluster.answer(node, request));
        long openedNanos = simulator.nowNanos();
        await(put);
        assertThat(since(openedNanos)).isLessThan(Duration.ofMillis(200));
    }

    @Test
    void itRefusesNoTransferForTheSlowFirstSecondsAfterAPause() {
        long startNanos = simulator.nowNanos();
        cluster.interceptor = (node, request, reply) -> {
            long millis = since(startNanos).toMillis();
            if (millis < 1_500) {
                reply.accept(FailureKind.CLUSTER_PAUSED.failure());
            } else {
                simulator.after(
                        Duration.ofMillis(millis < 5_000 ? 100 : 2).toNanos(),
                        () -> reply.accept(cluster.answer(node, request)));
            }
        };
        List<CompletableFuture<?>> transfers = new ArrayList<>();
        for (int number = 0; number < 500; number++) {
            // Each waits for the one before it, since only one of their keys can decide.
            List<Step> steps = List.of(Step.put(Key.of("a"), bytes(1)), Step.put(Key.of("z"), bytes(1)));
            transfers.add(client.write(new Write(List.of(), steps, false)));
            simulator.runFor(Duration.ofMillis(16));
        }
        transfers.forEach(this::await);
    }
}
