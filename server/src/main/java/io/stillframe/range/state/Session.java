package io.stillframe.range.state;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Codec;
import io.stillframe.protocol.Response;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which of one client's writes a range has applied, and the receipts that it has of them. */
final class Session {
    private static final int EMPTY_BYTES = 192;

    /** In the flat form, the outcome of a write of which only the number is told. A retry can do nothing with it. */
    private static final Response UNTOLD = new Response.Redirect(null);

    final long id;
    private final Receipts receipts = new Receipts();

    /** Writes that were applied, though their receipts may be in another range. */
    private SequenceSet applied = SequenceSet.EMPTY;

    private long settledBelow;
    private long newestIssuedAt;

    Session(long id) {
        this.id = id;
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

    /**
     * A receipt for every write that was applied, each with the whole session's bounds, for a node that may run version
     * 0.5.0. That misreads a failure, and knows no reply that was not kept.
     */
    Stream<Receipt> flatten() {
        return applied.plus(receipts().stream().mapToLong(Receipt::sequence), settledBelow).stream()
                .mapToObj(sequence -> {
                    Receipt kept = receipts.find(sequence);
                    Response outcome =
                            kept != null && kept.outcome() instanceof Response.Written ? kept.outcome() : UNTOLD;
                    return new Receipt(id, sequence, settledBelow, newestIssuedAt, outcome, null);
                });
    }

    static Session read(ByteReader in) {
        Session session = new Session(in.readLong());
        session.settledBelow = in.readVarint();
        session.newestIssuedAt = in.readLong();
        session.applied = SequenceSet.read(in);
        for (int left = in.readInt(); left > 0; left--) {
            long sequence = session.settledBelow + in.readVarint();
            Response outcome = Codec.readNestedResponse(in);
            session.add(new Receipt(session.id, sequence, session.settledBelow, session.newestIssuedAt, outcome, null));
        }
        return session;
    }

    void write(ByteWriter out) {
        out.writeLong(id).writeVarint(settledBelow).writeLong(newestIssuedAt);
        applied.write(out);
        out.writeList(
                receipts(),
                (_, receipt) -> Codec.writeNestedResponse(
                        out.writeVarint(receipt.sequence() - settledBelow), receipt.outcome()));
    }
}
