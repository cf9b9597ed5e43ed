package io.stillframe.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.AbstractChannel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import io.stillframe.net.Connection;
import io.stillframe.net.Network;
import io.stillframe.runtime.Loop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;

/** An accepted connection of the simulated network, as Netty sees a socket. Its frames are mere pieces of a stream. */
final class SimChannel extends AbstractChannel implements Network.Receiver {
    private static final SocketAddress ADDRESS = new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
    private static final ChannelMetadata METADATA = new ChannelMetadata(false);

    private final ChannelConfig config = new DefaultChannelConfig(this).setAllocator(UnpooledByteBufAllocator.DEFAULT);
    private final Queue<byte[]> unread = new ArrayDeque<>();
    private final Connection connection;
    private final Loop loop;
    private final Runnable onHangUp;
    private boolean broken;
    private boolean open = true;

    /** The task runs if the gateway closes a connection that works. */
    SimChannel(Connection connection, Loop loop, Runnable onHangUp) {
        super(null);
        this.connection = connection;
        this.loop = loop;
        this.onHangUp = onHangUp;
    }

    @Override
    public void onFrame(byte[] frame) {
        loop.execute(() -> {
            unread.add(frame);
            deliver();
        });
    }

    @Override
    public void onClosed(String reason) {
        loop.execute(() -> {
            broken = true;
            close();
        });
    }

    private void deliver() {
        while (open && config.isAutoRead() && !unread.isEmpty()) {
            pipeline().fireChannelRead(Unpooled.wrappedBuffer(unread.remove())).fireChannelReadComplete();
        }
    }

    @Override
    protected void doBeginRead() {
        if (!unread.isEmpty()) {
            loop.execute(this::deliver);
        }
    }

    @Override
    protected void doWrite(ChannelOutboundBuffer buffer) {
        while (buffer.current() instanceof ByteBuf bytes) {
            if (!connection.send(ByteBufUtil.getBytes(bytes))) {
                connection.close();
            }
            buffer.remove();
        }
    }

    @Override
    protected void doClose() {
        open = false;
        connection.close();
        if (!broken) {
            onHangUp.run();
        }
    }

    @Override
    protected AbstractUnsafe newUnsafe() {
        return new AbstractUnsafe() {
            @Override
            public void connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
                throw new UnsupportedOperationException();
            }
        };
    }

    @Override
    protected void doBind(SocketAddress local) {
        throw new UnsupportedOperationException();
    }

    @Override
    protected void doDisconnect() {
        doClose();
    }

    @Override
    protected boolean isCompatible(EventLoop eventLoop) {
        return eventLoop instanceof SimEventLoop;
    }

    @Override
    protected SocketAddress localAddress0() {
        return ADDRESS;
    }

    @Override
    protected SocketAddress remoteAddress0() {
        return ADDRESS;
    }

    @Override
    public ChannelConfig config() {
        return config;
    }

    @Override
    public boolean isOpen() {
        return open;
    }

    @Override
    public boolean isActive() {
        return open;
    }

    @Override
    public ChannelMetadata metadata() {
        return METADATA;
    }
}
