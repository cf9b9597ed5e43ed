package io.stillframe.storage;

import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Expanded blocks that short scans use often. Such a scan needs a block of every run, and reading those is most of its
 * cost. Each block has one slot, which it takes only by missing there twice in a row, so blocks that are read once
 * displace nothing and die young. Any thread may use it, and none waits.
 */
final class BlockCache {
    private final int blockBytesMax;
    private final AtomicReferenceArray<@Nullable Held> slots;

    /** The hash of the block that last missed in each slot. Races on it do no harm. */
    private final long[] lastMissed;

    private record Held(Segment segment, int block, byte[] rows) {}

    BlockCache(long bytesMax, int blockBytesMax) {
        this.blockBytesMax = blockBytesMax;
        lastMissed = new long[Math.clamp(bytesMax / blockBytesMax, 1, Integer.MAX_VALUE)];
        slots = new AtomicReferenceArray<>(lastMissed.length);
    }

    /** The block's rows, which nobody may change. */
    byte[] rows(Segment segment, int block, Supplier<byte[]> read) {
        long hash = (segment.id() * 1_000_003 + block) * 0x9e3779b97f4a7c15L;
        int slot = (int) (((hash >>> Integer.SIZE) * lastMissed.length) >>> Integer.SIZE);
        Held held = slots.getAcquire(slot);
        if (held != null && held.segment == segment && held.block == block) {
            if (lastMissed[slot] != 0) {
                lastMissed[slot] = 0;
            }
            return held.rows;
        }
        byte[] rows = read.get();
        if (lastMissed[slot] == hash && rows.length <= blockBytesMax) {
            slots.setRelease(slot, new Held(segment, block, rows));
        }
        lastMissed[slot] = hash;
        return rows;
    }
}
