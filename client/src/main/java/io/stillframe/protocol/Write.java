package io.stillframe.protocol;

import java.util.List;

/**
 * An atomic change to the keys of one group.
 *
 * @param continueOnError whether a failed increment is only that step's result, as in Redis's EXEC; otherwise it
 *     fails the whole write with {@link ErrorCode#ERR}
 * @param deadline the latest timestamp that the write may get. After that it fails with {@link ErrorCode#EXPIRED}, unless
 *     a condition is false: so a write that marks itself as done is never told that it was not applied
 */
public record Write(List<Condition> conditions, List<Step> steps, boolean continueOnError, long deadline) {
    public static final long NO_DEADLINE = Long.MAX_VALUE;

    public Write(List<Condition> conditions, List<Step> steps, boolean continueOnError) {
        this(conditions, steps, continueOnError, NO_DEADLINE);
    }

    public Write withDeadline(long timestamp) {
        return new Write(conditions, steps, continueOnError, timestamp);
    }

    public Write withConditions(List<Condition> others) {
        return new Write(others, steps, continueOnError, deadline);
    }

    public boolean hasDeadline() {
        return deadline != NO_DEADLINE;
    }

    /** A key that the write names. All of them lie in one range. */
    public Key routingKey() {
        return steps.isEmpty() ? conditions.getFirst().key() : steps.getFirst().key();
    }

    /** The latest timestamp of its {@link Condition.UnchangedSince} conditions, or 0. */
    public long latestSince() {
        long latest = 0;
        for (Condition condition : conditions) {
            if (condition instanceof Condition.UnchangedSince since) {
                latest = Math.max(latest, since.timestamp());
            }
        }
        return latest;
    }
}
