package io.stillframe.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.ArrayDeque;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves one connection's bytes, and stops reading while it holds as much as it may. */
final class RedisConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(RedisConnection.class);

    /** Generous, because many clients send a whole pipeline before they read any reply, and would wait for ever. */
    private static final long UNSENT_BYTES_MAX = 128 << 20;

    private static final int SMALL_REPLY_BYTES = 4 << 10;
    private static final Reply DROPPED =
            new Reply.Failure("UNKNOWN the write was applied, but this node's buffers had no room for its reply");
    private static final int CHUNK_BYTES = 64 << 10;
    private static final int FIRST_CHUNK_CAPACITY = 2 << 10;

    /** A stall is counted in checks, so the hot path reads no clock. */
    private static final int CHECKS_PER_STALL_TIMEOUT = 4;

    private final Channel channel;
    private final GatewayState gateway;
    private final Session session;
    private final Scheduler scheduler;
    private final RequestParser parser;
    private final ReplyQueue replies = new ReplyQueue();
    private final ArrayDeque<ByteBuf> unparsed = new ArrayDeque<>(1);
    private final Future<?> stallChecks;

    private long unsentBytes;
    private long reportedBytes;
    private boolean pumpScheduled;
    private boolean inputEnded;
    private int checksWithoutRequest;
    private int checksWithoutSend;

    /** Serves a connection that is open, and whose peer's role is known. */
    RedisConnection(Channel channel, GatewayState gateway, Session session, Backend backend) {
        this.channel = channel;
        this.gateway = gateway;
        this.session = session;
        scheduler = new Scheduler(backend);
        parser = new RequestParser(gateway::memoryIsShort);
        long periodNanos = gateway.limits().stallTimeout().toNanos() / CHECKS_PER_STALL_TIMEOUT;
        stallChecks = channel.eventLoop()
                .scheduleWithFixedDelay(this::checkForStall, periodNanos, periodNanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        unparsed.add((ByteBuf) message);
        startRequests();
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        pump();
    }

    /** A client that closes its sending half, as a shell pipe does, still gets its replies. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            inputEnded = true;
            pump();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        stallChecks.cancel(false);
        discardInput();
        reportHeldBytes();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("Closing the Redis connection from {}", channel.remoteAddress(), cause);
        channel.close();
    }

    private void pump() {
        if (!channel.isActive()) {
            return;
        }
        sendReplies();
        startRequests();
        reportHeldBytes();
        if ((session.hasEnded() || inputEnded) && unparsed.isEmpty() && replies.isEmpty() && unsentBytes == 0) {
            channel.close();
        }
    }

    /** Replies that complete in one turn of the loop leave in one write. */
    private void schedulePump() {
        if (!pumpScheduled) {
            pumpScheduled = true;
            channel.eventLoop().execute(() -> {
                pumpScheduled = false;
                pump();
            });
        }
    }

    private void startRequests() {
        while (!unparsed.isEmpty() && !session.hasEnded() && hasRoom()) {
            Frame frame = parser.next(unparsed.getFirst());
            if (!unparsed.getFirst().isReadable()) {
                unparsed.removeFirst().release();
            }
            if (frame != null) {
                start(frame);
            }
        }
        if (session.hasEnded()) {
            discardInput();
        }
        channel.config().setAutoRead(unparsed.isEmpty());
    }

    private boolean hasRoom() {
        if (replies.isEmpty() && unsentBytes == 0) {
            return true;
        }
        return !replies.isFull() && unsentBytes < UNSENT_BYTES_MAX && !gateway.memoryIsShort();
    }

    private void start(Frame frame) {
        checksWithoutRequest = 0;
        long transactionBytes = session.heldBytes();
        Operation operation = session.interpret(frame);
        // EXEC takes over what its transaction held.
        long heldBytes = Math.max(0, transactionBytes - session.heldBytes())
                + (frame instanceof Frame.Words words ? words.heldBytes() : 0);
        ReplyQueue.Slot slot = replies.add(session.encoder(), heldBytes);
        if (operation instanceof Operation.Answer(Reply reply)) {
            complete(slot, reply);
        } else {
            scheduler.submit(operation, reply -> complete(slot, affordable(operation, slot, heldBytes, reply)));
        }
    }

    /**
     * Commands that were started while replies were small may all turn out to return large values. Once memory is
     * short, only a reply that can leave at once is kept.
     */
    private Reply affordable(Operation operation, ReplyQueue.Slot slot, long requestBytes, Reply reply) {
        boolean reads = operation instanceof Operation.Read;
        // A write cannot be made again, so its reply stays unless it holds much more than its request did.
        long smallBytes = SMALL_REPLY_BYTES + (reads ? 0 : requestBytes);
        if (operation instanceof Operation.OnSpan || Reply.heldBytes(reply) <= smallBytes) {
            return reply;
        }
        reportHeldBytes();
        boolean leavesAtOnce = replies.isFirst(slot) && unsentBytes == 0;
        if (leavesAtOnce || !gateway.memoryIsShort()) {
            return reply;
        }
        return reads ? Refusal.outOfMemory().reply() : DROPPED;
    }

    private void complete(ReplyQueue.Slot slot, Reply reply) {
        if (!channel.isActive()) {
            return;
        }
        replies.fill(slot, reply);
        if (replies.hasReplyReady()) {
            schedulePump();
        }
    }

    private void sendReplies() {
        if (!replies.hasReplyReady()) {
            return;
        }
        while (replies.hasReplyReady() && unsentBytes < UNSENT_BYTES_MAX) {
            ByteBuf chunk = channel.alloc().ioBuffer(FIRST_CHUNK_CAPACITY);
            replies.drainTo(chunk, CHUNK_BYTES);
            int bytes = chunk.capacity();
            unsentBytes += bytes;
            channel.write(chunk).addListener(_ -> onSent(bytes));
        }
        channel.flush();
    }

    private void onSent(int bytes) {
        unsentBytes -= bytes;
        checksWithoutSend = 0;
        schedulePump();
    }

    private void checkForStall() {
        // While input is waiting to be parsed, the delay is ours and not the client's.
        checksWithoutRequest = parser.isInsideRequest() && unparsed.isEmpty() ? checksWithoutRequest + 1 : 0;
        checksWithoutSend = unsentBytes > 0 ? checksWithoutSend + 1 : 0;
        if (checksWithoutSend > CHECKS_PER_STALL_TIMEOUT) {
            LOG.info("Closing the Redis connection from {}: it reads no replies", channel.remoteAddress());
            channel.close();
        } else if (checksWithoutRequest > CHECKS_PER_STALL_TIMEOUT && !session.hasEnded()) {
            start(new Frame.Malformed("timed out waiting for the rest of the request"));
        }
    }

    private void discardInput() {
        unparsed.forEach(ByteBuf::release);
        unparsed.clear();
    }

    private void reportHeldBytes() {
        long bytes =
                channel.isActive() ? parser.heldBytes() + session.heldBytes() + replies.heldBytes() + unsentBytes : 0;
        if (bytes != reportedBytes) {
            gateway.addHeldBytes(bytes - reportedBytes);
            reportedBytes = bytes;
        }
    }
}
