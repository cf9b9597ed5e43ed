package io.stillframe.backup.admission;

/**
 * What the operator allows one node's exports, over all jobs.
 *
 * @param bytesPerSecond the ceiling on bytes scanned, or {@link Long#MAX_VALUE}
 * @param loadedBytesPerSecond the ceiling in its place for a round that reads what restores and imports have just loaded
 * @param adaptive whether the governor may hold exports below the ceiling
 */
public record ExportLimits(
        int slots, long bytesPerSecond, long loadedBytesPerSecond, int pageBytes, boolean adaptive) {}
