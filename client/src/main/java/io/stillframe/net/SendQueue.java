package io.stillframe.net;

import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.stillframe.flow.Account;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One connection's unsent frames. Any thread adds; the connection's loop packs them into few, large writes. */
final class SendQueue {
    static final ByteBuffer NO_TAIL = ByteBuffer.allocate(0);

    /** So many small frames are taken whatever the budget says, so that a refusal can be sent when a reply cannot. */
    private static final int SMALL_FRAMES_MAX = 1 << 15;

    private static final int SMALL_FRAME_BYTES = 256;

    /** A frame's objects, and the length that goes before it. */
    private static final int FRAME_OVERHEAD_BYTES = 64;

    /** Up to here a queue is exempt from the shared budget, so that slow readers cannot starve the others. */
    private static final long UNBUDGETED_BYTES = 64 << 10;

    private static final int WRITE_BYTES_MAX = 128 << 10;

    /** Of a direct tail, which is not copied. TLS encrypts this much at once. */
    private static final int UNCOPIED_BYTES_MAX = 1 << 20;


    private record Frame(byte[] head, ByteBuffer tail) {
        int length() {
            return head.length + tail.remaining();
        }

        int copiedLength() {
            return tail.isDirect() ? head.length : length();
        }

        ByteBuffer sliceOfTail(int offset, int bytes) {
            return tail.slice(tail.position() + offset - head.length, bytes);
        }

        /** It stays in memory whole until its last byte has been written. */
        int footprint() {
            return FRAME_OVERHEAD_BYTES + length();
        }

        void copy(int offset, int bytes, ByteBuf into) {
            int fromHead = Math.clamp(head.length - offset, 0, bytes);
            into.writeBytes(head, Math.min(offset, head.length), fromHead);
            if (fromHead < bytes) {
                into.writeBytes(sliceOfTail(offset + fromHead, bytes - fromHead));
            }
        }
    }

    /** Taking from it never waits for a thread that lost its core while it added. */
    private final Queue<Frame> frames = new ConcurrentLinkedQueue<>();

    private final AtomicInteger count = new AtomicInteger();
    private final Account account;

    /** A frame whose header is written, and how much of the rest. */
    private @Nullable Frame current;

    private int currentOffset;

    SendQueue(MemoryBudget budget) {
        account = new Account(budget);
    }

    boolean offer(byte[] head, ByteBuffer tail) {
        Frame frame = new Frame(head, tail);
        if (frame.length() > Limits.FRAME_BYTES_MAX) {
            return false;
        }
        int bytes = frame.footprint();
        boolean exempt = account.heldBytes() + bytes <= UNBUDGETED_BYTES
                || (frame.length() <= SMALL_FRAME_BYTES && count.get() < SMALL_FRAMES_MAX);
        if (exempt) {
            account.take(bytes);
        } else if (!account.tryTake(bytes)) {
            return false;
        }
        count.incrementAndGet();
        return frames.add(frame);
    }

    /** Writes one buffer, if the socket has kept up. Returns whether anything is left. */
    boolean writeTo(Channel channel) {
        if (current != null && currentOffset >= current.copiedLength() && channel.isWritable()) {
            writeUncopied(current, channel);
        } else if (!isEmpty() && channel.isWritable()) {
            int capacity = Math.clamp(account.heldBytes(), Integer.BYTES, WRITE_BYTES_MAX);
            ByteBuf buffer = channel.alloc().ioBuffer(capacity, capacity);
            account.release(fill(buffer));
            channel.writeAndFlush(buffer, channel.voidPromise());
        }
        return !isEmpty();
    }

    void discard() {
        if (current != null) {
            account.release(current.footprint());
            current = null;
        }
        for (Frame frame = take(); frame != null; frame = take()) {
            account.release(frame.footprint());
        }
    }

    private void writeUncopied(Frame frame, Channel channel) {
        ByteBuffer slice =
                frame.sliceOfTail(currentOffset, Math.min(frame.length() - currentOffset, UNCOPIED_BYTES_MAX));
        currentOffset += slice.remaining();
        if (currentOffset == frame.length()) {
            account.release(frame.footprint());
            current = null;
        }
        channel.writeAndFlush(Unpooled.wrappedBuffer(slice), channel.voidPromise());
    }

    private @Nullable Frame take() {
        Frame frame = frames.poll();
        if (frame != null) {
            count.decrementAndGet();
        }
        return frame;
    }

    private boolean isEmpty() {
        return current == null && frames.isEmpty();
    }

    /** Returns the memory of the frames that it has finished. */
    private long fill(ByteBuf buffer) {
        long freedBytes = 0;
        while (true) {
            if (current == null) {
                current = buffer.writableBytes() < Integer.BYTES ? null : take();
                if (current == null) {
                    return freedBytes;
                }
                buffer.writeInt(current.length());
                currentOffset = 0;
            }
            int bytes = Math.min(current.copiedLength() - currentOffset, buffer.writableBytes());
            current.copy(currentOffset, bytes, buffer);
            currentOffset += bytes;
            if (currentOffset < current.length()) {
                return freedBytes;
            }
            freedBytes += current.footprint();
            current = null;
        }
    }
}
