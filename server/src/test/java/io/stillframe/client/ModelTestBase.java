package io.stillframe.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;

/** The real client against a {@link ModelCluster}, in virtual time. */
abstract class ModelTestBase {
    static final Key KEY = Key.of("key");
    static final ClientOptions OPTIONS = ClientOptions.of(List.copyOf(ModelCluster.ADDRESSES.values()));

    Simulator simulator;
    ModelCluster cluster;
    SimProcess process;
    AsyncClient client;

    @BeforeEach
    void startCluster() {
        start(1);
    }

    final void start(long seed) {
        simulator = new Simulator(seed);
        cluster = new ModelCluster(simulator);
        process = simulator.newMachine("client").start();
        client = new AsyncClient(process, process.newLoop("client"), OPTIONS);
        await(client.get(KEY));
        cluster.received.clear();
    }

    final <T> T await(CompletableFuture<T> future) {
        simulator.await("an answer", Duration.ofMinutes(2), future::isDone);
        return future.join();
    }

    final ErrorCode refusalOf(CompletableFuture<?> future) {
        simulator.await("a refusal", Duration.ofMinutes(2), future::isDone);
        return Futures.codeOf(future.exceptionNow());
    }

    final Duration since(long startNanos) {
        return Duration.ofNanos(simulator.nowNanos() - startNanos);
    }

    static byte[] bytes(Object value) {
        return value.toString().getBytes(UTF_8);
    }

    static String text(Version version) {
        return version.isLive() ? new String(version.value(), UTF_8) : null;
    }
}
