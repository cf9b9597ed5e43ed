package io.stillframe.storage.run;

/**
 * How large the store's parts are. Tests shrink them, so that a few writes go through every layer.
 *
 * @param cacheBytes for the {@code LatestCache}
 * @param indexBytes for the pages of segments' indexes
 * @param tableBytes one memtable
 * @param segmentBytes one segment's rows
 * @param blockBytes the rows that a lookup has to read and expand
 * @param runsWanted the number of runs to aim for, which {@code Demand} adjusts
 */
public record StoreSizes(
        long cacheBytes, long indexBytes, long tableBytes, int segmentBytes, int blockBytes, int runsWanted) {
    /** A full node keeps a sixteenth of a small disk free. A step of garbage collection needs up to three segments of that. */
    private static final int SEGMENTS_PER_DISK_MIN = 64;

    /** The same, with smaller segments if the disk is small. A size of 0 is unknown. */
    public StoreSizes onDiskOf(long diskBytes) {
        long segmentBytesMax = diskBytes / SEGMENTS_PER_DISK_MIN;
        return segmentBytesMax == 0 || segmentBytesMax >= segmentBytes
                ? this
                : new StoreSizes(cacheBytes, indexBytes, tableBytes, (int) segmentBytesMax, blockBytes, runsWanted);
    }

    /** The part of the indexes' memory that goes to {@link RecentKeys}. */
    long recentKeysBytes() {
        return indexBytes / 10;
    }

    /** What bulk scans may keep between their pages. */
    int readAheadBytes() {
        return Math.toIntExact(tableBytes);
    }

    /** A compaction leaves rows in their file if this many bytes of them come from one run without a break. */
    public int movedBytesMin() {
        return segmentBytes / 64;
    }
}
