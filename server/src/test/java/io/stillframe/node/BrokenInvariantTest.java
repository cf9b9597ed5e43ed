package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.machine.NettyEnvironment;
import io.stillframe.runtime.Invariants;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BrokenInvariantTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBrokenInvariantStopsTheProcessEvenIfAFutureSwallowsItsException(boolean onLoop) {
        CompletableFuture<Throwable> halt = new CompletableFuture<>();
        try (NettyEnvironment environment = new NettyEnvironment(1, null, halt::complete)) {
            Executor thread = onLoop ? environment.newLoop("loop") : environment.newBackgroundWorkers("worker", 1);

            CompletableFuture.runAsync(() -> Invariants.check(false, "it holds"), thread)
                    .exceptionally(_ -> null)
                    .join();

            assertThat(halt.getNow(null)).hasMessage("Broken invariant: it holds");
        }
    }
}
