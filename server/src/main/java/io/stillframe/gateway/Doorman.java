package io.stillframe.gateway;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.stillframe.net.Addresses;
import io.stillframe.net.Bearer;
import io.stillframe.net.Connection.Role;
import io.stillframe.net.Tls;
import io.stillframe.protocol.StillframeException;
import java.nio.charset.StandardCharsets;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets a new connection in, once there is room for it and it has shown who it is. */
final class Doorman extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(Doorman.class);

    private final GatewayState gateway;
    private final Backend backend;
    private final LoopStalls stalls;
    private final long acceptedNanos = System.nanoTime();

    Doorman(GatewayState gateway, Backend backend, LoopStalls stalls) {
        this.gateway = gateway;
        this.backend = backend;
        this.stalls = stalls;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        SslHandler tls = context.pipeline().get(SslHandler.class);
        if (tls == null) {
            admit(context, Role.NODE, stalls::waitedNanos);
        } else {
            gateway.lobby().enter(context.channel());
            tls.handshakeFuture().addListener(handshake -> {
                if (handshake.isSuccess()) {
                    admitByCertificate(context, tls);
                }
            });
        }
    }

    /** Only a connection that was refused gets here. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ReferenceCountUtil.release(message);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("Refusing the Redis connection from {}", context.channel().remoteAddress(), cause);
        context.close();
    }

    private void admitByCertificate(ChannelHandlerContext context, SslHandler tls) {
        try {
            admit(context, Tls.bearerOf(tls.engine().getSession()), this::waitedSinceHandshakeNanos);
        } catch (StillframeException e) {
            refuse(context, "NOPERM " + e.getMessage());
        }
    }

    /** A TLS client can send no command before this node has answered its greeting. */
    private long waitedSinceHandshakeNanos() {
        return Math.min(stalls.waitedNanos(), System.nanoTime() - acceptedNanos);
    }

    private void admit(ChannelHandlerContext context, Bearer bearer, LongSupplier waitedNanos) {
        RedisSession session = new RedisSession(
                gateway, bearer, Addresses.ofPeer(context.channel().remoteAddress()), context.executor());
        if (!gateway.clients().tryAdd(session.pass().role())) {
            refuse(context, "ERR max number of clients reached");
            return;
        }
        gateway.lobby().leave(context.channel());
        context.channel().closeFuture().addListener(_ -> gateway.clients().remove());
        context.pipeline()
                .replace(
                        this,
                        "redis",
                        new RedisConnection(
                                context.channel(),
                                gateway,
                                session,
                                bearer instanceof Role ? backend : new GuardedBackend(backend, session.pass()),
                                waitedNanos));
    }

    private static void refuse(ChannelHandlerContext context, String error) {
        context.writeAndFlush(Unpooled.copiedBuffer("-" + error + "\r\n", StandardCharsets.US_ASCII))
                .addListener(ChannelFutureListener.CLOSE);
    }
}
