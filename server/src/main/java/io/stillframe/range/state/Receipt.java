package io.stillframe.range.state;

import io.stillframe.protocol.Key;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one write, kept so that a retry gets the same answer and is not applied again.
 *
 * @param key where a retry would be sent, if known. It is not stored
 * @param replyBytes about how much of the heap its results take
 */
record Receipt(
        long session,
        long sequence,
        long settledBelow,
        long issuedAt,
        Outcome outcome,
        @Nullable Key key,
        int replyBytes) {
    private static final int RETURNED_BYTES_MAX = 16 << 10;

    /** Such a reply is always kept, being no larger than the rest of its receipt. */
    private static final int SMALL_REPLY_BYTES = 128;

    private static final int BYTES_PER_RECEIPT = 128;
    private static final int BYTES_PER_RESULT = 4;
    private static final int BYTES_PER_VALUE = 40;

    Receipt(long session, long sequence, long settledBelow, long issuedAt, Outcome outcome, @Nullable Key key) {
        this(session, sequence, settledBelow, issuedAt, outcome, key, Math.toIntExact(replyBytes(outcome)));
    }

    /** A receipt from the journal, with the timestamp of its entry. */
    record Replayed(Receipt receipt, long timestamp) {}

    static Receipt of(LogCommand.Attempt attempt, Outcome outcome) {
        long settledBelow = Math.min(attempt.settledBelow(), attempt.sequence());
        return new Receipt(
                attempt.session(), attempt.sequence(), settledBelow, attempt.issuedAt(), outcome, attempt.routingKey());
    }

    /** About how much of the heap the outcome's results take. */
    static long replyBytes(Outcome outcome) {
        if (!(outcome instanceof Outcome.Written written)) {
            return 0;
        }
        return (long) written.results().size() * BYTES_PER_RESULT + returnedBytes(written, BYTES_PER_VALUE);
    }

    private static long returnedBytes(Outcome.Written written, int extraPerValue) {
        long bytes = 0;
        for (int i = 0; i < written.results().size(); i++) {
            byte[] value = written.results().get(i).value();
            bytes += value == null ? 0 : value.length + extraPerValue;
        }
        return bytes;
    }

    /** What dropping the reply would free. */
    long largeReplyBytes() {
        return replyBytes > SMALL_REPLY_BYTES ? replyBytes : 0;
    }

    long heapBytes() {
        return (long) BYTES_PER_RECEIPT + (key == null ? 0 : key.length()) + replyBytes;
    }

    /** This receipt, without its reply if that is large and does not fit. */
    Receipt within(long roomBytes) {
        long bytes = largeReplyBytes();
        if (bytes > 0
                && outcome instanceof Outcome.Written written
                && (bytes > roomBytes || returnedBytes(written, 0) > RETURNED_BYTES_MAX)) {
            Outcome applied = new Outcome.ResultsDropped(written.timestamp());
            return new Receipt(session, sequence, settledBelow, issuedAt, applied, key);
        }
        return this;
    }

    boolean hasLostItsReply() {
        return outcome instanceof Outcome.ResultsDropped;
    }
}
