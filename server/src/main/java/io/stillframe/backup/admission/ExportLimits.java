package io.stillframe.backup.admission;

/**
 * What the operator allows one node's exports, over all jobs.
 *
 * @param bytesPerSecond the ceiling on bytes scanned, or {@link ByteRate#UNLIMITED}
 * @param adaptive whether the rate falls below the ceiling while foreground writes are slow
 */
public record ExportLimits(int slots, long bytesPerSecond, int pageBytes, boolean adaptive) {}
