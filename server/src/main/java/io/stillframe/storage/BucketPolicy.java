package io.stillframe.storage;

import java.time.Duration;

/**
 * Decides when the open bucket ends. An incremental scans the whole of the buckets at its window's edges, so those
 * should be small beside the store, or end where the window starts. But a full export merges all buckets, so there
 * should be few. Each reason to close therefore has an allowance of buckets, beyond which its bar doubles with every
 * eight more: their number grows only with the logarithm of the history kept.
 *
 * <p>Time is measured by the versions' own timestamps. The writer owns this, apart from the volatile inputs.
 */
final class BucketPolicy {
    private static final int BUCKETS_PER_RETENTION = 32;
    private static final long WIDTH_NANOS_MIN = Duration.ofMillis(500).toNanos();
    private static final long LARGE_WIDTH_NANOS_MIN = Duration.ofSeconds(5).toNanos();
    private static final long RATE_WINDOW_NANOS = Duration.ofMillis(100).toNanos();
    private static final double LULL_RATE_SHARE = 1.0 / 8;

    /** Scanning a bucket below this share of the store, or below the minimum, costs an incremental little. */
    private static final double LARGE_SHARE = 0.005;

    private static final long LARGE_BYTES_MIN = 16 << 10;

    private static final int ALLOWANCE_FOR_SIZE = 24;
    private static final int ALLOWANCE_FOR_AGE = 48;
    private static final int ALLOWANCE_FOR_LULLS = 64;
    private static final int ALLOWANCE_FOR_BACKUPS = 96;
    private static final int BUCKETS_PER_DOUBLING = 8;

    private volatile long retentionNanos = Duration.ofHours(4).toNanos();
    private volatile long storeBytes;
    private volatile boolean backupExpected;

    private long windowStart;
    private long bytesAtWindowStart;

    /** What the open bucket holds: its bytes, and the timestamps of its first write and its newest. */
    record Contents(long bytes, long openedAt, long newest) {}

    void setRetentionNanos(long retentionNanos) {
        this.retentionNanos = retentionNanos;
    }

    void setStoreBytes(long storeBytes) {
        this.storeBytes = storeBytes;
    }

    long storeBytes() {
        return storeBytes;
    }

    void expectBackup() {
        backupExpected = true;
    }

    void onOpened(long timestamp) {
        windowStart = timestamp;
        bytesAtWindowStart = 0;
    }

    /** Whether a timestamp above all before it should start a new bucket. */
    boolean shouldClose(Contents open, long timestamp, int buckets) {
        long age = timestamp - open.openedAt();
        long width = Math.max(retentionNanos / BUCKETS_PER_RETENTION, WIDTH_NANOS_MIN);
        double size = open.bytes() / Math.max(storeBytes * LARGE_SHARE, LARGE_BYTES_MIN);
        boolean backup = takeBackupHint();
        boolean lull = isLull(open, timestamp);
        return age >= width * bar(buckets, ALLOWANCE_FOR_AGE)
                || (size >= 1 && age >= LARGE_WIDTH_NANOS_MIN * bar(buckets, ALLOWANCE_FOR_SIZE))
                || (lull && size >= bar(buckets, ALLOWANCE_FOR_LULLS))
                || (backup && size >= bar(buckets, ALLOWANCE_FOR_BACKUPS));
    }

    private boolean takeBackupHint() {
        if (!backupExpected) {
            return false;
        }
        backupExpected = false;
        return true;
    }

    /** Whether writes have paused or slowed sharply, as they do when a bulk load ends. */
    private boolean isLull(Contents open, long timestamp) {
        if (timestamp - windowStart < RATE_WINDOW_NANOS) {
            return false;
        }
        double recentRate = (double) (open.bytes() - bytesAtWindowStart) / (timestamp - windowStart);
        double meanRate = (double) open.bytes() / (timestamp - open.openedAt());
        windowStart = timestamp;
        bytesAtWindowStart = open.bytes();
        return timestamp - open.newest() >= RATE_WINDOW_NANOS || recentRate < meanRate * LULL_RATE_SHARE;
    }

    private static double bar(int buckets, int allowance) {
        return 1L << Math.clamp(Math.ceilDiv(buckets - allowance, BUCKETS_PER_DOUBLING), 0, Long.SIZE - 2);
    }
}
