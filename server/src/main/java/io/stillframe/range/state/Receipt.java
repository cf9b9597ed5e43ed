package io.stillframe.range.state;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Codec;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.StepResult;

/** The outcome of one write, kept so that a retry gets the same answer and is not applied again. */
record Receipt(long session, long sequence, long settledBelow, long issuedAt, Response outcome) {
    private static final int RETURNED_BYTES_MAX = 16 << 10;

    /** A range's receipts travel in one frame when it is copied, and one session may have 100,000 unsettled writes. */
    private static final int SESSION_BYTES_MAX = 4 << 20;

    /** Such a reply is kept whatever its session holds, being no larger than the rest of its receipt. */
    private static final int SMALL_REPLY_BYTES = 64;

    private static final int BYTES_PER_RESULT = 2;
    private static final Response TOO_BIG_TO_KEEP = new Response.Failure(
            ErrorCode.EXPIRED, "an earlier attempt was applied, but its reply was too big to keep");

    static Receipt of(Request.Attempt attempt, Response outcome, Sessions sessions, long timestamp) {
        long bytes = replyBytes(outcome);
        boolean fits = bytes <= SMALL_REPLY_BYTES
                || (returnedBytes(outcome) <= RETURNED_BYTES_MAX
                        && sessions.replyBytes(attempt, timestamp) + bytes <= SESSION_BYTES_MAX);
        Response kept = fits ? outcome : TOO_BIG_TO_KEEP;
        long settledBelow = Math.min(attempt.settledBelow(), attempt.sequence());
        return new Receipt(attempt.session(), attempt.sequence(), settledBelow, attempt.issuedAt(), kept);
    }

    static long replyBytes(Response outcome) {
        long results =
                outcome instanceof Response.Written written ? written.results().size() : 0;
        return results * BYTES_PER_RESULT + returnedBytes(outcome);
    }

    boolean hasLostItsReply() {
        return outcome.equals(TOO_BIG_TO_KEEP);
    }

    private static long returnedBytes(Response outcome) {
        long bytes = 0;
        if (outcome instanceof Response.Written written) {
            for (StepResult result : written.results()) {
                byte[] value = result.value();
                bytes += value == null ? 0 : value.length;
            }
        }
        return bytes;
    }

    static Receipt read(ByteReader in) {
        return new Receipt(
                in.readLong(), in.readVarint(), in.readVarint(), in.readLong(), Codec.readNestedResponse(in));
    }

    void write(ByteWriter out) {
        out.writeLong(session).writeVarint(sequence).writeVarint(settledBelow).writeLong(issuedAt);
        Codec.writeNestedResponse(out, outcome);
    }
}
