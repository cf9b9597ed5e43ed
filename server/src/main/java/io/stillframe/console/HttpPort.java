package io.stillframe.console;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.ClientAuth;
import io.stillframe.machine.NettyEnvironment;
import io.stillframe.machine.Ports;
import io.stillframe.net.Tls;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Accepts a bounded number of HTTP connections, each for a bounded time. */
final class HttpPort extends ChannelInitializer<Channel> {
    private static final int CONNECTIONS_MAX = 256;
    private static final int CONNECTION_SECONDS_MAX = 10;

    private final Semaphore connections = new Semaphore(CONNECTIONS_MAX);
    private final @Nullable Tls tls;
    private final Site site;

    private HttpPort(@Nullable Tls tls, Site site) {
        this.tls = tls;
        this.site = site;
    }

    static Channel open(NettyEnvironment environment, String address, Site site) {
        return Ports.listen(
                environment.serverBootstrap().childHandler(new HttpPort(environment.tls(), site)), address, "HTTP");
    }

    @Override
    protected void initChannel(Channel channel) {
        if (!connections.tryAcquire()) {
            channel.close();
            return;
        }
        Future<?> deadline =
                channel.eventLoop().schedule(() -> channel.close(), CONNECTION_SECONDS_MAX, TimeUnit.SECONDS);
        channel.closeFuture().addListener(_ -> {
            deadline.cancel(false);
            connections.release();
        });
        if (tls != null) {
            channel.pipeline().addLast(tls.newServerHandler(channel.alloc(), ClientAuth.OPTIONAL));
        }
        channel.pipeline().addLast(new HttpServerCodec(), new Exchange(site));
    }
}
