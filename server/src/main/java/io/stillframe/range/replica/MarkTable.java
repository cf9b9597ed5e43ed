package io.stillframe.range.replica;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The highest of the {@link WriteMarks} that each slot of keys has had. One range loop's replicas share it, and only that
 * loop writes it. Nothing is ever removed, since a mark means nothing once its replica has applied that far.
 */
public final class MarkTable {
    private static final int SLOT_BITS = 16;
    private static final int GOLDEN_RATIO = 0x9E3779B9;

    private final AtomicLongArray marks = new AtomicLongArray(1 << SLOT_BITS);

    void raise(int keyHash, long mark) {
        int slot = slotOf(keyHash);
        if (marks.getPlain(slot) < mark) {
            marks.setRelease(slot, mark);
        }
    }

    long get(int keyHash) {
        return marks.getAcquire(slotOf(keyHash));
    }

    private static int slotOf(int keyHash) {
        return (keyHash * GOLDEN_RATIO) >>> (Integer.SIZE - SLOT_BITS);
    }
}
