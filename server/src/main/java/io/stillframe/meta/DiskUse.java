package io.stillframe.meta;

/** The file system that holds a node's data directory. */
public record DiskUse(long totalBytes, long freeBytes) {
    public static final DiskUse UNKNOWN = new DiskUse(0, 0);

    private static final long RESERVE_BYTES_MAX = 1L << 30;

    /** The node refuses writes, so that there is room left to flush, compact and collect. */
    public boolean full() {
        return freeBytes < reserveBytes();
    }

    /** The node takes no new replicas, and history should no longer be held back. */
    public boolean nearlyFull() {
        return freeBytes < 2 * reserveBytes();
    }

    private long reserveBytes() {
        return Math.min(totalBytes / 20, RESERVE_BYTES_MAX);
    }
}
