package io.stillframe.machine;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.ClientAuth;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.stillframe.environment.ClientCount;
import io.stillframe.environment.NodeMemory;
import io.stillframe.environment.NodeMemory.Share;
import io.stillframe.environment.OpenFiles;
import io.stillframe.environment.ServerNetwork;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.net.Connection;
import io.stillframe.net.Dialler;
import io.stillframe.net.NettyConnection;
import io.stillframe.net.NettyLoop;
import io.stillframe.net.Threads;
import io.stillframe.net.Tls;
import io.stillframe.net.Transport;
import io.stillframe.runtime.Loop;
import io.stillframe.runtime.LoopThread;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Accepts the kind of connections that a {@link Dialler} opens, and opens them through one. */
final class NettyNetwork implements ServerNetwork {
    private static final Duration CLOSE_MAX = Duration.ofSeconds(10);

    private final EventLoopGroup serverLoops;
    private final Dialler dialler;
    private final @Nullable Tls tls;
    private final Consumer<Throwable> onFailure;
    private final Crowd crowd;
    private final MemoryBudget unsent;
    private final MemoryBudget halfReceived;
    private final int clientsMax;

    NettyNetwork(
            EventLoopGroup serverLoops,
            Threads threads,
            @Nullable Tls tls,
            NodeMemory memory,
            Crowd crowd,
            Consumer<Throwable> onFailure) {
        unsent = memory.budget(Share.REPLIES);
        halfReceived = memory.budget(Share.SOCKET_INPUT);
        clientsMax = ClientCount.affordable(memory, OpenFiles.NATIVE_CLIENTS);
        this.serverLoops = serverLoops;
        this.dialler = new Dialler(threads, tls, halfReceived);
        this.tls = tls;
        this.crowd = crowd;
        this.onFailure = onFailure;
    }

    @Override
    public Connection connect(String address, Loop loop, Receiver receiver) {
        return dialler.connect(address, loop, receiver);
    }

    @Override
    public CompletableFuture<List<String>> addressesOf(String address, Loop loop) {
        return dialler.addressesOf(address, loop);
    }

    @Override
    public AutoCloseable listen(String address, Function<Connection, Receiver> acceptor) {
        ChannelGroup channels = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE, true);
        Lobby lobby = new Lobby(clientsMax);
        ServerBootstrap bootstrap = serverBootstrap(serverLoops).childHandler(initializer(channel -> {
            channels.add(channel);
            lobby.enter(channel);
            if (tls != null) {
                channel.pipeline().addLast(tls.newServerHandler(channel, ClientAuth.REQUIRE));
            }
            NettyLoop loop = new NettyLoop(channel.eventLoop(), onFailure);
            NettyConnection.accepted(loop, unsent, acceptor)
                    .attachTo(channel, halfReceived, onEachFrame(lobby, channel));
        }));
        Channel listener = Ports.listen(bootstrap, address, "the native protocol");
        Loop.Timer reviews = new NettyLoop(listener.eventLoop(), onFailure).repeat(Crowd.REVIEW_PERIOD, crowd::review);
        return () -> {
            reviews.cancel();
            ChannelFuture closed = listener.close();
            channels.close();
            if (!LoopThread.isCurrent()) {
                closed.awaitUninterruptibly(CLOSE_MAX.toMillis());
            }
        };
    }

    /** The first frame is a hello, to which the receiver answers whether there is room. */
    private Runnable onEachFrame(Lobby lobby, Channel channel) {
        Runnable counter = crowd.newCounter();
        return new Runnable() {
            private boolean heard;

            @Override
            public void run() {
                if (!heard) {
                    heard = true;
                    lobby.leave(channel);
                }
                counter.run();
            }
        };
    }

    static ServerBootstrap serverBootstrap(EventLoopGroup loops) {
        ChannelFactory<ServerChannel> factory = Transport::newServerChannel;
        return new ServerBootstrap()
                .group(loops)
                .channelFactory(factory)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true);
    }

    private static ChannelInitializer<Channel> initializer(Consumer<Channel> setUp) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                setUp.accept(channel);
            }
        };
    }
}
