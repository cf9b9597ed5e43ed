package io.stillframe.backup.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.runtime.Loop;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class HangWatchTest {
    private final Simulator simulator = new Simulator(1);
    private final Loop loop = simulator.newMachine("a").start().newLoop("jobs");
    private final AtomicLong bytesRead = new AtomicLong();
    private final CompletableFuture<String> step = new CompletableFuture<>();
    private final CompletableFuture<String> watched = CompletableFuture.supplyAsync(
                    () -> new HangWatch(loop, bytesRead::get).watch(step, "the step"), loop)
            .thenCompose(Function.identity());

    @Test
    void aStepThatKeepsReadingMayTakeAnyTime() {
        readSlowly();

        loop.execute(() -> step.complete("rows"));
        simulator.runFor(Duration.ofSeconds(1));
        assertThat(watched).isCompletedWithValue("rows");
    }

    @Test
    void aStepFailsAMinuteAfterItsLastRead() {
        readSlowly();

        simulator.runFor(Duration.ofSeconds(55));
        assertThat(watched).isNotDone();
        simulator.runFor(Duration.ofSeconds(15));
        assertThat(watched).isCompletedExceptionally();
    }

    private void readSlowly() {
        for (int read = 0; read < 20; read++) {
            simulator.runFor(Duration.ofSeconds(50));
            bytesRead.incrementAndGet();
        }
    }
}
