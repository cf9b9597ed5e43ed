package io.stillframe.protocol;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An atomic change to any keys. All its versions get one timestamp.
 *
 * @param continueOnError whether a failed increment is only that step's result, as in Redis's EXEC; otherwise it
 *     fails the whole write with {@link ErrorCode#ERR}
 * @param deadline the latest timestamp that the write may get. After that it fails with {@link ErrorCode#EXPIRED}, unless
 *     a condition is false: so a write that marks itself as done is never told that it was not applied
 * @param anchor see {@link #withAnchor}
 * @param scans conditions on spans, as the client's {@code run} makes them
 */
public record Write(
        List<Condition> conditions,
        List<Step> steps,
        boolean continueOnError,
        long deadline,
        @Nullable Key anchor,
        List<Scanned> scans) {
    public static final long NO_DEADLINE = Long.MAX_VALUE;

    public Write(List<Condition> conditions, List<Step> steps, boolean continueOnError) {
        this(conditions, steps, continueOnError, NO_DEADLINE);
    }

    public Write(List<Condition> conditions, List<Step> steps, boolean continueOnError, long deadline) {
        this(conditions, steps, continueOnError, deadline, null, List.of());
    }

    public Write withDeadline(long timestamp) {
        return new Write(conditions, steps, continueOnError, timestamp, anchor, scans);
    }

    /**
     * Names the busiest of the write's keys. Its range decides the write last, in one step, so other writes of that key
     * need not wait. It affects only speed. Without it, the client picks the key that it has lately used most.
     */
    public Write withAnchor(Key key) {
        return new Write(conditions, steps, continueOnError, deadline, key, scans);
    }

    public Write withConditions(List<Condition> others) {
        return new Write(others, steps, continueOnError, deadline, anchor, scans);
    }

    public Write withScans(List<Scanned> others) {
        return new Write(conditions, steps, continueOnError, deadline, anchor, others);
    }

    public boolean hasDeadline() {
        return deadline != NO_DEADLINE;
    }

    /** The key whose range takes the write, and keeps its receipt. */
    public Key routingKey() {
        if (anchor != null) {
            return anchor;
        }
        return steps.isEmpty() ? conditions.getFirst().key() : steps.getFirst().key();
    }

    /** Whether the test holds for the key of some condition or step. */
    public boolean anyKey(Predicate<Key> test) {
        for (Condition condition : conditions) {
            if (test.test(condition.key())) {
                return true;
            }
        }
        for (Step step : steps) {
            if (test.test(step.key())) {
                return true;
            }
        }
        return false;
    }

    /** Whether its keys could lie in several ranges. */
    public boolean crossesGroups() {
        if (!scans.isEmpty()) {
            return true;
        }
        if (conditions.size() + steps.size() <= 1) {
            return false;
        }
        Key first = routingKey();
        return anyKey(key -> !key.isInGroupOf(first));
    }

    public boolean liesIn(Span span) {
        return !anyKey(key -> !span.contains(key));
    }

    /** Whether it needs the extended form on the wire. */
    public boolean hasNewFields() {
        for (Condition condition : conditions) {
            if (condition instanceof Condition.AtLeast) {
                return true;
            }
        }
        return hasDeadline() || anchor != null || !scans.isEmpty() || hasNewSteps();
    }

    private boolean hasNewSteps() {
        for (int i = 0; i < steps.size(); i++) {
            Step step = steps.get(i);
            boolean isOld = step instanceof Step.Set set
                    ? set.lifetime().isUnlimited()
                    : step instanceof Step.Increment || step instanceof Step.Read;
            if (!isOld) {
                return true;
            }
        }
        return false;
    }

    /** The latest timestamp of its {@link Condition.UnchangedSince} conditions and scans, or 0. */
    public long latestSince() {
        long latest = 0;
        for (Scanned scan : scans) {
            latest = Math.max(latest, scan.timestamp());
        }
        for (Condition condition : conditions) {
            if (condition instanceof Condition.UnchangedSince since) {
                latest = Math.max(latest, since.timestamp());
            }
        }
        return latest;
    }
}
