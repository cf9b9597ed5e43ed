package io.stillframe.console;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.ClientAuth;
import io.stillframe.environment.OpenFiles;
import io.stillframe.machine.Lobby;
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

    private final int requestsMax = Math.min(CONNECTIONS_MAX, OpenFiles.HTTP_CLIENTS.max());
    private final Semaphore requests = new Semaphore(requestsMax);
    private final Lobby lobby = new Lobby(requestsMax);
    private final @Nullable Tls tls;
    private final Site site;

    private HttpPort(@Nullable Tls tls, Site site) {
        this.tls = tls;
        this.site = site;
    }

    static Channel open(NettyEnvironment environment, String address, Site site) {
        // On a loop that serves requests, each scrape's handshake would hold them up, and the first one's loading of
        // classes for long.
        ServerBootstrap bootstrap = environment.newServerLoops("http", 1).bootstrap();
        return Ports.listen(bootstrap.childHandler(new HttpPort(environment.tls(), site)), address, "HTTP");
    }

    @Override
    protected void initChannel(Channel channel) {
        lobby.enter(channel);
        Future<?> deadline =
                channel.eventLoop().schedule(() -> channel.close(), CONNECTION_SECONDS_MAX, TimeUnit.SECONDS);
        channel.closeFuture().addListener(_ -> deadline.cancel(false));
        if (tls != null) {
            channel.pipeline().addLast(tls.newServerHandler(channel, ClientAuth.OPTIONAL));
        }
        channel.pipeline()
                .addLast(
                        new HttpServerCodec(), new Exchange(site, () -> tryAdmit(channel), () -> noteRefusal(channel)));
    }

    private void noteRefusal(Channel channel) {
        if (tls != null) {
            tls.noteRefusal(channel.remoteAddress(), "the HTTP port needs a role's certificate");
        }
    }

    private boolean tryAdmit(Channel asking) {
        if (!requests.tryAcquire()) {
            return false;
        }
        lobby.leave(asking);
        asking.closeFuture().addListener(_ -> requests.release());
        return true;
    }
}
