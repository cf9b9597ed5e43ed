package io.stillframe.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.protocol.Limits;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a byte stream into frames. Memory follows the bytes received, never the length that a header claims, and a
 * sender that stalls before its first frame or in the middle of any frame is cut off. When too many large frames
 * are arriving at once, those that their receiver refuses are skipped, and the connection goes on. Only a receiver can
 * choose to believe a header, by giving a {@link Network.Tail}.
 */
final class FrameDecoder extends ByteToMessageDecoder {
    /** Small enough for any connection to hold whatever the budget says, so that ordinary traffic is never cut off. */
    private static final int UNBUDGETED_BYTES = 64 << 10;

    /** Enough of a frame to tell what it is. */
    private static final int START_BYTES = 32;

    /** As the first byte of a length this would mean at least 320 MiB. It is how TLS records start. */
    private static final int TLS_RECORD_MIN = 20;

    private static final int TLS_RECORD_MAX = 23;

    private static final long SLOW_FRAME_NANOS = Duration.ofMillis(200).toNanos();

    private final MemoryBudget budget;
    private final Duration stallMax;
    private final Consumer<byte[]> receiver;
    private final Predicate<byte[]> refuses;
    private final BiFunction<byte[], Integer, Network.@Nullable Tail> tailOf;
    private final Runnable onSlowFrame;
    private final TailReader tails = new TailReader();
    private boolean timingFrame;
    private long frameNotedNanos;
    private int budgetedBytes;
    private int bytesToSkip;
    private boolean sawFrame;
    private boolean progressed;
    private @Nullable Future<?> stallCheck;

    FrameDecoder(
            MemoryBudget budget,
            Duration stallMax,
            Consumer<byte[]> receiver,
            Predicate<byte[]> refuses,
            BiFunction<byte[], Integer, Network.@Nullable Tail> tailOf,
            Runnable onSlowFrame) {
        this.tailOf = tailOf;
        this.onSlowFrame = onSlowFrame;
        this.refuses = refuses;
        this.budget = budget;
        this.stallMax = stallMax;
        this.receiver = receiver;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        if (isPlain(context)) {
            tails.readDirectlyFrom(context.channel());
        }
        watchForStall(context);
    }

    /** The channel may move to another loop, and the timer must go with it. */
    @Override
    public void channelUnregistered(ChannelHandlerContext context) {
        stopWatching();
        context.fireChannelUnregistered();
    }

    @Override
    public void channelRegistered(ChannelHandlerContext context) {
        watchForStall(context);
        context.fireChannelRegistered();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
        skip(in);
        if (tails.read(in)) {
            timingFrame = false;
        }
        while (in.readableBytes() >= Integer.BYTES) {
            int length = in.getInt(in.readerIndex());
            if (length < 0 || length > Limits.FRAME_BYTES_MAX) {
                in.skipBytes(in.readableBytes());
                throw new DecoderException(describeBadLength(context, length));
            }
            if (in.readableBytes() - Integer.BYTES < length) {
                offerTail(in, length);
                break;
            }
            byte[] frame = new byte[length];
            in.skipBytes(Integer.BYTES).readBytes(frame);
            sawFrame = true;
            timingFrame = false;
            receiver.accept(frame);
        }
        progressed = sawFrame;
        if (hasNoRoomFor(in.readableBytes()) && refuses.test(startOf(in))) {
            bytesToSkip = in.readInt();
            skip(in);
        }
        hold(in.readableBytes() + tails.frameBytes());
        if (isInsideFrame()) {
            watchForStall(context);
            noteProgress(context.executor().ticker().nanoTime());
        }
    }

    private void offerTail(ByteBuf in, int length) {
        boolean fit = length > UNBUDGETED_BYTES && in.readableBytes() >= Integer.BYTES + START_BYTES;
        Network.Tail tail = fit && !hasNoRoomFor(length) ? tailOf.apply(startOf(in), length) : null;
        if (tail != null) {
            tails.begin(tail, length);
            tails.read(in.skipBytes(Integer.BYTES));
        }
    }

    private static byte[] startOf(ByteBuf in) {
        return ByteBufUtil.getBytes(in, in.readerIndex() + Integer.BYTES, START_BYTES);
    }

    private static boolean isPlain(ChannelHandlerContext context) {
        return context.pipeline().get(SslHandler.class) == null;
    }

    private void noteProgress(long nowNanos) {
        if (!timingFrame) {
            timingFrame = true;
            frameNotedNanos = nowNanos;
        } else if (nowNanos - frameNotedNanos >= SLOW_FRAME_NANOS) {
            frameNotedNanos = nowNanos;
            onSlowFrame.run();
        }
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        hold(0);
        stopWatching();
    }

    private void stopWatching() {
        if (stallCheck != null) {
            stallCheck.cancel(false);
            stallCheck = null;
        }
    }

    private void skip(ByteBuf in) {
        int bytes = Math.min(bytesToSkip, in.readableBytes());
        in.skipBytes(bytes);
        bytesToSkip -= bytes;
    }

    private boolean isInsideFrame() {
        return bytesToSkip > 0 || tails.frameBytes() > 0 || actualReadableBytes() > 0;
    }

    /** A frame that is alone always has room. */
    private boolean hasNoRoomFor(int bytes) {
        long others = budget.heldBytes() - budgetedBytes;
        return bytes > UNBUDGETED_BYTES && others > 0 && others + bytes > budget.limitBytes();
    }

    private void hold(int bytes) {
        int wanted = bytes > UNBUDGETED_BYTES ? bytes : 0;
        if (wanted < budgetedBytes) {
            budget.release(budgetedBytes - wanted);
        } else if (wanted > budgetedBytes) {
            budget.take(wanted - budgetedBytes);
        }
        budgetedBytes = wanted;
    }

    private void watchForStall(ChannelHandlerContext context) {
        if (stallCheck == null) {
            progressed = false;
            stallCheck =
                    context.executor().schedule(() -> checkStall(context), stallMax.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    private void checkStall(ChannelHandlerContext context) {
        stallCheck = null;
        if (sawFrame && !isInsideFrame()) {
            return;
        }
        if (progressed) {
            watchForStall(context);
        } else {
            context.fireExceptionCaught(
                    new DecoderException("no whole frame arrived in " + stallMax.toSeconds() + " s"));
        }
    }

    private static String describeBadLength(ChannelHandlerContext context, int length) {
        int firstByte = length >>> 24;
        return isPlain(context) && firstByte >= TLS_RECORD_MIN && firstByte <= TLS_RECORD_MAX
                ? "the other end uses TLS; connect with certificates"
                : "a frame is over the size limit, or this is not Stillframe's native protocol";
    }
}
