package io.stillframe.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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
        cluster.interceptor = this::serveSlowlyBeforeM;
        for (int write = 0; write < 3_000; write++) {
            client.put(Key.of("hot/" + write), bytes(write));
        }

        List<CompletableFuture<Long>> others = IntStream.range(0, 100)
                .mapToObj(write -> client.put(Key.of("z" + write), bytes("v")))
                .toList();
        simulator.runFor(Duration.ofSeconds(1));

        assertThat(others).as("the other range's writes").allMatch(other -> other.state() == Future.State.SUCCESS);
    }

    @Test
    void pipelinesThatFillANodeWithOneRangesWritesGetNoOtherWriteRefused() {
        cluster.split("m", 1);
        cluster.reviewBacklogs(1);
        cluster.interceptor = this::serveSlowlyBeforeM;
        List<AsyncClient> clients = IntStream.range(0, 8)
                .mapToObj(i -> new AsyncClient(process, process.newLoop("client" + i), OPTIONS))
                .toList();
        clients.forEach(each -> await(each.fetchAllRoutes()));

        List<CompletableFuture<Long>> others = new ArrayList<>();
        for (int round = 0; round < 200; round++) {
            for (AsyncClient each : clients) {
                for (int write = 0; write < 10; write++) {
                    each.put(Key.of("hot"), new byte[1_000]);
                }
                others.add(each.put(Key.of("z" + others.size()), bytes("v")));
            }
            simulator.runFor(Duration.ofMillis(50));
        }
        simulator.await("all answers", OPTIONS.timeout(), () -> others.stream().allMatch(Future::isDone));

        List<ErrorCode> refusals = others.stream()
                .filter(CompletableFuture::isCompletedExceptionally)
                .map(other -> Futures.codeOf(other.exceptionNow()))
                .toList();
        assertThat(refusals).isSubsetOf(ErrorCode.OVERLOADED);
        assertThat(refusals).as("refusals for the other range").isEmpty();
    }

    private void serveSlowlyBeforeM(int node, Request request, Consumer<Response> reply) {
        long delayNanos = 0;
        if (request.routingKey().isBefore(Key.of("m"))) {
            busyUntilNanos = Math.max(busyUntilNanos, simulator.nowNanos()) + TIME_PER_WRITE.toNanos();
            delayNanos = busyUntilNanos - simulator.nowNanos();
        }
        simulator.after(delayNanos, () -> reply.accept(cluster.answer(node, request)));
    }
}
