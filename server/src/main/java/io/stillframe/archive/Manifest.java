package io.stillframe.archive;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A complete backup: its {@link BackupSpec}, its totals, and its catalog, which lists its pieces. Only an
 * encrypted backup has a {@code keyId}.
 */
public record Manifest(
        int format,
        String id,
        String clusterId,
        Kind kind,
        @JsonFormat(shape = JsonFormat.Shape.STRING) long from,
        @JsonFormat(shape = JsonFormat.Shape.STRING) long asOf,
        List<Window> restoresRunning,
        long files,
        long versions,
        long logicalBytes,
        long storedBytes,
        @Nullable String keyId,
        Section catalog) {
    static final int FORMAT = 1;

    /** The earliest time that this backup gives the state at; for an incremental, with the help of others. */
    long firstRestorable() {
        return kind == Kind.FULL ? asOf : from;
    }

    boolean startsChain() {
        return kind != Kind.INCREMENTAL;
    }

    boolean caughtRestoreAt(long timestamp) {
        return restoresRunning.stream().anyMatch(window -> window.contains(timestamp));
    }
}
