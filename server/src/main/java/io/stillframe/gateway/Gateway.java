package io.stillframe.gateway;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.ClientAuth;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.stillframe.access.Guard;
import io.stillframe.client.ClientOptions;
import io.stillframe.gateway.cuts.Cuts;
import io.stillframe.machine.NettyEnvironment;
import io.stillframe.machine.Ports;
import io.stillframe.machine.ServerLoops;
import io.stillframe.net.Tls;
import io.stillframe.rpc.Self;
import io.stillframe.rpc.server.RequestWatcher;
import io.stillframe.runtime.Loop;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves the Redis protocol on loops of its own. Each loop has one client, which all its connections share. */
public final class Gateway implements AutoCloseable {
    private static final int LOOPS_MAX = 8;

    private final GatewayState state;
    private final Map<Loop, Backend> backends = new ConcurrentHashMap<>();
    private final Map<Loop, LoopStalls> stalls = new ConcurrentHashMap<>();
    private final ChannelGroup channels = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE, true);
    private final Channel listener;
    private volatile boolean finishing;

    Gateway(
            ServerLoops loops,
            String address,
            @Nullable Tls tls,
            GatewayLimits limits,
            Guard guard,
            RequestWatcher watcher,
            @Nullable Cuts cuts,
            Function<Loop, Backend> newBackend) {
        state = new GatewayState(limits, guard, watcher, cuts);
        for (Loop loop : loops.all()) {
            backends.put(loop, newBackend.apply(loop));
            LoopStalls ofLoop = new LoopStalls(loop::nanoTime);
            stalls.put(loop, ofLoop);
            loop.execute(() -> loop.repeat(LoopStalls.TICK, ofLoop::tick));
        }
        ServerBootstrap bootstrap = loops.bootstrap()
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        accept(channel, tls, loops.of(channel));
                    }
                });
        listener = Ports.listen(bootstrap, address, "the Redis protocol");
        channels.add(listener);
    }

    /**
     * Returns once the address is bound, so call it off the loops.
     *
     * @param tls if given, a connection needs a client certificate, which decides its rights
     * @param cluster how the gateway reaches the cluster: this node's own address is enough
     * @param self the node, so that nodes of another cluster refuse its requests
     */
    public static Gateway start(
            NettyEnvironment environment,
            String address,
            @Nullable Tls tls,
            Guard guard,
            RequestWatcher watcher,
            ClientOptions cluster,
            Self self,
            OwnNode local) {
        int loops = Math.clamp(Runtime.getRuntime().availableProcessors() * 2 / 3, 1, LOOPS_MAX);
        // Commands are charged to the node's budgets as they arrive, so the clients need no limit of their own.
        ClientOptions unlimited = cluster.withOutstandingBytesMax(Long.MAX_VALUE);
        Loop largeLoop = environment.newLoop("large-command");
        return new Gateway(
                environment.newServerLoops("redis", loops),
                address,
                tls,
                GatewayLimits.of(environment.memory()),
                guard,
                watcher,
                local.cuts(),
                loop -> ClientBackend.open(environment, loop, largeLoop, unlimited, self, local)
                        .reportingDelaysTo(watcher::onGatewayWait));
    }

    /** Call it once the node serves. Cold clients that all look up routes at once delay the first requests. */
    public void warmUp() {
        backends.values().forEach(Backend::warmUp);
    }

    public int port() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    public int connections() {
        return state.connections();
    }

    /**
     * Takes no more connections, and commands only from those that have begun a transaction, until it ends. Completes once
     * all that were started have been answered. {@link RedisConnection#finish} says how the times bound that.
     */
    public CompletableFuture<Void> finish(Duration forTransaction, Duration forReplies) {
        finishing = true;
        CompletableFuture<Void> answered = CompletableFuture.allOf(channels.stream()
                .map(channel -> CompletableFuture.completedFuture(channel)
                        .thenComposeAsync(_ -> finish(channel, forTransaction, forReplies), channel.eventLoop()))
                .toArray(CompletableFuture[]::new));
        Cuts cuts = state.cuts();
        return cuts == null
                ? answered
                : answered.handle((_, _) -> cuts).thenCompose(Cuts::leave).thenCompose(_ -> answered);
    }

    private static CompletableFuture<Void> finish(Channel channel, Duration forTransaction, Duration forReplies) {
        RedisConnection connection = channel.pipeline().get(RedisConnection.class);
        if (connection != null) {
            return connection.finish(forTransaction, forReplies);
        }
        channel.close();
        return CompletableFuture.allOf();
    }

    /** Call it off the loops. */
    @Override
    public void close() {
        channels.close().awaitUninterruptibly();
        backends.forEach((loop, backend) ->
                CompletableFuture.runAsync(backend::close, loop).join());
        backends.clear();
    }

    private void accept(Channel channel, @Nullable Tls tls, Loop loop) {
        channels.add(channel);
        if (finishing) {
            channel.close();
            return;
        }
        if (tls != null) {
            channel.pipeline().addLast(tls.newServerHandler(channel, ClientAuth.REQUIRE));
        }
        channel.pipeline()
                .addLast(new Doorman(
                        state, Objects.requireNonNull(backends.get(loop)), Objects.requireNonNull(stalls.get(loop))));
    }
}
