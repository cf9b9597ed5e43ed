package io.stillframe.client;

import io.stillframe.flow.MemoryBudget;

/** What one read has gathered from some ranges while it waits for others. Only the client's loop uses it. */
final class HeldRows {
    /** A version's objects. */
    private static final int BYTES_PER_ROW = 96;

    /** A read's own charge covers this much. */
    private static final int UNCHARGED_BYTES_MAX = 2 << 10;

    private static final int SMALL_BYTES_MAX = 64 << 10;

    private final MemoryBudget budget;
    private long heldBytes;

    HeldRows(MemoryBudget budget) {
        this.budget = budget;
    }

    /** Whether the read may keep so much in all. The last quarter of the budget is for reads that hold little. */
    boolean tryHold(int rows, long logicalBytes) {
        long bytes = logicalBytes + (long) BYTES_PER_ROW * rows;
        if (bytes <= UNCHARGED_BYTES_MAX) {
            return true;
        }
        long othersBytes = budget.heldBytes() - heldBytes;
        long limitBytes = bytes > SMALL_BYTES_MAX ? budget.limitBytes() / 4 * 3 : budget.limitBytes();
        // Any one read may pass while the others hold little, or a large one never could on a small heap.
        boolean alone = bytes > SMALL_BYTES_MAX && othersBytes < budget.limitBytes() / 4;
        if (othersBytes + bytes > limitBytes && !alone) {
            return false;
        }
        // Its excess is not charged, since that would take the room of all other replies.
        long chargedBytes = Math.min(bytes, limitBytes);
        budget.take(chargedBytes - heldBytes);
        heldBytes = chargedBytes;
        return true;
    }

    void release() {
        if (heldBytes > 0) {
            budget.release(heldBytes);
            heldBytes = 0;
        }
    }
}
