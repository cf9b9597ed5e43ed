package io.stillframe.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.protocol.Limits;
import io.stillframe.runtime.Loop;
import java.net.ConnectException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** A connection over a Netty channel. Frames flow once the other end's role is known. */
public final class NettyConnection extends ChannelInboundHandlerAdapter implements Connection {
    /** A reader that stops would otherwise hold its share of the send buffers for ever. */
    private static final Duration WRITE_STALL_MAX = Duration.ofSeconds(30);

    private static final Duration READ_STALL_MAX = Duration.ofSeconds(10);

    /** A queue may fill half of its budget, and this is room for two of the largest frames. */
    private static final long DIALLED_BUDGET_BYTES = 4L * Limits.FRAME_BYTES_MAX;

    /** A frame from a peer leads to Raft's next one in this many further passes through the loop's tasks. */
    private static final int LINGER_PASSES = 2;

    private static final long LINGER_NANOS_MAX = 250_000;

    private final SendQueue queue;
    private final @Nullable Function<Connection, Network.Receiver> acceptor;
    private final AtomicBoolean flushPending = new AtomicBoolean();
    private final Runnable flush = this::flush;
    private volatile NettyLoop loop;
    private volatile boolean closing;
    private volatile Bearer peer = Role.READ;
    private volatile String peerAddress = "";

    // The rest belongs to the loop.
    private Network.@Nullable Receiver receiver;
    private @Nullable Channel channel;
    private Loop.Timer writeStall = () -> {};
    private boolean established;
    private boolean heard;
    private boolean ended;
    private Loop preferredLoop;

    private NettyConnection(
            NettyLoop loop,
            MemoryBudget unsent,
            Network.@Nullable Receiver receiver,
            @Nullable Function<Connection, Network.Receiver> acceptor) {
        this.loop = loop;
        this.preferredLoop = loop;
        this.queue = new SendQueue(unsent);
        this.receiver = receiver;
        this.acceptor = acceptor;
    }

    /** It shares no budget, or what is queued for one frozen node could stop replication to the others. */
    static NettyConnection dialled(NettyLoop loop, Network.Receiver receiver) {
        return new NettyConnection(loop, new MemoryBudget("unsent", DIALLED_BUDGET_BYTES), receiver, null);
    }

    public static NettyConnection accepted(
            NettyLoop loop, MemoryBudget unsent, Function<Connection, Network.Receiver> acceptor) {
        return new NettyConnection(loop, unsent, null, acceptor);
    }

    /** Ends the channel's pipeline with this connection. {@code onFrame} runs before each frame is delivered. */
    public void attachTo(Channel opened, MemoryBudget halfReceived, Runnable onFrame) {
        Consumer<byte[]> frames = frame -> {
            onFrame.run();
            deliver(frame);
        };
        opened.pipeline()
                .addLast(
                        new FrameDecoder(
                                halfReceived, READ_STALL_MAX, frames, this::refuses, this::tailOf, this::onSlowFrame),
                        this);
    }

    @Override
    public boolean send(byte[] frame) {
        return send(frame, SendQueue.NO_TAIL);
    }

    @Override
    public boolean send(byte[] head, ByteBuffer tail) {
        if (closing || !queue.offer(head, tail)) {
            return false;
        }
        requestFlush();
        return true;
    }

    @Override
    public Bearer peer() {
        return peer;
    }

    @Override
    public String peerAddress() {
        return peerAddress;
    }

    @Override
    public long resentPackets() {
        return channel == null ? 0 : Transport.resentPackets(channel);
    }

    @Override
    public void preferLoop(Loop preferred) {
        if (preferred != preferredLoop && preferredLoop == loop && channel != null) {
            preferredLoop = preferred;
            channel.deregister()
                    .addListener((ChannelFutureListener) left -> moveTo((NettyLoop) preferred, left.channel()));
        }
    }

    @Override
    public void close() {
        close("closed by this end");
    }

    void close(String reason) {
        closing = true;
        onLoop(() -> {
            flush();
            end(reason);
        });
    }

    void fail(Throwable cause) {
        close(describe(cause));
    }

    private void deliver(byte[] frame) {
        if (receiver == null || !established || closing) {
            return;
        }
        heard = true;
        try {
            receiver.onFrame(frame);
        } catch (Throwable failure) {
            onReceiverFailed(failure);
        }
    }

