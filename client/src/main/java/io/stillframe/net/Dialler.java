package io.stillframe.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Connects over TCP, with mutual TLS if there are certificates. A frame is a four-byte length and then its bytes. */
public final class Dialler implements Network {
    private static final int CONNECT_MILLIS_MAX = 2_000;

    /** What each address of a name gets before the next is tried beside it, as in RFC 8305. */
    private static final Duration HEAD_START = Duration.ofMillis(100);

    private final Resolver resolver;
    private final @Nullable Tls tls;
    private final MemoryBudget halfReceived;

    /** Large frames of which only a part has arrived are counted in {@code halfReceived}. */
    public Dialler(Threads threads, @Nullable Tls tls, MemoryBudget halfReceived) {
        this.resolver = new Resolver(threads, SystemNames::lookUp, System::nanoTime);
        this.tls = tls;
        this.halfReceived = halfReceived;
    }

    @Override
    public Connection connect(String address, Loop loop, Receiver receiver) {
        NettyLoop nettyLoop = (NettyLoop) loop;
        NettyConnection connection = NettyConnection.dialled(nettyLoop, receiver);
        resolve(address)
                .whenComplete((resolved, failure) -> loop.execute(() -> {
                    if (failure == null) {
                        new Race(resolved, nettyLoop, connection).dialNext();
                    } else {
                        connection.close(Futures.messageOf(failure));
                    }
                }));
        return connection;
    }

    @Override
    public CompletableFuture<List<String>> addressesOf(String address, Loop loop) {
        return Futures.on(
                loop,
                resolve(address)
                        .thenApply(all -> all.stream()
                                .map(Addresses::format)
                                .distinct()
                                .sorted()
                                .toList()));
    }

    public static Bootstrap bootstrap(NettyLoop loop) {
        ChannelFactory<Channel> factory = Transport::newChannel;
        return new Bootstrap().group(loop.eventLoop()).channelFactory(factory);
    }

    private CompletableFuture<List<InetSocketAddress>> resolve(String address) {
        return Futures.attempt(() -> {
            InetSocketAddress parsed = Addresses.parse(address);
            return resolver.resolve(parsed.getHostString())
                    .thenApply(hosts -> hosts.stream()
                            .map(host -> new InetSocketAddress(host, parsed.getPort()))
                            .toList());
        });
    }

    /** Gives a connection the first channel that opens. It lives on the connection's loop. */
    private final class Race {
        private final List<InetSocketAddress> untried;
        private final NettyLoop loop;
        private final NettyConnection connection;
        private Loop.Timer headStart = () -> {};
        private int opening;
        private boolean won;

        Race(List<InetSocketAddress> addresses, NettyLoop loop, NettyConnection connection) {
            this.loop = loop;
            this.connection = connection;
            untried = new ArrayList<>(addresses);
            // In a fixed order, an address that accepts and is of no use would win every time.
            Collections.shuffle(untried, ThreadLocalRandom.current());
        }

        void dialNext() {
            headStart.cancel();
            InetSocketAddress address = untried.removeLast();
            if (!untried.isEmpty()) {
                headStart = loop.schedule(HEAD_START, this::dialNext);
            }
            opening++;
            bootstrap(loop)
                    .disableResolver()
                    .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS_MAX)
                    .handler(new ChannelInboundHandlerAdapter() {
                        @Override
                        public void channelActive(ChannelHandlerContext context) {
                            onOpened(context);
                        }
                    })
                    .connect(address)
                    .addListener(connected -> {
                        if (!connected.isSuccess()) {
                            loop.execute(() -> onFailed(connected.cause()));
                        }
                    });
        }

        private void onOpened(ChannelHandlerContext context) {
            if (won) {
                context.close();
                return;
            }
            won = true;
            headStart.cancel();
            if (tls != null) {
                context.pipeline().addLast(tls.newClientHandler(context.alloc()));
            }
            connection.attachTo(context.channel(), halfReceived, () -> {});
            context.fireChannelActive();
            context.pipeline().remove(context.handler());
        }

        private void onFailed(Throwable cause) {
            opening--;
            if (!won && !untried.isEmpty()) {
                dialNext();
            } else if (!won && opening == 0) {
                connection.fail(cause);
            }
        }
    }
}
