package io.stillframe.range.state;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Counts the heap that all of a node's receipts take, and says whose must leave it: those unused for longest. */
final class ReceiptMemory {
    private static final class Use {
        long bytes;
        long commit;
    }

    private final long bytesMax;
    private final SequencedMap<RangeState, Use> uses = new LinkedHashMap<>();
    private long bytes;

    ReceiptMemory(long bytesMax) {
        this.bytesMax = bytesMax;
    }

    /** Notes that the journal's commit with this number has changed the state. */
    void onUsed(RangeState state, long commit) {
        long now = state.receiptBytesInMemory();
        if (now == 0) {
            forget(state);
            return;
        }
        Use use = uses.computeIfAbsent(state, _ -> new Use());
        bytes += now - use.bytes;
        use.bytes = now;
        use.commit = commit;
        uses.putLast(state, use);
    }

    long bytesOf(RangeState state) {
        Use use = uses.get(state);
        return use == null ? 0 : use.bytes;
    }

    void forget(RangeState state) {
        Use use = uses.remove(state);
        bytes -= use == null ? 0 : use.bytes;
    }

    /** Null if there is room, or if all that may leave have been used since that commit. */
    @Nullable
    RangeState nextToLeave(long commit, Predicate<RangeState> mayLeave) {
        if (bytes <= bytesMax) {
            return null;
        }
        return uses.entrySet().stream()
                .takeWhile(use -> use.getValue().commit <= commit)
                .map(Map.Entry::getKey)
                .filter(mayLeave)
                .findFirst()
                .orElse(null);
    }
}
