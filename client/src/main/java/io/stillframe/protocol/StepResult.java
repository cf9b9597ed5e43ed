package io.stillframe.protocol;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one {@link Step} did, and the value that it was asked to return. */
public record StepResult(Status status, byte @Nullable [] value) {
    public static final StepResult DONE = new StepResult(Status.DONE, null);

    private static final StepResult SKIPPED = new StepResult(Status.SKIPPED, null);

    public enum Status {
        DONE,
        SKIPPED,
        NOT_AN_INTEGER,
        OVERFLOW,
        /** An append would have made the value too large. */
        TOO_LONG
    }

    /** The common results are shared, since one write may have a million, and every replica keeps them for retries. */
    public static StepResult of(Status status, byte @Nullable [] value) {
        if (value == null && (status == Status.DONE || status == Status.SKIPPED)) {
            return status == Status.DONE ? DONE : SKIPPED;
        }
        return new StepResult(status, value);
    }

    /** An equal list, which takes no memory for its length if every step was simply done. */
    public static List<StepResult> compact(List<StepResult> results) {
        return results.size() > 1 && results.stream().allMatch(DONE::equals)
                ? Collections.nCopies(results.size(), DONE)
                : results;
    }
}
