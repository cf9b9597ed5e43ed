package io.stillframe.environment;

import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Direct memory for files that are on their way between nodes. Sockets and the disk use it as it is, where an array
 * would be copied for each of them. Any thread may call, and callers charge their own budgets.
 *
 * <p>Giving a buffer back is optional, so after a failure, when a socket may still be reading it, it is simply dropped.
 * The collector frees those, and the idle ones. If it is slow to, further buffers come from the heap.
 */
public final class CargoBuffers {
    /** About the restores' share of the heap. */
    private static final int HEAP_BYTES_PER_DIRECT_BYTE = 16;

    /** By the logarithm of their capacity. The last one in is the likeliest to be in the processor's cache. */
    private final List<Deque<WeakReference<ByteBuffer>>> idle = Stream.<Deque<WeakReference<ByteBuffer>>>generate(
                    ConcurrentLinkedDeque::new)
            .limit(Integer.SIZE)
            .toList();

    private final AtomicLong directBytesLeft =
            new AtomicLong(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_DIRECT_BYTE);

    /** A buffer with exactly this many bytes remaining, whose contents are undefined. */
    public ByteBuffer take(int bytes) {
        int logarithm = logarithmOf(Math.max(bytes, AlignedMemory.PAGE_BYTES));
        Deque<WeakReference<ByteBuffer>> ofSize = idle.get(logarithm);
        for (var kept = ofSize.poll(); kept != null; kept = ofSize.poll()) {
            ByteBuffer buffer = kept.get();
            if (buffer != null) {
                return buffer.clear().limit(bytes);
            }
        }
        int capacity = 1 << logarithm;
        Runnable uncount = () -> directBytesLeft.addAndGet(capacity);
        ByteBuffer direct = directBytesLeft.addAndGet(-capacity) < 0 ? null : AlignedMemory.allocate(capacity, uncount);
        if (direct == null) {
            uncount.run();
            return ByteBuffer.allocate(bytes);
        }
        return direct.limit(bytes);
    }

    /** For the very buffer that {@link #take} gave, once nothing uses it or any slice of it. */
    public void giveBack(ByteBuffer buffer) {
        if (buffer.isDirect()) {
            idle.get(logarithmOf(buffer.capacity())).push(new WeakReference<>(buffer));
        }
    }

    private static int logarithmOf(int bytes) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(bytes - 1);
    }
}
