package io.stillframe.console;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.FORBIDDEN;
import static io.netty.handler.codec.http.HttpResponseStatus.METHOD_NOT_ALLOWED;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import io.stillframe.net.Connection.Role;
import io.stillframe.net.Tls;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection, which gets one answer and is then closed, so that no client can queue up work. */
final class Exchange extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);

    /** Even if a key were ever put into the page as markup, it could run nothing. */
    private static final String CONTENT_POLICY = "default-src 'self'; frame-ancestors 'none'; base-uri 'none'";

    private final Site site;
    private final BooleanSupplier hasRoom;
    private final Runnable onForbidden;
    private boolean asked;

    /** The port is asked for room once the request has come. */
    Exchange(Site site, BooleanSupplier hasRoom, Runnable onForbidden) {
        this.onForbidden = onForbidden;
        this.hasRoom = hasRoom;
        this.site = site;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (asked || !(message instanceof HttpRequest request)) {
            return;
        }
        asked = true;
        if (!hasRoom.getAsBoolean()) {
            send(context, HttpAnswer.text(SERVICE_UNAVAILABLE, "Too many requests are in progress."));
        } else if (request.decoderResult().isFailure()) {
            send(context, HttpAnswer.text(BAD_REQUEST, "The request is malformed or too large."));
        } else if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
            send(context, HttpAnswer.text(METHOD_NOT_ALLOWED, "This port is read-only: use GET."));
        } else {
            site.get(request.uri(), role(context))
                    .exceptionally(failure -> HttpAnswer.text(SERVICE_UNAVAILABLE, Futures.messageOf(failure)))
                    .thenAccept(page -> send(context, page));
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("Closing the HTTP connection from {}", context.channel().remoteAddress(), cause);
        context.close();
    }

    /** A named user has none here, since the pages show every range's keys. */
    private static @Nullable Role role(ChannelHandlerContext context) {
        SslHandler tls = context.pipeline().get(SslHandler.class);
        try {
            if (tls == null) {
                return Role.NODE;
            }
            return Tls.bearerOf(tls.engine().getSession()) instanceof Role role ? role : null;
        } catch (StillframeException noRole) {
            return null;
        }
    }

    private void send(ChannelHandlerContext context, HttpAnswer page) {
        if (page.status().equals(FORBIDDEN)) {
            onForbidden.run();
        }
        FullHttpResponse response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, page.status(), Unpooled.wrappedBuffer(page.body()));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, page.contentType())
                .set(HttpHeaderNames.CONTENT_LENGTH, page.body().length)
                .set(HttpHeaderNames.CONNECTION, "close")
                .set(HttpHeaderNames.ALLOW, "GET, HEAD")
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_POLICY)
                .set("x-content-type-options", "nosniff");
        context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
    }
}
