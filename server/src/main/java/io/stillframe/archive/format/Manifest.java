package io.stillframe.archive.format;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.stillframe.protocol.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A complete backup: its {@link BackupSpec}, its totals, and its catalog, which lists its pieces. Only an
 * encrypted backup has a {@code keyId}.
 *
 * @param formed see {@link Configuration#formed}. It is stored here, so that a listing needs no key
 */
public record Manifest(
        int format,
        String id,
        String clusterId,
        Kind kind,
        @JsonFormat(shape = JsonFormat.Shape.STRING) long from,
        @JsonFormat(shape = JsonFormat.Shape.STRING) long asOf,
        List<RestoreNote> restoresRunning,
        long files,
        long versions,
        long logicalBytes,
        long storedBytes,
        @Nullable String keyId,
        Section catalog,
        @Nullable Key configuration,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean formed)
        implements Backup {
    static final int FORMAT_FIRST = 1;

    /** Only for a backup that needs it. An older version would take it for the whole, and build on it. */
    public static final int FORMAT_WITH_PREFIXES = 2;

    /** It counts only if the collection's log lists it. An earlier release would not ask, and so must refuse it. */
    public static final int FORMAT_IN_LOG = 3;

    /** An earlier release would restore it as an empty cluster. */
    public static final int FORMAT_BORROWED = 4;

    public Manifest inLog() {
        return new Manifest(
                borrows() ? FORMAT_BORROWED : FORMAT_IN_LOG,
                id,
                clusterId,
                kind,
                from,
                asOf,
                restoresRunning,
                files,
                versions,
                logicalBytes,
                storedBytes,
                keyId,
                catalog,
                configuration,
                formed);
    }
}
