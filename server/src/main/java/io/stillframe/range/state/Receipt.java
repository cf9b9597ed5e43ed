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
    private static final Response TOO_BIG_TO_KEEP = new Response.Failure(
            ErrorCode.EXPIRED, "an earlier attempt was applied, but its reply was too big to keep");

    static Receipt of(Request.Attempt attempt, Response outcome) {
        Response kept = returnedBytes(outcome) > RETURNED_BYTES_MAX ? TOO_BIG_TO_KEEP : outcome;
        long settledBelow = Math.min(attempt.settledBelow(), attempt.sequence());
        return new Receipt(attempt.session(), attempt.sequence(), settledBelow, attempt.issuedAt(), kept);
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
        return new Receipt(in.readLong(), in.readVarint(), in.readVarint(), in.readLong(), Codec.readResponse(in));
    }

    void write(ByteWriter out) {
        out.writeLong(session).writeVarint(sequence).writeVarint(settledBelow).writeLong(issuedAt);
        Codec.writeResponse(out, outcome);
    }
}
