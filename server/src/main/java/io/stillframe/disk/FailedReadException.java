package io.stillframe.disk;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The system refused a read of an open file.
 *
 * <p>One failure does not tell a bad sector from a volume that is away for a moment. The first needs the node rebuilt. The
 * second may strike all of a range's nodes at once, and must cost none of them its data. So a file counts as damaged only
 * if it {@linkplain FileReads#isUnreadable fails again}. See {@code journal/replica-audit.md}.
 */
public final class FailedReadException extends IOException {
    private static final long serialVersionUID = 1;

    private final String file;

    public FailedReadException(Path file, Exception cause) {
        super("cannot read " + file + " (" + cause.getMessage() + ")", cause);
        this.file = file.toString();
    }

    /** The file whose read led to the failure, if that is what happened. */
    public static @Nullable Path fileBehind(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof FailedReadException read) {
                return Path.of(read.file);
            }
        }
        return null;
    }
}
