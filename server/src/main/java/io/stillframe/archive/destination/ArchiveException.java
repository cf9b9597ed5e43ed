package io.stillframe.archive.destination;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A failure to read or write a collection. The message is meant for the operator. */
public class ArchiveException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final boolean retryable;

    public ArchiveException(String message, boolean retryable, @Nullable Throwable cause) {
        super(message, cause);
        this.retryable = retryable;
    }

    public static ArchiveException refused(String message) {
        return new ArchiveException(message, false, null);
    }

    public static ArchiveException damaged(String name, String how) {
        return refused(name + " is damaged: " + how + ". Replace it from a copy, or use another backup");
    }

    public static ArchiveException missing(String name) {
        return refused(name + " is missing. Replace it from a copy, or use another backup");
    }

    public static ArchiveException truncated(String name) {
        return damaged(name, "it is shorter than when it was written");
    }

    /** Whether the same call may work later, as after an outage or once a full disk has been cleared. */
    public boolean isRetryable() {
        return retryable;
    }

    /** Whether a file system is full. */
    public boolean lacksSpace() {
        return says("no space left") || says("quota exceeded");
    }

    /** Whether a change failed because a file system is mounted read-only. */
    public boolean isReadOnly() {
        return says("read-only file system");
    }

    /** Java gives no error number, only Linux's words for it. */
    private boolean says(String words) {
        return String.valueOf(getMessage()).toLowerCase(Locale.ROOT).contains(words);
    }

    /** Whether it may work later, or once an operator has mended rights or settings. If not, the collection's contents are the cause. */
    public boolean mayPass() {
        return retryable || this instanceof SetupException;
    }
}
