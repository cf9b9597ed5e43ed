package io.stillframe.meta;

/**
 * The file system that holds a node's data directory. As it fills, the node gives up one thing after another, so that
 * it never needs a byte that is not there: first held history, then clients' writes, then their deletes, and at last
 * other leaders' entries. The floor that is left is for collecting garbage, which is the way back. See
 * {@code journal/full-disks.md}.
 */
public record DiskUse(long totalBytes, long freeBytes) {
    public static final DiskUse UNKNOWN = new DiskUse(0, 0);

    private static final long RESERVE_BYTES_MAX = 1L << 30;

    /** The log's next file, and a step of garbage collection. */
    private static final long FLOOR_BYTES_MAX = 64L << 20;

    /** Less than a large disk's ballast, so that keys can be deleted after something else has filled it. */
    private static final long KEPT_FROM_DELETES_BYTES_MAX = 192L << 20;

    /** The same disk, once these bytes have been taken. Less than nothing may then be free. */
    public DiskUse less(long bytes) {
        return new DiskUse(totalBytes, freeBytes - bytes);
    }

    /** As it is reported. */
    public DiskUse withoutDebt() {
        return less(Math.min(0, freeBytes));
    }

    /** The same disk, once all its room is spoken for. */
    public DiskUse filled() {
        return full() ? this : less(roomBytes() + 1);
    }

    /** The node takes no new replicas, and history should no longer be held back. */
    public boolean nearlyFull() {
        return freeBytes < 2 * reserveBytes();
    }

    /** The node refuses writes, so that there is room left to flush, compact and collect. */
    public boolean full() {
        return freeBytes < reserveBytes();
    }

    /** A delete takes room until it is collected, and collecting it can need more than the floor. */
    public boolean takesDeletes() {
        return freeBytes >= Math.min((floorBytes() + reserveBytes()) / 2, KEPT_FROM_DELETES_BYTES_MAX);
    }

    /** What is free above the floor. It is negative only if something else has filled the disk. */
    public long spareBytes() {
        return totalBytes == 0 ? Long.MAX_VALUE : freeBytes - floorBytes();
    }

    /** How much more it takes before it is full. */
    public long roomBytes() {
        return Math.max(0, freeBytes - reserveBytes());
    }

    private long reserveBytes() {
        return Math.clamp(totalBytes / 20, 2 * floorBytes(), RESERVE_BYTES_MAX);
    }

    private long floorBytes() {
        return Math.min(totalBytes / 16, FLOOR_BYTES_MAX);
    }
}
