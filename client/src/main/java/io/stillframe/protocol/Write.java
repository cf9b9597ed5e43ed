package io.stillframe.protocol;

import java.util.List;

/**
 * An atomic change to the keys of one group.
 *
 * @param continueOnError whether a failed increment is only that step's result, as in Redis's EXEC; otherwise it
 *     fails the whole write with {@link ErrorCode#ERR}
 */
public record Write(List<Condition> conditions, List<Step> steps, boolean continueOnError) {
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
