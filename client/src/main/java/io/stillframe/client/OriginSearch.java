package io.stillframe.client;

import io.stillframe.net.ClientEnvironment;
import io.stillframe.protocol.FindOrigin;
import io.stillframe.protocol.Origin;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.function.Consumer;

/** Asks the nodes of other clusters where theirs came from. It lives on the client's loop. */
final class OriginSearch {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** Every client asks throughout a restore, and the metadata leader answers them all. */
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private final ClientEnvironment environment;
    private final Loop loop;
    private final Consumer<Origin> onFound;
    private boolean busy;

    OriginSearch(ClientEnvironment environment, Loop loop, Consumer<Origin> onFound) {
        this.environment = environment;
        this.loop = loop;
        this.onFound = onFound;
    }

    /** Does nothing soon after another question. A failure needs no retry, since the node will be dialled again. */
    void ask(String address) {
        if (busy) {
            return;
        }
        busy = true;
        RpcCaller caller = new RpcCaller(environment, loop, Self.CLIENT);
        caller.call(address, new FindOrigin(), TIMEOUT).whenComplete((reply, failure) -> {
            caller.close();
            loop.schedule(PAUSE, () -> busy = false);
            if (failure == null && reply.origin() != null) {
                onFound.accept(reply.origin());
            }
        });
    }
}
