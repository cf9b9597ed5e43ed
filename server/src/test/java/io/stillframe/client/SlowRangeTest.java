package io.stillframe.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.protocol.Key;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SlowRangeTest extends ModelTestBase {
    private static final Duration TIME_PER_WRITE = Duration.ofMillis(3);

    private long busyUntilNanos;

    @Test
    void aBacklogForOneRangeHoldsUpNoWriteToAnotherOfItsNode() {
        cluster.split("m", 1);
        await(client.put(Key.of("z"), bytes("learns of the split")));
        cluster.interceptor = (node, request, reply) -> {
            long delayNanos = 0;
            if (request.routingKey().isBefore(Key.of("m"))) {
                busyUntilNanos = Math.max(busyUntilNanos, simulator.nowNanos()) + TIME_PER_WRITE.toNanos();
                delayNanos = busyUntilNanos - simulator.nowNanos();
            }
            simulator.after(delayNanos, () -> reply.accept(cluster.answer(node, request)));
        };
        for (int write = 0; write < 3_000; write++) {
            client.put(Key.of("hot/" + write), bytes(write));
        }

        CompletableFuture<Long> other = client.put(Key.of("z"), bytes("v"));
        simulator.runFor(Duration.ofSeconds(1));

        KnownIssue.expectedToFail(
                "the other range's write",
                () -> assertThat(other).as("the other range's write").isCompleted());
    }
}
