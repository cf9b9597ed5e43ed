package io.stillframe.sim.cluster;

import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.client.ScanPage;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The operator's way into the cluster. Its blocking calls run the simulation until they are answered. */
final class Terminal {
    /** Longer than the faults last, so running out of it means that the healed cluster is stuck. */
    static final Duration PATIENCE = Duration.ofMinutes(2);

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

    final ShutCheck shutCheck;

    private final Simulator simulator;
    private final SimProcess process;
    private final List<String> addresses;
    private final Loop loop;
    private AsyncClient client;

    Terminal(World world) {
        simulator = world.simulator();
        addresses = world.shape().addresses();
        process = simulator.newMachine("operator").start();
        loop = process.newLoop("client");
        shutCheck = new ShutCheck(world);
        restartClient();
    }

    /** A former source that is promoted serves only new clients, until it is declared the successor. */
    void restartClient() {
        client = new AsyncClient(process, loop, ClientOptions.of(addresses).withTimeout(PATIENCE));
    }

    /** Makes the call once, to any node, without waiting. */
    <R> CompletableFuture<R> send(Call<R> call) {
        return sendTo(simulator.pick(addresses), call);
    }

    <R> CompletableFuture<R> sendTo(String address, Call<R> call) {
        return client.call(address, call, CALL_TIMEOUT);
    }

    /** Repeats the call through outages, and throws any other refusal. */
    <R> R call(Call<R> call) {
        return await(call.toString(), _ -> send(call));
    }

    /** Repeats the request through outages, without waiting. */
    <R> CompletableFuture<R> persist(Function<AsyncClient, CompletableFuture<R>> request) {
        return Futures.retry(loop, PATIENCE, RETRY_PAUSE, Futures::isTransient, () -> request.apply(client));
    }

    /** All keys, as one page. A scan that a fault holds up for longer than the retention is made again. */
    Optional<ScanPage> scanUnlessClosed() {
        try {
            ScanPage page = await("a scan", _ -> client.scan(Span.ALL, Integer.MAX_VALUE));
            List<Version> rows = new ArrayList<>(page.rows());
            while (page.resume() != null) {
                ScanPage last = page;
                page = await(
                        "a scan",
                        _ -> client.scan(Span.ALL.withStart(last.resume()), last.timestamp(), Integer.MAX_VALUE));
                rows.addAll(page.rows());
            }
            return Optional.of(new ScanPage(page.timestamp(), rows, null));
        } catch (StillframeException refusal) {
            return switch (refusal.code()) {
                case RESTORING -> Optional.empty();
                case TOOOLD -> scanUnlessClosed();
                default -> throw refusal;
            };
        }
    }

    <R> R await(String what, Function<AsyncClient, CompletableFuture<R>> request) {
        CompletableFuture<R> answer = persist(request);
        simulator.await(what, PATIENCE.multipliedBy(3), answer::isDone);
        if (answer.isCompletedExceptionally() && Futures.isTransient(answer.exceptionNow())) {
            throw new AssertionError("No progress: " + what + " ended in " + Futures.messageOf(answer.exceptionNow()));
        }
        return Futures.await(answer);
    }
}
