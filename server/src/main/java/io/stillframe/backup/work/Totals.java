package io.stillframe.backup.work;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.stillframe.backup.api.KeyChanges;
import io.stillframe.protocol.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How much work was done.
 *
 * @param logicalBytes the versions' keys and values
 * @param scannedBytes what was read from storage to find them
 * @param storedBytes what they take in the collection
 * @param changes null if a node of version 0.6.0, which does not count them, did any of the work
 */
public record Totals(
        long versions,
        long logicalBytes,
        long scannedBytes,
        long storedBytes,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable KeyChanges changes) {
    public static final Totals NONE = new Totals(0, 0, 0, 0);

    public Totals(long versions, long logicalBytes, long scannedBytes, long storedBytes) {
        this(versions, logicalBytes, scannedBytes, storedBytes, KeyChanges.NONE);
    }

    public static Totals of(List<Version> versions, long scannedBytes) {
        long logicalBytes = 0;
        for (Version version : versions) {
            logicalBytes += version.logicalBytes();
        }
        return new Totals(versions.size(), logicalBytes, scannedBytes, 0);
    }

    public Totals plus(Totals other) {
        return new Totals(
                versions + other.versions,
                logicalBytes + other.logicalBytes,
                scannedBytes + other.scannedBytes,
                storedBytes + other.storedBytes,
                changes == null || other.changes == null ? null : changes.plus(other.changes));
    }

    public Totals withStoredBytes(long bytes) {
        return new Totals(versions, logicalBytes, scannedBytes, bytes, changes);
    }

    public Totals with(KeyChanges counted) {
        return new Totals(versions, logicalBytes, scannedBytes, storedBytes, counted);
    }
}
