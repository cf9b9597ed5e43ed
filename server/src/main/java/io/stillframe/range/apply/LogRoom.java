package io.stillframe.range.apply;

import io.stillframe.raft.Entry;
import io.stillframe.raft.RaftLog;
import io.stillframe.raft.RaftMessage;
import io.stillframe.wal.Wal;

/**
 * Keeps what the log has accepted within what the disk can still store. A leader refuses writes when its own disk is
 * full, but other nodes' ranges go on writing to their follower here. So it falls behind, as if it were down, and
 * catches up once there is room. See {@code journal/full-disks.md}.
 */
public final class LogRoom {
    /** Compactions get half of the spare space, and an entry is stored twice: in the log, and in the store. */
    private static final int SPARE_PER_UNFLUSHED_BYTE = 4;

    private static final long FLUSH_BYTES_MIN = 1 << 20;

    private static final long KEPT_BYTES_MAX = 8L << 30;

    private final Wal wal;
    private volatile long spareBytes = Long.MAX_VALUE;
    private volatile boolean full;
    private long flushedThroughBytes;

    public LogRoom(Wal wal) {
        this.wal = wal;
    }

    /** Any thread. */
    public void setDiskSpace(long newSpareBytes, boolean isFull) {
        spareBytes = newSpareBytes;
        full = isFull;
    }

    /** Whether the disk takes nothing that can wait, such as a copy. */
    public boolean isFull() {
        return full;
    }

    /** Whether there is room to keep all that the log has written since it had written this much. */
    boolean mayKeepLogFrom(long writtenBytes) {
        return !full && wal.writtenBytes() - writtenBytes <= Math.min(KEPT_BYTES_MAX, unflushedBytesMax());
    }

    /** With this much unflushed, a flush should begin, so that it ends before entries have to be turned away. */
    long flushAfterBytes() {
        return Math.max(FLUSH_BYTES_MIN, unflushedBytesMax() / 2);
    }

    /** The store has what the log had when it had written this much. */
    void onFlushed(long writtenBytes) {
        flushedThroughBytes = writtenBytes;
    }

    /**
     * Entries without data still pass, so that a range which nobody writes can elect a leader and be read. A probe that
     * shows the log to be behind does not, since the answer would only have the same entries sent again.
     */
    public boolean turnsAway(RaftMessage.Append append, RaftLog log) {
        return wal.writtenBytes() - flushedThroughBytes >= unflushedBytesMax()
                && (append.previousIndex() > log.lastIndex()
                        || append.entries().stream().anyMatch(entry -> entry.kind() == Entry.Kind.DATA));
    }

    private long unflushedBytesMax() {
        return spareBytes / SPARE_PER_UNFLUSHED_BYTE;
    }
}
