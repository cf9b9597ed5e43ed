package io.stillframe.archive.format;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.stillframe.archive.destination.Layout;
import io.stillframe.protocol.Key;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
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
        List<RestoreNote> restoresRunning,
        long files,
        long versions,
        long logicalBytes,
        long storedBytes,
        @Nullable String keyId,
        Section catalog,
        @Nullable Key configuration) {
    static final int FORMAT_FIRST = 1;

    /** Only for a backup that needs it. An older version would take it for the whole, and build on it. */
    public static final int FORMAT_WITH_PREFIXES = 2;

    /** The earliest time that this backup gives the state at; for an incremental, with the help of others. */
    public long firstRestorable() {
        return kind == Kind.FULL ? asOf : from;
    }

    public boolean encrypted() {
        return keyId != null;
    }

    public boolean startsChain() {
        return kind != Kind.INCREMENTAL;
    }

    /** Whether it has a later state than a backup of which only the id is known. Its own id is no proof, after --as-of. */
    public boolean isLaterThan(String otherId) {
        return Layout.startedBefore(otherId, id) && Layout.startedBefore(otherId, asOf);
    }

    /** The restore that leaves no state at all at this time, if there was one. */
    public Optional<RestoreNote> restoreOfAllKeysAt(long timestamp) {
        return restoresAt(timestamp).filter(RestoreNote::leavesNoState).findFirst();
    }

    /** Whether it leaves out the keys of a restore that had not ended by its time. */
    public boolean leavesOutRestore() {
        return restoresAt(asOf).findAny().isPresent();
    }

    public Stream<RestoreNote> restoresAt(long timestamp) {
        return restoresRunning.stream().filter(restore -> restore.contains(timestamp));
    }
}
