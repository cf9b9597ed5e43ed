package io.stillframe;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Marks the check of a promise that is not kept yet. Each use has a row in docs/known-issues.md. */
public final class KnownIssue {
    private KnownIssue() {}

    /** Passes only if the check fails, and with a message that holds {@code reason}. */
    public static void expectedToFail(String reason, ThrowingCallable check) {
        assertThatThrownBy(
                        check, "the known issue is gone, so unmark its test and delete its row in docs/known-issues.md")
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining(reason);
    }
}
