package io.stillframe.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.RecvByteBufAllocator.DelegatingHandle;
import io.netty.channel.RecvByteBufAllocator.ExtendedHandle;
import io.netty.util.UncheckedBooleanSupplier;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Fills one {@link Network.Tail} at a time. Without TLS, the kernel copies into its room and nothing else does. */
final class TailReader {
    private static final Network.Tail NONE = new Network.Tail(SendQueue.NO_TAIL, head -> {});

    private ByteBuffer head = SendQueue.NO_TAIL;
    private Network.Tail tail = NONE;

    /** The rest of the room, as the socket was last given it. */
    private @Nullable ByteBuf lent;

    /** For a channel that has read nothing yet, and whose bytes are frames as they come. */
    void readDirectlyFrom(Channel channel) {
        AdaptiveRecvByteBufAllocator buffers = new AdaptiveRecvByteBufAllocator() {
            @Override
            public ExtendedHandle newHandle() {
                return new Lender((ExtendedHandle) super.newHandle());
            }
        };
        channel.config()
                .setRecvByteBufAllocator(
                        buffers.maxMessagesPerRead(channel.metadata().defaultMaxMessagesPerRead()));
    }

    void begin(Network.Tail next, int frameBytes) {
        tail = next;
        head = ByteBuffer.allocate(frameBytes - next.room().remaining());
    }

    /** The length of the frame that it is in, or 0. */
    int frameBytes() {
        return head.limit() + tail.room().limit();
    }

    /** Takes what belongs to its frame, if it is in one. Returns whether that has now been delivered. */
    boolean read(ByteBuf in) {
        if (frameBytes() == 0) {
            return false;
        }
        if (in == lent) {
            tail.room().position(tail.room().position() + in.readableBytes());
            in.skipBytes(in.readableBytes());
        } else {
            fill(head, in);
            fill(tail.room(), in);
        }
        if (tail.room().hasRemaining()) {
            return false;
        }
        Network.Tail filled = tail;
        byte[] start = head.array();
        tail = NONE;
        head = SendQueue.NO_TAIL;
        lent = null;
        filled.onFilled().accept(start);
        return true;
    }

    private static void fill(ByteBuffer buffer, ByteBuf in) {
        int bytes = Math.min(buffer.remaining(), in.readableBytes());
        in.readBytes(buffer.slice(buffer.position(), bytes));
        buffer.position(buffer.position() + bytes);
    }

    private final class Lender extends DelegatingHandle implements ExtendedHandle {
        private final ExtendedHandle usual;

        Lender(ExtendedHandle usual) {
            super(usual);
            this.usual = usual;
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
            if (head.hasRemaining() || !tail.room().isDirect()) {
                return usual.allocate(allocator);
            }
            lent = Unpooled.wrappedBuffer(tail.room()).clear();
            return lent;
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier maybeMore) {
            return usual.continueReading(maybeMore);
        }
    }
}
