package io.stillframe.gateway;

import io.stillframe.access.Guard;
import io.stillframe.client.ClientOptions;
import io.stillframe.environment.Environment;
import io.stillframe.rpc.Self;
import io.stillframe.rpc.server.RequestWatcher;
import io.stillframe.runtime.Loop;
import java.time.Duration;

/** What {@link Gateway} puts together, on the simulator's loops and network. All from the bytes inwards is the same. */
public final class SimGateway {
    private static final int CONNECTIONS_MAX = 100;

    /** Longer than any fault, so the gateway has no reason to close a connection. */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);

    private SimGateway() {}

    public static void start(Environment environment, String address, ClientOptions cluster, Self self, OwnNode local) {
        GatewayState state = new GatewayState(
                new GatewayLimits(CONNECTIONS_MAX, environment.memory(), STALL_TIMEOUT),
                Guard.withoutLog(),
                RequestWatcher.NONE,
                local.cuts());
        Loop loop = environment.newLoop("redis");
        SimEventLoop eventLoop = new SimEventLoop(loop);
        ClientOptions unlimited = cluster.withOutstandingBytesMax(Long.MAX_VALUE);
        Backend backend =
                ClientBackend.open(environment, loop, environment.newLoop("large-command"), unlimited, self, local);
        LoopStalls stalls = new LoopStalls(loop::nanoTime);
        loop.repeat(LoopStalls.TICK, stalls::tick);
        // Netty would only log what a handler throws.
        Runnable onHangUp = () -> environment.halt(new IllegalStateException("the gateway closed a sound connection"));
        environment.network().listen(address, connection -> {
            SimChannel channel = new SimChannel(connection, loop, onHangUp);
            loop.execute(() -> {
                channel.pipeline().addLast(new Doorman(state, backend, stalls));
                eventLoop.register(channel);
            });
            return channel;
        });
    }
}
