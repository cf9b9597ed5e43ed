package io.stillframe.range.state;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Counts the heap that all of a node's receipts take, and says whose must leave it: those unused for longest. */
final class ReceiptMemory {
    private record Use(long bytes, long page) {}

    private final long bytesMax;
    private final SequencedMap<RangeState, Use> uses = new LinkedHashMap<>();
    private long bytes;

    ReceiptMemory(long bytesMax) {
        this.bytesMax = bytesMax;
    }

    /** Notes that the journal's page has changed the state. Returns by how many bytes its receipts have grown. */
    long onUsed(RangeState state, long page) {
        long before = forget(state);
        long now = state.receiptBytesInMemory();
        if (now > 0) {
            uses.put(state, new Use(now, page));
            bytes += now;
        }
        return Math.max(0, now - before);
    }

    /** Returns the bytes that it had. */
    long forget(RangeState state) {
        Use use = uses.remove(state);
        long had = use == null ? 0 : use.bytes();
        bytes -= had;
        return had;
    }

    /** Null if there is room. The present page's ranges stay, or a busy one would be saved and read for each write. */
    @Nullable
    RangeState nextToLeave(long presentPage) {
        if (bytes <= bytesMax) {
            return null;
        }
        Map.Entry<RangeState, Use> oldest = uses.firstEntry();
        return oldest.getValue().page() == presentPage ? null : oldest.getKey();
    }
}
