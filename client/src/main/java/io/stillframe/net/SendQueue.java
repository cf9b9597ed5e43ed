package io.stillframe.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.stillframe.protocol.Limits;
import io.stillframe.runtime.ByteBudget;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;
import org.jspecify.annotations.Nullable;

/** One connection's unsent frames. Any thread adds; the connection's loop packs them into few, large writes. */
final class SendQueue {
    static final ByteBuffer NO_TAIL = ByteBuffer.allocate(0);

    private static final long BYTES_MAX = 48 << 20;

    /** Small frames get extra room, so that a refusal can still be sent when a large reply cannot. */
    private static final long BYTES_MAX_FOR_SMALL_FRAMES = BYTES_MAX + (8 << 20);

    private static final int SMALL_FRAME_BYTES = 256;

    /** Up to here a queue is exempt from the shared budget, so that slow readers cannot starve the others. */
    private static final long UNBUDGETED_BYTES = 64 << 10;

    private static final int WRITE_BYTES_MAX = 128 << 10;
    private static final int FRAMES_PER_CHUNK = 64;

    private record Frame(byte[] head, ByteBuffer tail) {
        int length() {
            return head.length + tail.remaining();
        }

        void copy(int offset, int bytes, ByteBuf into) {
            int fromHead = Math.clamp(head.length - offset, 0, bytes);
            into.writeBytes(head, Math.min(offset, head.length), fromHead);
            if (fromHead < bytes) {
                into.writeBytes(tail.slice(tail.position() + offset + fromHead - head.length, bytes - fromHead));
            }
        }
    }

    private final Queue<Frame> frames = new MpscUnboundedAtomicArrayQueue<>(FRAMES_PER_CHUNK);
    private final AtomicLong queuedBytes = new AtomicLong();
    private final ByteBudget shared;

    /** A frame whose header is written, and how much of the rest. */
    private @Nullable Frame current;

    private int currentOffset;

    SendQueue(ByteBudget shared) {
        this.shared = shared;
    }

    boolean offer(byte[] head, ByteBuffer tail) {
        Frame frame = new Frame(head, tail);
        if (frame.length() > Limits.FRAME_BYTES_MAX) {
            return false;
        }
        int bytes = Integer.BYTES + frame.length();
        long total = queuedBytes.addAndGet(bytes);
        boolean small = frame.length() <= SMALL_FRAME_BYTES;
        boolean fits = total <= (small ? BYTES_MAX_FOR_SMALL_FRAMES : BYTES_MAX);
        if (fits && total <= UNBUDGETED_BYTES) {
            shared.take(bytes);
        } else if (!fits || !shared.tryTake(bytes)) {
            queuedBytes.addAndGet(-bytes);
            return false;
        }
        return frames.add(frame);
    }

    /** Writes one buffer, if the socket has kept up. Returns whether anything is left. */
    boolean writeTo(Channel channel) {
        if (!isEmpty() && channel.isWritable()) {
            int capacity = Math.clamp(queuedBytes.get(), Integer.BYTES, WRITE_BYTES_MAX);
            ByteBuf buffer = channel.alloc().ioBuffer(capacity, capacity);
            fill(buffer);
            release(buffer.readableBytes());
            channel.writeAndFlush(buffer, channel.voidPromise());
        }
        return !isEmpty();
    }

    void discard() {
        if (current != null) {
            release(current.length() - currentOffset);
            current = null;
        }
        for (Frame frame = frames.poll(); frame != null; frame = frames.poll()) {
            release(Integer.BYTES + frame.length());
        }
    }

    private boolean isEmpty() {
        return current == null && frames.isEmpty();
    }

    private void fill(ByteBuf buffer) {
        while (true) {
            if (current == null) {
                current = buffer.writableBytes() < Integer.BYTES ? null : frames.poll();
                if (current == null) {
                    return;
                }
                buffer.writeInt(current.length());
                currentOffset = 0;
            }
            int bytes = Math.min(current.length() - currentOffset, buffer.writableBytes());
            current.copy(currentOffset, bytes, buffer);
            currentOffset += bytes;
            if (currentOffset < current.length()) {
                return;
            }
            current = null;
        }
    }

    private void release(int bytes) {
        queuedBytes.addAndGet(-bytes);
        shared.release(bytes);
    }
}
