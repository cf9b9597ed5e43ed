package io.stillframe.storage.run;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.disk.DiskFailureException;
import io.stillframe.disk.FailedReadException;
import io.stillframe.disk.FileReads;
import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.storage.row.Fields;
import io.stillframe.storage.row.Interval;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A file of sorted rows that never changes. It is the one form in which rows lie on disk, however they arrived.
 *
 * <pre>
 * blocks, their IndexPage, blocks, their IndexPage, ..., the root (a SegmentIndex)
 * </pre>
 *
 * <p>A {@link Lookup} goes from the root to one page, and through its filter to one block. Nothing in the file depends on its
 * number, so it can be copied to another store as it is. See journal/cold-reads.md.
 */
public final class Segment {
    /** An estimate over this many pages does not look inside those at its ends. */
    private static final int ROUGH_PAGES_MIN = 16;

    private final Summary summary;
    private final Segments owner;
    private volatile @Nullable SegmentIndex index;

    /** What the catalog records. Its checksum covers the root, which holds those of the pages. */
    public record Summary(
            long id, int rowBytes, long oldest, long newest, int indexOffset, int fileBytes, int indexChecksum) {
        static Summary read(ByteReader in) {
            return new Summary(
                    in.readVarint(), in.readInt(), in.readLong(), in.readLong(), in.readInt(), in.readInt(), (int)
                            in.readLong());
        }

        Summary withId(long newId) {
            return new Summary(newId, rowBytes, oldest, newest, indexOffset, fileBytes, indexChecksum);
        }

        void write(ByteWriter out) {
            out.writeVarint(id).writeVarint(rowBytes).writeLong(oldest).writeLong(newest);
            out.writeVarint(indexOffset).writeVarint(fileBytes).writeLong(indexChecksum);
        }
    }

    Segment(Summary summary, Segments owner) {
        this.summary = summary;
        this.owner = owner;
    }

    public Summary summary() {
        return summary;
    }

    public long id() {
        return summary.id();
    }

    public long oldest() {
        return summary.oldest();
    }

    public long newest() {
        return summary.newest();
    }

    /** Whether it may hold a delete, a deadline, or two versions of a key. */
    public boolean mayHoldGarbage() {
        return index().mayHoldGarbage();
    }

    public boolean hasDeadlines() {
        return index().hasDeadlines();
    }

    Segments owner() {
        return owner;
    }

    SegmentIndex index() {
        SegmentIndex known = index;
        if (known != null) {
            return known;
        }
        return keepIndex(readVerified(summary.indexOffset(), indexBytes(), summary.indexChecksum(), false));
    }

    int indexBytes() {
        return summary.fileBytes() - summary.indexOffset();
    }

    /** Takes the root from the start of the array. */
    void verifyAndKeepIndex(byte[] read) {
        verify(read, 0, indexBytes(), summary.indexChecksum());
        keepIndex(Arrays.copyOf(read, indexBytes()));
    }

    /** Takes the root as it is stored, unless another thread was first. */
    synchronized SegmentIndex keepIndex(byte[] stored) {
        SegmentIndex known = index;
        if (known == null) {
            known = SegmentIndex.of(stored, this);
            index = known;
        }
        return known;
    }

    @Nullable
    SegmentIndex indexIfLoaded() {
        return index;
    }

    /** About how many bytes the blocks that start within the interval hold. */
    long bytesWithin(Interval interval) {
        SegmentIndex root = index();
        int first = root.pageOf(interval.start());
        int last = root.pageOf(interval.end());
        boolean rough = last - first >= ROUGH_PAGES_MIN;
        return rowBytesThrough(last, interval.end(), rough) - rowBytesThrough(first, interval.start(), rough);
    }

    /** The position before the block that lies this share of the way through the interval. */
    Cursor blockStartAt(Interval interval, double share) {
        SegmentIndex root = index();
        long start = rowBytesThrough(root.pageOf(interval.start()), interval.start(), false);
        double offset = (double) start + share * (double) bytesWithin(interval);
        int number = Search.countWhile(1, root.pages(), each -> root.rowBytesBefore(each) <= offset) - 1;
        IndexPage page = root.page(number, Access.BULK);
        return page.startOf(
                Search.countWhile(1, page.blocks(), block -> rowBytesBefore(number, page, block) <= offset) - 1);
    }

    void read(int offset, byte[] into, int length, boolean bulk) {
        try {
            owner.folder().read(id(), offset, into, length, bulk);
        } catch (DamagedStoreException damage) {
            throw owner.damaged().note(this, "is missing or cut short", damage);
        } catch (DiskFailureException failure) {
            Path unread = FailedReadException.fileBehind(failure);
            if (unread != null && FileReads.isUnreadable(unread)) {
                throw owner.damaged().note(this, "cannot be read from the disk", failure);
            }
            throw failure;
        }
    }

    byte[] readVerified(int offset, int length, int checksum, boolean bulk) {
        byte[] bytes = new byte[length];
        read(offset, bytes, length, bulk);
        verify(bytes, 0, length, checksum);
        return bytes;
    }

    void verify(byte[] bytes, int start, int length, int checksum) {
        if (Fields.checksum(bytes, start, length) != checksum) {
            throw owner.damaged().note(this, "fails its checksum", null);
        }
    }

    /** Up to the end of the block that holds the position, which lies in this page. */
    private long rowBytesThrough(int number, Cursor position, boolean rough) {
        SegmentIndex root = index();
        if (number < 0) {
            return 0;
        }
        if (rough) {
            return ((long) root.rowBytesBefore(number) + root.rowBytesBefore(number + 1)) / 2;
        }
        IndexPage page = root.page(number, Access.REQUEST);
        return rowBytesBefore(number, page, page.blockOf(position) + 1);
    }

    /** Takes a page's blocks to compress alike. */
    private long rowBytesBefore(int number, IndexPage page, int block) {
        SegmentIndex root = index();
        long rowBytes = (long) root.rowBytesBefore(number + 1) - root.rowBytesBefore(number);
        int start = page.fileOffset(0);
        return root.rowBytesBefore(number)
                + rowBytes * (page.fileOffset(block) - start) / (page.fileOffset(page.blocks()) - start);
    }
}
