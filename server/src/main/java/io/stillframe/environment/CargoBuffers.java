package io.stillframe.environment;

import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.Stream;

/**
 * Direct memory for files that are on their way between nodes. Sockets and the disk use it as it is, where an array
 * would be copied for each of them. Any thread may call, and callers charge their own budgets.
 *
 * <p>Giving a buffer back is optional, so after a failure, when a socket may still be reading it, it is simply dropped.
 * The collector frees those, and the idle ones.
 */
public final class CargoBuffers {
    /** What direct writes need. */
    private static final int ALIGNMENT = 4096;

    /** By the logarithm of their capacity. The last one in is the likeliest to be in the processor's cache. */
    private final List<Deque<WeakReference<ByteBuffer>>> idle = Stream.<Deque<WeakReference<ByteBuffer>>>generate(
                    ConcurrentLinkedDeque::new)
            .limit(Integer.SIZE)
            .toList();

    /** A buffer with exactly this many bytes remaining, whose contents are undefined. */
    public ByteBuffer take(int bytes) {
        int logarithm = logarithmOf(Math.max(bytes, ALIGNMENT));
        Deque<WeakReference<ByteBuffer>> ofSize = idle.get(logarithm);
        for (var kept = ofSize.poll(); kept != null; kept = ofSize.poll()) {
            ByteBuffer buffer = kept.get();
            if (buffer != null) {
                return buffer.clear().limit(bytes);
            }
        }
        int capacity = 1 << logarithm;
        return ByteBuffer.allocateDirect(capacity + ALIGNMENT - 1)
                .alignedSlice(ALIGNMENT)
                .limit(bytes);
    }

    /** For the very buffer that {@link #take} gave, once nothing uses it or any slice of it. */
    public void giveBack(ByteBuffer buffer) {
        idle.get(logarithmOf(buffer.capacity())).push(new WeakReference<>(buffer));
    }

    private static int logarithmOf(int bytes) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(bytes - 1);
    }
}
