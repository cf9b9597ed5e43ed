package io.stillframe.meta;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.time.Duration;

/**
 * Keeps the GC threshold at or below a timestamp.
 *
 * @param owner names it, such as {@code job 7}; an owner has at most one
 * @param expiresAt the cluster time at which it is dropped, or {@link #NEVER}. A gap in {@link RunningTime} puts that off
 * @param retainedFrom if not 0, it is dropped one {@code history.retention} after this time, as that setting then is
 */
public record Protection(
        String owner,
        @JsonFormat(shape = JsonFormat.Shape.STRING) long timestamp,
        @JsonFormat(shape = JsonFormat.Shape.STRING) long expiresAt,
        @JsonFormat(shape = JsonFormat.Shape.STRING) long retainedFrom) {
    public static final long NEVER = Long.MAX_VALUE;

    /** The owner that stands in for a longer retention, which a repair may have lost. It ends once the retention is set. */
    public static final String OF_REPAIR = "range repair";

    public Protection(String owner, long timestamp, long expiresAt) {
        this(owner, timestamp, expiresAt, 0);
    }

    public static Protection forOneRetention(String owner, long timestamp, long from, Duration retention) {
        return new Protection(owner, timestamp, from + retention.toNanos(), from);
    }

    public boolean followsRetention() {
        return retainedFrom != 0;
    }

    public Protection under(Duration retention, RunningTime time) {
        return followsRetention()
                ? new Protection(owner, timestamp, time.after(retainedFrom, retention), retainedFrom)
                : this;
    }

    public Protection prolongedBy(long nanos) {
        return new Protection(owner, timestamp, expiresAt + nanos, retainedFrom);
    }
}
