package io.stillframe.range.state;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Response;

/**
 * Bounds the large replies that one batch holds. A batch is sized by its entries, and a few bytes of entry can return
 * megabytes, on every replica and again after a restart. Only replies are affected, so replicas need not agree on it.
 */
final class ReplyRoom {
    private static final long BYTES_MAX = 48 << 20;
    private static final Response DROPPED = new Response.Failure(
            ErrorCode.UNKNOWN, "the write was applied, but too many large values were being returned at once");

    private long bytes;

    /** The outcome if there is still room for it, and otherwise a failure that says that it was lost. */
    Response admit(Outcome outcome) {
        bytes += Receipt.replyBytes(outcome);
        return bytes <= BYTES_MAX ? outcome.toResponse() : DROPPED;
    }
}
