package io.stillframe.client;

import io.stillframe.net.ClientEnvironment;
import io.stillframe.protocol.FindOrigin;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Asks the nodes of other clusters where theirs came from. It lives on the client's loop. */
final class OriginSearch {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** Every client asks throughout a restore, and the metadata leader answers them all. */
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private final ClientEnvironment environment;
    private final Loop loop;
    private final Function<FindOrigin.Reply, CompletableFuture<Void>> onFound;
    private boolean busy;

    OriginSearch(
            ClientEnvironment environment, Loop loop, Function<FindOrigin.Reply, CompletableFuture<Void>> onFound) {
        this.environment = environment;
        this.loop = loop;
        this.onFound = onFound;
    }

    /** Does nothing until shortly after the last answer has been acted on. A failure needs no retry, since the node will be dialled again. */
    void ask(String address) {
        if (busy) {
            return;
        }
        busy = true;
        RpcCaller caller = new RpcCaller(environment, loop, Self.CLIENT);
        caller.call(address, new FindOrigin(), TIMEOUT)
                .whenComplete((unused, unusedFailure) -> caller.close())
                .thenCompose(onFound)
                .whenComplete((unused, unusedFailure) -> loop.schedule(PAUSE, () -> busy = false));
    }
}
