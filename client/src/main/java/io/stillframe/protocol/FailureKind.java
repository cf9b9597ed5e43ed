package io.stillframe.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The failures that a caller must tell from others with the same code. The wire has only their words for that, so the words
 * must not change. No other code looks at a failure's message.
 */
public enum FailureKind {
    /** A transaction's step that found keys held, and so holds none itself. */
    KEYS_HELD(ErrorCode.KEYS_HELD, "a transaction holds some of the keys"),

    /** A write's recorded outcome. Any other {@code TOOLARGE} may speak for one attempt alone. */
    REPLY_TOO_LARGE(ErrorCode.TOOLARGE, "the write's reply would exceed 16 MiB; read fewer keys at once"),

    /** Unlike other refusals with its code, it does not end with a restore. */
    NO_STATE_THEN(
            ErrorCode.RESTORING,
            "that timestamp cannot be read: there is no state while keys are being restored, nor before they come"
                    + " from another cluster. Start again at a later one"),

    OUTAGE_IN_DOUBT(
            ErrorCode.UNAVAILABLE,
            "lifetimes, deadlines and keys that may have expired are refused until the length of the cluster's outage is"
                    + " confirmed, for up to ten minutes; see `stillframe status`"),

    /** An online restore has yet to load some of the keys. It speaks of this attempt alone. */
    NOT_LOADED(ErrorCode.UNAVAILABLE, "the restore has yet to load these keys; see `stillframe status`"),
    /** The same once the write has expired, so that no attempt of it was applied, or ever will be. */
    EXPIRED_UNLOADED(ErrorCode.ISSUED_TOO_LONG_AGO, "the write expired before the restore had loaded its keys"),
    /** For a moment, during a switchover. It speaks of this attempt alone. */
    CLUSTER_PAUSED(ErrorCode.UNAVAILABLE, "the cluster is paused for a switchover; see `stillframe status`"),

    /** A write's recorded outcome: no attempt of it was applied, or ever will be. More words may follow these. */
    CLUSTER_CLOSED(ErrorCode.UNAVAILABLE, "this cluster is closed"),

    /** What a removed node is told, and no other. */
    CALLER_REMOVED(ErrorCode.UNAVAILABLE, "the calling node has been removed from the cluster");

    private final ErrorCode code;
    private final String message;

    FailureKind(ErrorCode code, String message) {
        this.code = code;
        this.message = message;
    }

    public Response.Failure failure() {
        return new Response.Failure(code, message);
    }

    public boolean matches(Response response) {
        return response instanceof Response.Failure failure && isSaidBy(failure.message());
    }

    public boolean matches(@Nullable Throwable thrown) {
        return thrown instanceof StillframeException failure && isSaidBy(failure.getMessage());
    }

    public static boolean isUnloaded(Response response) {
        return NOT_LOADED.matches(response) || EXPIRED_UNLOADED.matches(response);
    }

    /** Whether the whole cluster refuses clients. */
    public static boolean isPausedOrClosed(Response response) {
        return CLUSTER_PAUSED.matches(response) || CLUSTER_CLOSED.matches(response);
    }

    private boolean isSaidBy(String words) {
        return this == CLUSTER_CLOSED ? words.startsWith(message) : words.equals(message);
    }
}
