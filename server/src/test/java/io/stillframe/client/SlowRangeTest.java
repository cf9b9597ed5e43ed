package io.stillframe.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowRangeTest extends ModelTestBase {
    private static final Duration TIME_PER_WRITE = Duration.ofMillis(3);

    private long busyUntilNanos;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBacklogForOneRangeHoldsUpNoWriteToAnotherOfItsNode(boolean knowsOfTheSplit) {
        cluster.split("m", 1);
        if (knowsOfTheSplit) {
            await(client.fetchAllRoutes());
        }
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

        List<CompletableFuture<Long>> others = IntStream.range(0, 100)
                .mapToObj(write -> client.put(Key.of("z" + write), bytes("v")))
                .toList();
        simulator.runFor(Duration.ofSeconds(1));

        assertThat(others).as("the other range's writes").allMatch(other -> other.state() == Future.State.SUCCESS);
    }
}
