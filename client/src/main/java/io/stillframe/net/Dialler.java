package io.stillframe.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Connects over TCP, with mutual TLS if there are certificates. A frame is a four-byte length and then its bytes. */
public final class Dialler implements Network {
    private static final int CONNECT_MILLIS_MAX = 2_000;

    private final Resolver resolver;
    private final @Nullable Tls tls;
    private final MemoryBudget halfReceived;

    /** Large frames of which only a part has arrived are counted in {@code halfReceived}. */
    public Dialler(Threads threads, @Nullable Tls tls, MemoryBudget halfReceived) {
        this.resolver = new Resolver(threads, Addresses::resolve);
        this.tls = tls;
        this.halfReceived = halfReceived;
    }

    @Override
    public Connection connect(String address, Loop loop, Receiver receiver) {
        NettyLoop nettyLoop = (NettyLoop) loop;
        NettyConnection connection = NettyConnection.dialled(nettyLoop, receiver);
        resolver.resolve(address)
                .whenComplete((resolved, failure) -> loop.execute(() -> {
                    if (failure == null) {
                        dial(resolved, nettyLoop, connection);
                    } else {
                        connection.close(Futures.messageOf(failure));
                    }
                }));
        return connection;
    }

    public static Bootstrap bootstrap(NettyLoop loop) {
        ChannelFactory<Channel> factory = Transport::newChannel;
        return new Bootstrap().group(loop.eventLoop()).channelFactory(factory);
    }

    private void dial(InetSocketAddress address, NettyLoop loop, NettyConnection connection) {
        bootstrap(loop)
                .disableResolver()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS_MAX)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) {
                            channel.pipeline().addLast(tls.newClientHandler(channel.alloc()));
                        }
                        connection.attachTo(channel, halfReceived, () -> {});
                    }
                })
                .connect(address)
                .addListener(connected -> {
                    if (!connected.isSuccess()) {
                        connection.fail(connected.cause());
                    }
                });
    }
}
