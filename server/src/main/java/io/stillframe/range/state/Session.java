package io.stillframe.range.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Which of one client's writes a range has applied, and the receipts that it has of them. */
final class Session {
    private static final int EMPTY_BYTES = 192;

    final long id;
    private final Receipts receipts = new Receipts();

    /** Writes that were applied, though their receipts may be in another range. */
    private SequenceSet applied = SequenceSet.EMPTY;

    private long settledBelow;
    private long newestIssuedAt;

    Session(long id) {
        this.id = id;
    }

    /** As it was saved. Its receipts follow by {@link #addSaved}. */
    Session(long id, long settledBelow, long newestIssuedAt, SequenceSet applied) {
        this.id = id;
        this.settledBelow = settledBelow;
        this.newestIssuedAt = newestIssuedAt;
        this.applied = applied;
    }

    void addSaved(long sequence, Outcome outcome) {
        add(new Receipt(id, sequence, settledBelow, newestIssuedAt, outcome, null));
    }

    long settledBelow() {
        return settledBelow;
    }

    SequenceSet numbers() {
        return applied;
    }

    long newestIssuedAt() {
        return newestIssuedAt;
    }

    boolean hasSettledOrApplied(long sequence) {
        return sequence < settledBelow || receipts.find(sequence) != null || applied.contains(sequence);
    }

    @Nullable
    Receipt receipt(long sequence) {
        return receipts.find(sequence);
    }

    List<Receipt> receipts() {
        return receipts.all();
    }

    long largeReplyBytes() {
        return receipts.largeReplyBytes();
    }

    long heapBytes() {
        return EMPTY_BYTES + receipts.heapBytes() + applied.heapBytes();
    }

    void add(Receipt receipt) {
        receipts.add(receipt);
        advance(receipt.settledBelow(), receipt.issuedAt());
    }

    /** Takes on all that the other knows of this client, but for its receipts. */
    void addNumbersOf(Session other) {
        applied = applied.endsBelow(settledBelow) ? other.applied : applied.plus(other.applied.stream(), settledBelow);
        advance(other.settledBelow, other.newestIssuedAt);
    }

    /** Notes the numbers of all its receipts, so that they are still known to whoever gets none of the receipts. */
    void noteNumbers() {
        if (!receipts().stream().allMatch(receipt -> applied.contains(receipt.sequence()))) {
            applied = applied.plus(receipts().stream().mapToLong(Receipt::sequence), settledBelow);
        }
    }

    private void advance(long settled, long issuedAt) {
        settledBelow = Math.max(settledBelow, settled);
        newestIssuedAt = Math.max(newestIssuedAt, issuedAt);
        receipts.dropBelow(settledBelow);
        if (applied.endsBelow(settledBelow)) {
            applied = SequenceSet.EMPTY;
        }
    }
}
