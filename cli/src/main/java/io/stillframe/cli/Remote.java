package io.stillframe.cli;

import io.stillframe.backup.switchover.Reopening;
import io.stillframe.backup.switchover.Switchover;
import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.machine.NettyEnvironment;
import io.stillframe.meta.Admin;
import io.stillframe.net.Seeds;
import io.stillframe.net.Tls;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Directive;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.protocol.StillframeException;
import io.stillframe.rpc.CallAttempts;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A command's connection to a cluster. Calls block, and move to another node when one fails. For one thread. */
final class Remote implements AutoCloseable {
    private static final Duration DESCRIBE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration RETRY_TIME = Duration.ofSeconds(10);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

    /** Long enough for a node to restart, and for a permit to expire. */
    private static final Duration DOUBT_TIME = Duration.ofSeconds(30);

    /** A name that takes longer is still dialled, once it has been looked up. */
    private static final Duration LOOKUP_PATIENCE = Duration.ofMillis(250);

    private final List<String> addresses;
    private final NettyEnvironment environment;
    private final Loop loop;
    private final RpcCaller caller;
    private final Seeds seeds;
    private @Nullable AsyncClient client;
    private @Nullable String chosen;
    private @Nullable String lastFailed;
    private boolean hasChangedSomething;

    Remote(List<String> addresses, @Nullable Path certs) {
        this.addresses = addresses;
        this.environment = NettyEnvironment.forClient(certs == null ? null : Tls.load(certs));
        this.loop = environment.newLoop("command");
        this.caller = new RpcCaller(environment, loop, Self.OPERATOR);
        this.seeds = caller.seeds(addresses);
    }

    /** Lets the cluster recognise a repeat of a call that starts something. */
    static long newRequestId() {
        return new SecureRandom().nextLong();
    }

    <R> R call(Call<R> call) {
        return call(call, CALL_TIMEOUT);
    }

    /**
     * Fails at once if no node serves, since waiting would rarely help. A call that may have changed something waits for
     * its outcome, and fails only with UNKNOWN unless it learns that nothing was done.
     */
    <R> R call(Call<R> call, Duration timeout) {
        return call(call, timeout, RETRY_TIME);
    }

    /** Tries only one more node, for a call whose refusal is itself the news. */
    <R> R callBriefly(Call<R> call) {
        return call(call, CALL_TIMEOUT, RETRY_PAUSE);
    }

    private <R> R call(Call<R> call, Duration timeout, Duration retryTime) {
        return persist(call, retryTime, () -> caller.wayTo(List.of(servingNode()), timeout));
    }

    /** For a call that a node takes before it serves. It waits a little for nodes that are still starting. */
    <R> R callAnyNode(Call<R> call) {
        return persist(call, RETRY_TIME, () -> caller.wayTo(Futures.await(lookUp()), CALL_TIMEOUT));
    }

    private <R> R persist(Call<R> call, Duration retryTime, Supplier<CallAttempts.Way> findWay) {
        CallAttempts<R> attempts = new CallAttempts<>(call);
        Polling sinceFirstFailure = null;
        while (true) {
            CallAttempts.Way way = null;
            try {
                way = findWay.get();
                R reply = Futures.await(attempts.attempt(way));
                hasChangedSomething |= call instanceof Directive<R> directive && !directive.dryRun();
                return reply;
            } catch (StillframeException e) {
                lastFailed = chosen == null ? lastFailed : chosen;
                chosen = null;
                sinceFirstFailure = sinceFirstFailure == null ? new Polling() : sinceFirstFailure;
                boolean outOfTime = attempts.isInDoubt()
                        ? sinceFirstFailure.hasLasted(DOUBT_TIME)
                        : way == null || sinceFirstFailure.hasLasted(retryTime);
                if (outOfTime || !attempts.isWorthRepeating(e)) {
                    throw attempts.giveUp(hasChangedSomething ? afterAChange(e) : e);
                }
                Futures.await(Futures.delay(loop, RETRY_PAUSE));
            }
        }
    }

    /** Many commands go on after a change, if only to wait for it. */
    private static StillframeException afterAChange(StillframeException failure) {
        return new StillframeException(
                failure.code(),
                failure.getMessage() + "\nWhat this command has already done or started stays in effect.");
    }

    /** One attempt at one node, which ends if that falls silent. Any thread may make it. */
    <R> R callNode(String address, Call<R> call) {
        return Futures.await(caller.askAny(List.of(address), call, CALL_TIMEOUT));
    }

    CompletableFuture<Admin.Description> describe(String address) {
        return caller.call(address, new Admin.Describe(), DESCRIBE_TIMEOUT);
    }

    Switchover.Result switchOver(List<String> to, Consumer<Switchover.Step> onStep) {
        return Futures.await(Switchover.run(environment, loop, addresses, to, onStep));
    }

    void requireShut(FindSuccessor.Successor successor) {
        Futures.await(Reopening.requireShut(environment, loop, successor));
    }

    AsyncClient client() {
        if (client == null) {
            servingNode(); // Says at once why no node serves, which the client would only after its timeout.
            client = new AsyncClient(environment, loop, ClientOptions.of(addresses));
        }
        return client;
    }

    @Override
    public void close() {
        environment.close();
    }

    /** Asks all nodes at once, so that a dead or frozen one costs no time. The last that failed is the last choice. */
    String servingNode() {
        if (chosen == null) {
            CompletableFuture<String> first = new CompletableFuture<>();
            List<CompletableFuture<String>> probes =
                    Futures.await(lookUp()).stream().map(this::probe).toList();
            probes.forEach(probe -> probe.thenAccept(address -> {
                if (!address.equals(lastFailed)) {
                    first.complete(address);
                }
            }));
            Futures.all(probes).whenComplete((_, _) -> settle(first, probes));
            chosen = Futures.await(first);
        }
        return chosen;
    }

    private CompletableFuture<List<String>> lookUp() {
        CompletableFuture<?> refreshed =
                CompletableFuture.completedFuture(seeds).thenComposeAsync(Seeds::refresh, loop);
        return Futures.withTimeout(loop, refreshed, LOOKUP_PATIENCE, "looking names up")
                .handleAsync((_, _) -> seeds.addresses(), loop);
    }

    private CompletableFuture<String> probe(String address) {
        return describe(address)
                .thenCompose(node -> node.serving()
                        ? CompletableFuture.completedFuture(address)
                        : Futures.failed(ErrorCode.UNAVAILABLE, address + " is waiting for " + node.waitingFor()));
    }

    private static void settle(CompletableFuture<String> first, List<CompletableFuture<String>> probes) {
        List<String> reasons = new ArrayList<>();
        for (CompletableFuture<String> probe : probes) {
            if (probe.isCompletedExceptionally()) {
                reasons.add(Futures.messageOf(probe.exceptionNow()));
            } else {
                first.complete(probe.resultNow());
            }
        }
        first.completeExceptionally(new StillframeException(
                ErrorCode.UNAVAILABLE,
                "no node serves:\n  " + String.join("\n  ", reasons)
                        + "\nCheck --addr and --certs, and that the nodes are running."));
    }
}