    private Network.@Nullable Tail tailOf(byte[] start, int frameBytes) {
        Network.Tail tail = receiver == null || !established || closing ? null : receiver.tailOf(start, frameBytes);
        return tail == null ? null : new Network.Tail(tail.room(), head -> deliver(head, tail));
    }

    private void deliver(byte[] head, Network.Tail tail) {
        try {
            if (!closing) {
                tail.onFilled().accept(head);
            }
        } catch (Throwable failure) {
            onReceiverFailed(failure);
        }
    }

    private void onReceiverFailed(Throwable failure) {
        loop.onFailure().accept(failure);
        fail(failure);
    }

    private void onSlowFrame() {
        if (receiver != null && established && !closing) {
            receiver.onSlowFrame();
        }
    }

    private boolean refuses(byte[] start) {
        return receiver == null || closing || receiver.refuses(start);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel = context.channel();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (closing) {
            context.close();
        } else if (context.pipeline().get(SslHandler.class) == null) {
            establish(context, Role.NODE);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (!(event instanceof SslHandshakeCompletionEvent handshake)) {
            return;
        }
        if (!handshake.isSuccess()) {
            fail(handshake.cause());
            return;
        }
        Bearer bearer =
                Tls.bearerOf(context.pipeline().get(SslHandler.class).engine().getSession());
        if (acceptor == null && bearer != Role.NODE) {
            close("its certificate is not a node's");
        } else if (!established) {
            establish(context, bearer);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        writeStall.cancel();
        if (context.channel().isWritable()) {
            requestFlush();
        } else {
            writeStall = loop.schedule(WRITE_STALL_MAX, () -> close("it stopped reading"));
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        close(heard ? "it closed the connection" : "it closed the connection without a word; does it require TLS?");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        fail(cause);
    }

    private void establish(ChannelHandlerContext context, Bearer bearer) {
        peer = bearer;
        peerAddress = Addresses.ofPeer(context.channel().remoteAddress());
        established = true;
        if (acceptor != null) {
            receiver = acceptor.apply(this);
        }
        requestFlush();
    }

    /** Even on the loop the flush is a separate task, so that everything sent meanwhile shares one system call. */
    private void requestFlush() {
        if (flushPending.get() || !flushPending.compareAndSet(false, true)) {
            return;
        }
        if (acceptor == null && loop.inLoop()) {
            flushAfter(LINGER_PASSES, loop.nanoTime());
        } else {
            onLoop(flush);
        }
    }

    /** Lets the tasks that the queued ones give rise to add their frames too, unless those take long. It never idles. */
    private void flushAfter(int passes, long sinceNanos) {
        onLoop(() -> {
            if (passes > 0 && loop.nanoTime() - sinceNanos < LINGER_NANOS_MAX) {
                flushAfter(passes - 1, sinceNanos);
            } else {
                flush();
            }
        });
    }

    /** A task that was queued before a move follows the connection to its new loop. */
    private void onLoop(Runnable task) {
        NettyLoop queuedOn = loop;
        queuedOn.execute(() -> {
            if (queuedOn == loop) {
                task.run();
            } else {
                onLoop(task);
            }
        });
    }

    private void moveTo(NettyLoop target, Channel unregistered) {
        if (unregistered.isOpen()) {
            target.eventLoop().register(unregistered);
            loop = target;
        }
    }

    private void flush() {
        flushPending.set(false);
        if (ended) {
            queue.discard();
        } else if (established && channel != null && queue.writeTo(channel) && channel.isWritable()) {
            requestFlush();
        }
    }

    private void end(String reason) {
        if (ended) {
            return;
        }
        ended = true;
        writeStall.cancel();
        queue.discard();
        if (channel != null) {
            channel.close();
        }
        if (receiver != null) {
            receiver.onClosed(reason);
        }
    }

    private static String describe(Throwable failure) {
        Throwable cause =
                failure instanceof DecoderException && failure.getCause() != null ? failure.getCause() : failure;
        if (cause instanceof NotSslRecordException || cause instanceof ClosedChannelException) {
            return "the TLS handshake was cut short; does it use TLS?";
        }
        if (cause instanceof SSLException) {
            return "TLS failed; both ends need certificates from one CA: " + cause.getMessage();
        }
        boolean explainsItself = cause instanceof ConnectException || cause instanceof DecoderException;
        return explainsItself ? String.valueOf(cause.getMessage()) : cause.toString();
    }
}
