package io.stillframe.backup.work;

import io.stillframe.protocol.Version;
import java.util.List;

/**
 * How much work was done.
 *
 * @param logicalBytes the versions' keys and values
 * @param scannedBytes what was read from storage to find them
 * @param storedBytes what they take in the collection
 */
public record Totals(long versions, long logicalBytes, long scannedBytes, long storedBytes) {
    public static final Totals NONE = new Totals(0, 0, 0, 0);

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
                storedBytes + other.storedBytes);
    }

    public Totals withStoredBytes(long bytes) {
        return new Totals(versions, logicalBytes, scannedBytes, bytes);
    }
}
