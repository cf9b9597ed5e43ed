package io.stillframe.protocol;

import org.jspecify.annotations.Nullable;

/** What one {@link Step} did, and the value that it was asked to return. */
public record StepResult(Status status, byte @Nullable [] value) {
    public static final StepResult DONE = new StepResult(Status.DONE, null);

    public enum Status {
        DONE,
        SKIPPED,
        NOT_AN_INTEGER,
        OVERFLOW
    }
}
