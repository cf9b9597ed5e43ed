package io.stillframe.range.state;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Codec;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StepResult;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one write, kept so that a retry gets the same answer and is not applied again.
 *
 * @param outcome a {@link Response.Done} with the write's timestamp stands for a reply that was not kept
 * @param key where a retry would be sent, if known. It is not stored
 */
record Receipt(
        long session,
        long sequence,
        long settledBelow,
        long issuedAt,
        Response outcome,
        @Nullable Key key) {
    private static final int RETURNED_BYTES_MAX = 16 << 10;

    /** Such a reply is always kept, being no larger than the rest of its receipt. */
    private static final int SMALL_REPLY_BYTES = 128;

    private static final int BYTES_PER_RECEIPT = 128;
    private static final int BYTES_PER_RESULT = 4;
    private static final int BYTES_PER_VALUE = 40;

    static Receipt of(Request.Attempt attempt, Response outcome) {
        long settledBelow = Math.min(attempt.settledBelow(), attempt.sequence());
        return new Receipt(
                attempt.session(), attempt.sequence(), settledBelow, attempt.issuedAt(), outcome, attempt.routingKey());
    }

    /** About how much of the heap the outcome's results take. */
    static long replyBytes(Response outcome) {
        if (!(outcome instanceof Response.Written written)) {
            return 0;
        }
        return (long) written.results().size() * BYTES_PER_RESULT + returnedBytes(written, BYTES_PER_VALUE);
    }

    private static long returnedBytes(Response.Written written, int extraPerValue) {
        long bytes = 0;
        for (StepResult result : written.results()) {
            byte[] value = result.value();
            bytes += value == null ? 0 : value.length + extraPerValue;
        }
        return bytes;
    }

    /** What dropping the reply would free. */
    long largeReplyBytes() {
        long bytes = replyBytes(outcome);
        return bytes > SMALL_REPLY_BYTES ? bytes : 0;
    }

    long heapBytes() {
        return BYTES_PER_RECEIPT + (key == null ? 0 : key.length()) + replyBytes(outcome);
    }

    /** This receipt, without its reply if that is large and does not fit. */
    Receipt within(long roomBytes) {
        long bytes = largeReplyBytes();
        if (bytes > 0
                && outcome instanceof Response.Written written
                && (bytes > roomBytes || returnedBytes(written, 0) > RETURNED_BYTES_MAX)) {
            Response applied = new Response.Done(written.timestamp(), Span.ALL);
            return new Receipt(session, sequence, settledBelow, issuedAt, applied, key);
        }
        return this;
    }

    boolean hasLostItsReply() {
        return outcome instanceof Response.Done;
    }

    static Receipt read(ByteReader in) {
        return new Receipt(
                in.readLong(), in.readVarint(), in.readVarint(), in.readLong(), Codec.readNestedResponse(in), null);
    }

    void write(ByteWriter out) {
        out.writeLong(session).writeVarint(sequence).writeVarint(settledBelow).writeLong(issuedAt);
        Codec.writeNestedResponse(out, outcome);
    }
}
