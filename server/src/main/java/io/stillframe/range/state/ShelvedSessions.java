package io.stillframe.range.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** A range's {@link Sessions} while they are only in the store, because the node has too many receipts in memory. */
final class ShelvedSessions {
    private final Supplier<Sessions> saved;
    private final List<Receipt.Replayed> later = new ArrayList<>(0);
    private long newestIssuedAt;

    ShelvedSessions(Supplier<Sessions> saved, long newestIssuedAt) {
        this.saved = saved;
        this.newestIssuedAt = newestIssuedAt;
    }

    /** Adds a receipt that recovery has found in a page after the saved state. */
    void add(Receipt receipt, long timestamp) {
        later.add(new Receipt.Replayed(receipt.within(0), timestamp));
        newestIssuedAt = Math.max(newestIssuedAt, receipt.issuedAt());
    }

    boolean areExpired(long timestamp) {
        return Sessions.isExpired(newestIssuedAt, timestamp);
    }

    /** It may wait for the disk. */
    Sessions read() {
        Sessions sessions = saved.get();
        later.forEach(replayed -> sessions.add(replayed.receipt(), replayed.timestamp()));
        return sessions;
    }
}
