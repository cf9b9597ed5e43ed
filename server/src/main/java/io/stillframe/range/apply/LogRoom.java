package io.stillframe.range.apply;

import io.stillframe.flow.MemoryBudget;
import io.stillframe.raft.Entry;
import io.stillframe.raft.RaftLog;
import io.stillframe.raft.RaftMessage;
import io.stillframe.range.state.LogCommand;
import io.stillframe.range.state.WriteCost;
import io.stillframe.wal.Wal;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps what the log has accepted within what the disk can still store. An entry costs its bytes, and the stored values that it
 * {@linkplain WriteCost#rewrittenBytes writes again}.
 *
 * <p>A leader logs a write only once its disk has room for it, and refuses writes when that is full. But other nodes' ranges go
 * on writing to their follower here. So it falls behind, as if it were down, and catches up once there is room. An entry that is
 * committed all the same waits to be applied. See {@code journal/full-disks.md}.
 */
public final class LogRoom {
    /** Compactions get half of the spare space, and an entry is stored twice: in the log, and in the store. */
    private static final int SPARE_PER_UNFLUSHED_BYTE = 4;

    /** What transactions hold may be saved with its range, compacted there, and written as versions. None of that can wait. */
    private static final int SPARE_PER_HELD_BYTE = 3;

    private static final long FLUSH_BYTES_MIN = 1 << 20;

    private static final long KEPT_BYTES_MAX = 8L << 30;

    /** With this much to spare, the writes between two measurements cannot use it up with what they bring. */
    private static final long AMPLE_BYTES = 16L << 30;

    /** Rewrites may take this much of the floor, so that one of a small value does not keep a range from being read. */
    private static final long GRACE_BYTES = 1 << 20;

    private final Wal wal;
    private final MemoryBudget held;
    private volatile long spareBytes;
    private volatile boolean full;
    private volatile long stalledBytes;

    private final AtomicLong rewrittenBytes = new AtomicLong();

    /** The most that this node's leaders' entries, which have not been applied yet, will write again. */
    private final AtomicLong promisedBytes = new AtomicLong();

    private volatile Mark flushed = Mark.START;

    /** What had been flushed at the last measurement's end, and so before the next one's start. */
    private Mark beingMeasured = Mark.START;

    /** The spare bytes are known to take account of this much. */
    private volatile Mark measured = Mark.START;

    private long graceBytes = GRACE_BYTES;
    private final AtomicBoolean longWait = new AtomicBoolean();

    /** How much the node has written since its start. */
    record Mark(long loggedBytes, long rewrittenBytes) {
        static final Mark START = new Mark(0, 0);

        long bytes() {
            return loggedBytes + rewrittenBytes;
        }
    }

    public LogRoom(Wal wal, long spareBytes, MemoryBudget held) {
        this.wal = wal;
        this.held = held;
        this.spareBytes = spareBytes;
    }

    /** Any thread. Each measurement begins after the one before it has been given here. */
    public synchronized void setDiskSpace(long newSpareBytes, boolean isFull) {
        spareBytes = newSpareBytes;
        full = isFull;
        measured = beingMeasured;
        beingMeasured = flushed;
        graceBytes = isFull ? graceBytes : GRACE_BYTES;
    }

    /** Any thread. Whether a leader may log the write now. Its own size is not added to the others', so a large one cannot starve. */
    public boolean admits(WriteCost cost) {
        if (!cost.addsVersions() || (cost.rewrittenBytes() == 0 && isAmple())) {
            return true;
        }
        // Promises are for the worst case. A few hundred new lifetimes of tiny values must not hold up other writes.
        long promised = cost.rewrittenBytes() == 0 ? 0 : promisedBytes.get();
        return cost.rewrittenBytes() <= Math.max(0, spareForRewrites())
                && promised + unmeasuredBytes() < unflushedBytesMax();
    }

    /** Any thread. Keeps room for a write that is being logged, until it is {@linkplain #release released}. */
    public void promise(WriteCost cost) {
        if (cost.rewrittenBytes() > 0) {
            promisedBytes.addAndGet(cost.rewrittenBytes());
        }
    }

    public void release(WriteCost cost) {
        if (cost.rewrittenBytes() > 0) {
            promisedBytes.addAndGet(-cost.rewrittenBytes());
        }
    }

    /** Any thread. Counts stored values that an entry is about to write again, unless it must wait for room. */
    public synchronized boolean tryRewrite(long bytes) {
        if (!mayRewrite(bytes)) {
            return false;
        }
        graceBytes -= fits(bytes) ? 0 : bytes;
        rewrittenBytes.addAndGet(bytes);
        return true;
    }

    synchronized boolean mayRewrite(long bytes) {
        return fits(bytes) || bytes <= graceBytes;
    }

    void noteLongWait() {
        longWait.set(true);
    }

    /** Any thread. Whether a committed entry has been found to wait long for room, since the last call. */
    public boolean takeLongWait() {
        return longWait.getAndSet(false);
    }

    /** Any thread. Whether writes may as well be admitted by the most that they can cost. */
    public boolean isAmple() {
        return spareBytes >= AMPLE_BYTES;
    }

    /** One at a time may also take the compactions' half. */
    private boolean fits(long bytes) {
        long unmeasured = rewrittenBytes.get() - measured.rewrittenBytes();
        return unmeasured + bytes <= spareForRewrites() / (unmeasured == 0 ? 1 : 2);
    }

    private long spareForRewrites() {
        return spareBytes - SPARE_PER_HELD_BYTE * held.heldBytes();
    }

    Mark written() {
        return new Mark(wal.writtenBytes(), rewrittenBytes.get());
    }

    /** Whether the disk takes nothing that can wait, such as a copy. */
    public boolean isFull() {
        return full;
    }

    /** Whether there is room to keep all that the log has written since it had written this much. */
    boolean mayKeepLogFrom(long writtenBytes) {
        return !full && wal.writtenBytes() - writtenBytes <= Math.min(KEPT_BYTES_MAX, unflushedBytesMax());
    }

    /** Whether one range may keep its entries above this index, though it has applied them. */
    boolean mayKeep(RaftLog log, long index) {
        return log.bytesAfter(index) <= wal.budgetBytes();
    }

    /** How much log all stalled replicas keep. */
    public void setStalledBytes(long bytes) {
        stalledBytes = bytes;
    }

    /** Whether a stalled replica that keeps this much log must soon be rid of it. That is before its leader's baseline goes. */
    public boolean isTooMuchForStalled(long bytes) {
        return bytes > wal.budgetBytes() / 2 || (!full && stalledBytes > unflushedBytesMax() / 2);
    }

    /** With this much unflushed, a flush should begin, so that it ends before entries have to be turned away. */
    long flushAfterBytes() {
        return Math.max(FLUSH_BYTES_MIN, unflushedBytesMax() / 2);
    }

    /** The store has flushed what had been written by then. */
    void onFlushed(Mark written) {
        flushed = written;
    }

    /**
     * Entries without data still pass, so that a range which nobody writes can elect a leader and be read. So do those that undo
     * a restore and open its keys. A probe that shows the log to be behind does not, since the answer would only have the same entries sent again. Stalled replicas
     * leave at least as much room as they take.
     */
    public boolean turnsAway(RaftMessage.Append append, RaftLog log, boolean stalled) {
        return (!hasRoomFor(append) || (stalled && stalledBytes > spareBytes))
                && (append.previousIndex() > log.lastIndex()
                        || append.entries().stream()
                                .anyMatch(entry ->
                                        entry.kind() == Entry.Kind.DATA && !LogCommand.isFencing(entry.payload())));
    }

    /** Its own size counts once half of the room is taken. Before that it does not, so a large one cannot starve. */
    private boolean hasRoomFor(RaftMessage.Append append) {
        long roomBytes = unflushedBytesMax() - unmeasuredBytes();
        return roomBytes > 0
                && (roomBytes > unflushedBytesMax() / 2
                        || append.entries().stream()
                                        .mapToLong(entry -> entry.payload().length)
                                        .sum()
                                < roomBytes);
    }

    /** A flush frees nothing, so what it has stored counts until a measurement has seen it. */
    private long unmeasuredBytes() {
        return written().bytes() - measured.bytes();
    }

    private long unflushedBytesMax() {
        return spareBytes / SPARE_PER_UNFLUSHED_BYTE;
    }
}
