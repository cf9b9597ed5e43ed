package io.stillframe.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.rpc.server.RequestWatcher;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves one connection's bytes, and stops reading while it holds as much as it may. */
final class RedisConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(RedisConnection.class);

    private static final Reply DROPPED = new Reply.Failure(
            ErrorCode.UNKNOWN, "the write was applied, but this node's buffers had no room for its reply");
    private static final int CHUNK_BYTES = 64 << 10;
    private static final int FIRST_CHUNK_CAPACITY = 2 << 10;

    /** A stall is counted in checks, so the hot path reads no clock. */
    private static final int CHECKS_PER_STALL_TIMEOUT = 4;

    /** The stages of a graceful stop: no more commands are taken, and then all that were have been answered. */
    private record Stop(CompletableFuture<Void> tookLast, CompletableFuture<Void> answered) {
        CompletableFuture<Void> answeredWithin(Duration time) {
            return answered.copy().orTimeout(time.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    private final Channel channel;
    private final ConnectionMemory memory;
    private final RedisSession session;
    private final Sequencer scheduler;
    private final Backend backend;
    private final RequestParser parser;
    private final ReplyQueue replies = new ReplyQueue();
    private final ArrayDeque<ByteBuf> unparsed = new ArrayDeque<>(1);
    private final Presence presence;
    private final RequestWatcher watcher;
    private final Future<?> stallChecks;

    /** A request that cannot be interpreted yet. Nothing behind it is parsed meanwhile, but for a {@link Lookahead}. */
    private @Nullable Frame waiting;

    /** What has been parsed for that, and comes before {@link #unparsed}. */
    private final ArrayDeque<Frame> ahead = new ArrayDeque<>(0);

    private long aheadBytes;

    private long unsentBytes;
    private boolean pumpScheduled;
    private boolean inputEnded;

    /** Set once the node is stopping. */
    private @Nullable Stop stop;

    private int checksWithoutRequest;
    private int checksWithoutSend;
    private int checksWithTransaction;

    /** Serves a connection that is open, and whose peer's role is known. */
    RedisConnection(
            Channel channel, GatewayState gateway, RedisSession session, Backend backend, LongSupplier waitedNanos) {
        this.channel = channel;
        watcher = gateway.watcher();
        presence = new Presence(channel.eventLoop().ticker()::nanoTime, waitedNanos);
        memory = session.memory();
        this.session = session;
        scheduler = new Sequencer(
                backend.forConnection(() -> channel.isOpen() ? presence.goneNanos() : Long.MAX_VALUE), watcher);
        // channelInactive comes a turn later, and a reply in between would start the commands behind it.
        channel.closeFuture().addListener(_ -> scheduler.close());
        this.backend = backend;
        parser = new RequestParser(bytes -> memory.gather(session.heldBytes() + bytes));
        long periodNanos = gateway.limits().stallTimeout().toNanos() / CHECKS_PER_STALL_TIMEOUT;
        stallChecks = channel.eventLoop()
                .scheduleWithFixedDelay(this::checkForStall, periodNanos, periodNanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        presence.onInput();
        session.onInput();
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
            presence.onInputEnded();
            session.onEnd(false);
            pump();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        stallChecks.cancel(false);
        session.onClosed();
        discardInput();
        reportHeldBytes();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("Closing the Redis connection from {}", channel.remoteAddress(), cause);
        channel.close();
    }

    /**
     * Lets a transaction end, then starts no more commands, and answers the others. So a library that moves its
     * unanswered commands to a new connection repeats none, and parts none from its WATCH or MULTI. Commands that still
     * wait for their turn after {@code forReplies} are refused, and those that are running get as long again.
     */
    CompletableFuture<Void> finish(Duration forTransaction, Duration forReplies) {
        Stop begun = new Stop(new CompletableFuture<>(), new CompletableFuture<>());
        stop = begun;
        channel.closeFuture().addListener(_ -> {
            begun.tookLast.complete(null);
            begun.answered.complete(null);
        });
        pump();
        return begun.tookLast
                .completeOnTimeout(null, forTransaction.toNanos(), TimeUnit.NANOSECONDS)
                .thenRunAsync(this::pump, channel.eventLoop())
                .thenCompose(_ -> begun.answeredWithin(forReplies))
                .exceptionallyComposeAsync(
                        _ -> {
                            scheduler.close();
                            return begun.answeredWithin(forReplies);
                        },
                        channel.eventLoop());
    }

    private boolean takesCommands() {
        return !session.hasEnded() && (stop == null || (session.isInTransaction() && !stop.tookLast.isDone()));
    }

    /** Closing with input unread would send a reset, at which clients drop the replies that they have yet to read. */
    private void endOutput() {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        ChannelFuture farewell = tls == null ? channel.newSucceededFuture() : tls.closeOutbound();
        farewell.addListener(_ -> ((DuplexChannel) channel).shutdownOutput());
    }

    private void pump() {
        if (!channel.isActive()) {
            return;
        }
        sendReplies();
        startRequests();
        if (waiting == null) {
            session.onPause(replies.isEmpty() && unsentBytes == 0);
        }
        reportHeldBytes();
        if (stop != null && !takesCommands()) {
            stop.tookLast.complete(null);
        }
        if (waiting != null || hasInput() || !replies.isEmpty() || unsentBytes > 0) {
            return;
        }
        if (!parser.isInsideRequest()) {
            presence.onIdle();
        }
        if (session.hasEnded() || inputEnded) {
            channel.close();
        } else if (stop != null && !takesCommands() && !stop.answered.isDone()) {
            session.onEnd(true);
            stop.answered.complete(null);
            endOutput();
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
        while (waiting == null && hasInput() && takesCommands() && hasRoom()) {
            Frame frame = ahead.poll();
            aheadBytes -= heldBytesOf(frame);
            frame = frame == null ? parse() : frame;
            if (frame != null) {
                startOrAwait(frame);
            }
        }
        if (waiting != null) {
            lookAhead();
        }
        // A refusal leaves only after the replies before it, so those commands must not wait long either.
        if (memory.takeRefusedLarge()) {
            backend.shedLarge();
        }
        if (!takesCommands()) {
            discardInput();
        }
        if (waiting != null || hasInput()) {
            session.feeds().interrupt();
        }
        if (!inputEnded) {
            channel.config().setAutoRead(unparsed.isEmpty());
        }
    }

    private boolean hasInput() {
        return !unparsed.isEmpty() || !ahead.isEmpty();
    }

    private @Nullable Frame parse() {
        Frame frame = parser.next(unparsed.getFirst());
        if (!unparsed.getFirst().isReadable()) {
            unparsed.removeFirst().release();
        }
        return frame;
    }

    private void lookAhead() {
        Lookahead lookahead = session.lookahead();
        if (lookahead == null) {
            return;
        }
        while (!lookahead.isOver() && !unparsed.isEmpty()) {
            Frame frame = parse();
            if (frame != null) {
                ahead.add(frame);
                aheadBytes += heldBytesOf(frame);
                lookahead.onRequest(frame, aheadBytes);
                if (memory.gather(aheadBytes) != null) {
                    lookahead.giveUp();
                }
            }
        }
        lookahead.onPause(parser.isInsideRequest());
        if (inputEnded) {
            lookahead.giveUp();
        }
    }

    private static long heldBytesOf(@Nullable Frame frame) {
        return frame instanceof Frame.Words request ? request.heldBytes() : 0;
    }

    private boolean hasRoom() {
        if (replies.isEmpty() && unsentBytes == 0) {
            return true;
        }
        return !replies.isFull() && memory.mayPipeline();
    }

    private void startOrAwait(Frame frame) {
        CompletableFuture<?> awaited = session.awaitedBy(frame);
        waiting = awaited == null ? null : frame;
        if (awaited == null) {
            start(frame);
            return;
        }
        awaited.whenCompleteAsync(
                (_, _) -> {
                    if (waiting != null) {
                        startOrAwait(frame);
                        pump();
                    }
                },
                channel.eventLoop());
    }

    private void start(Frame frame) {
        checksWithoutRequest = 0;
        long transactionBytes = session.heldBytes();
        RedisOperation operation = session.interpret(frame);
        if (session.heldBytes() <= ConnectionMemory.TINY_BYTES) {
            checksWithTransaction = 0;
        }
        // EXEC takes over what its transaction held.
        long heldBytes = Math.max(0, transactionBytes - session.heldBytes()) + heldBytesOf(frame);
        ReplyQueue.Slot slot = replies.add(session.encoder(), heldBytes);
        if (operation instanceof RedisOperation.Answer(Reply reply)) {
            complete(slot, affordable(operation, 0, reply));
            return;
        }
        long startNanos = System.nanoTime();
        List<Key> keys = operation.keys();
        ConnectionMemory.Charge charge;
        try {
            charge = memory.start(heldBytes, keys.size(), session.heldBytes());
        } catch (Refusal refusal) {
            complete(slot, refusal.reply());
            return;
        }
        scheduler.submit(operation, reply -> {
            memory.finish(charge);
            if (!keys.isEmpty()) {
                watcher.onRedisCommand(keys, operation.writes(), startNanos);
            }
            complete(slot, affordable(operation, heldBytes, reply));
        });
    }

    /** Commands that were started while replies were small may all turn out to return large values. */
    private Reply affordable(RedisOperation operation, long requestBytes, Reply reply) {
        boolean writes = operation.writes();
        // A write cannot be made again, so its reply stays unless it holds much more than its request did.
        if (Reply.heldBytes(reply) <= ConnectionMemory.TINY_BYTES + (writes ? requestBytes : 0)) {
            return reply;
        }
        reportHeldBytes();
        if (memory.hasRoomForReply()) {
            return reply;
        }
        return writes ? DROPPED : Refusal.outOfMemory().reply();
    }

    private void complete(ReplyQueue.Slot slot, Reply reply) {
        if (!channel.isActive()) {
            reportHeldBytes();
            return;
        }
        if (reply instanceof Reply.Failure failure) {
            watcher.onRedisError(failure.code());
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
        while (replies.hasReplyReady()) {
            ByteBuf chunk = channel.alloc().ioBuffer(FIRST_CHUNK_CAPACITY);
            replies.drainTo(chunk, CHUNK_BYTES);
            int bytes = chunk.capacity();
            unsentBytes += bytes;
            presence.onSending();
            channel.write(chunk).addListener(sent -> onSent(bytes, sent.isSuccess()));
        }
        channel.flush();
    }

    private void onSent(int bytes, boolean accepted) {
        unsentBytes -= bytes;
        if (accepted) {
            presence.onSent(unsentBytes > 0);
        }
        checksWithoutSend = 0;
        schedulePump();
    }

    private void checkForStall() {
        session.feeds().dropUnclaimed();
        session.tidy();
        reportHeldBytes();
        // While input is waiting to be parsed, the delay is ours and not the client's.
        checksWithoutRequest = parser.isInsideRequest() && !hasInput() ? checksWithoutRequest + 1 : 0;
        checksWithoutSend = unsentBytes > 0 ? checksWithoutSend + 1 : 0;
        checksWithTransaction = session.heldBytes() > ConnectionMemory.TINY_BYTES ? checksWithTransaction + 1 : 0;
        if (checksWithTransaction > CHECKS_PER_STALL_TIMEOUT && memory.isScarce(session.heldBytes())) {
            session.giveUpTransaction();
            reportHeldBytes();
        }
        if (checksWithoutSend > CHECKS_PER_STALL_TIMEOUT) {
            LOG.info("Closing the Redis connection from {}: it reads no replies", channel.remoteAddress());
            channel.close();
        } else if (checksWithoutRequest > CHECKS_PER_STALL_TIMEOUT && takesCommands()) {
            start(new Frame.Malformed("timed out waiting for the rest of the request"));
        }
    }

    private void discardInput() {
        waiting = null;
        ahead.clear();
        aheadBytes = 0;
        unparsed.forEach(ByteBuf::release);
        unparsed.clear();
    }

    private void reportHeldBytes() {
        if (!channel.isActive()) {
            memory.report(0, 0, 0);
            return;
        }
        long socketBytes = unsentBytes;
        for (ByteBuf input : unparsed) {
            socketBytes += input.capacity();
        }
        long replyBytes = replies.replyBytes() + session.feeds().heldBytes();
        long waitingBytes = heldBytesOf(waiting) + aheadBytes;
        memory.report(parser.heldBytes() + session.heldBytes() + waitingBytes, replyBytes, socketBytes);
    }
}
