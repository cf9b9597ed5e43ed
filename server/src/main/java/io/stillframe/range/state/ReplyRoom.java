package io.stillframe.range.state;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Version;

/**
 * Bounds the large replies that one batch holds. A batch is sized by its entries, and a few bytes of entry can return
 * megabytes, on every replica and again after a restart. Only replies are affected, so replicas need not agree on it.
 */
final class ReplyRoom {
    private static final long BYTES_MAX = 48 << 20;
    private static final WriteOutcome DROPPED = new WriteOutcome.Answer(new Response.Failure(
            ErrorCode.UNKNOWN, "the write was applied, but too many large values were being returned at once"));

    /** Beyond this, a node has more writers only if it has more heap. */
    private static final int SHARES_MAX = 3;

    private final long bytesMax;
    private long bytes;

    ReplyRoom(int writers) {
        bytesMax = BYTES_MAX / Math.min(writers, SHARES_MAX);
    }

    private long versionBytes;

    /** A few bytes of entry can also write megabytes, by giving a value a deadline or appending to it. */
    void countVersion(Version version) {
        versionBytes += version.logicalBytes();
    }

    /** If so, a write that reads keys is left to the next batch. */
    boolean isFullOfVersions() {
        return versionBytes > Limits.REQUEST_BYTES_MAX;
    }

    /** The outcome if there is still room for it, and otherwise a failure that says that it was lost. */
    WriteOutcome admit(Outcome outcome) {
        boolean isFirst = bytes == 0;
        bytes += Receipt.replyBytes(outcome);
        return isFirst || bytes <= bytesMax ? outcome.forProposer() : DROPPED;
    }
}
