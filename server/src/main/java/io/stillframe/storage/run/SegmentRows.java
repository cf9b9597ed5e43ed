package io.stillframe.storage.run;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Selection;
import io.stillframe.storage.row.Bytes;
import io.stillframe.storage.row.Interval;
import io.stillframe.storage.row.Row;
import io.stillframe.storage.row.RowSource;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A segment's rows within an interval. Pages that the selection has no use for are not read. A large value is alone in
 * its block, and the index has its key, so passing it is free. It is kept only while it is the present row, since a
 * merge has one of these for every run.
 */
final class SegmentRows extends RowSource {
    private static final int READ_BYTES_MAX = 64 << 10;

    private final Segment segment;
    private final SegmentIndex root;
    private final Selection selection;
    private final Access access;
    private final Cursor end;
    private final int lastPage;
    private final BlockReader reader;
    private final Bytes loneRow = new Bytes(0);
    private @Nullable IndexPage page;
    private ReadAhead.@Nullable Window window;
    /** What a bulk scan has borrowed to expand its blocks into, until it is closed. */
    private @Nullable Bytes borrowed;

    private int pageNumber = -1;

    /** The last that may have rows of the interval, in the present page. */
    private int lastBlock;

    private int block;
    private int blockBytes;
    private boolean expanded;
    private int bytesRead;

    SegmentRows(Segment segment, Interval interval, Selection selection, Access access) {
        this.segment = segment;
        this.root = segment.index();
        this.selection = selection;
        this.access = access;
        this.end = interval.end();
        this.lastPage = root.pageOf(end);
        this.borrowed = access == Access.BULK ? readAhead().takeRows() : null;
        this.reader = borrowed == null ? new BlockReader() : new BlockReader(borrowed);
        jumpTo(interval.start());
        stepTo(interval.start());
    }

    @Override
    public void next() {
        int following = at() + rowBytes();
        if (following < blockBytes) {
            landWithinInterval(data(), following);
        } else if (block < lastBlock) {
            load(block + 1);
        } else if (open(pageNumber + 1)) {
            load(0);
        }
    }

    @Override
    public void skipTo(Cursor position) {
        if (isBehind(position)) {
            jumpTo(position);
            stepTo(position);
        }
    }

    @Override
    public long skipOverwritten(long bound) {
        if (!isLastInBlock() && !isFollowedInBlockUpTo(bound)) {
            return 0;
        }
        Cursor position = new Cursor(key(), bound);
        jumpTo(Interval.isBefore(position, end) ? position : end);
        long passedBytes = 0;
        while (isFollowedInBlockUpTo(bound)) {
            passedBytes += scannedBytes();
            next();
        }
        return passedBytes;
    }

    @Override
    public int endOfAdjacentRows() {
        return expanded && !isInLastBlock() ? blockBytes : 0;
    }

    @Override
    public RowSource whole() {
        if (!expanded) {
            land(blockBytes > IndexPage.LARGE_ROW_BYTES ? expandAlone() : expand(), 0);
        }
        return this;
    }

    /** Only the thread that scans may call this, since other scans then overwrite its buffers. */
    @Override
    public void close() {
        exhaust();
        if (window != null) {
            readAhead().release(window);
            window = null;
        }
        if (borrowed != null) {
            readAhead().release(borrowed);
            borrowed = null;
        }
    }

    private ReadAhead readAhead() {
        return segment.owner().readAhead();
    }

    private boolean isLastInBlock() {
        return at() + rowBytes() >= blockBytes;
    }

    private boolean isFollowedInBlockUpTo(long bound) {
        int following = at() + rowBytes();
        return following < blockBytes && isRepeatedIn(data(), following, bound) && !isAfterEnd(data(), following);
    }

    private void stepTo(Cursor position) {
        while (isBehind(position)) {
            next();
        }
    }

    /** Goes to the start of the block that holds the position, unless that is the present one or an earlier. */
    private void jumpTo(Cursor position) {
        int target = Math.max(0, root.pageOf(position));
        if (target > pageNumber) {
            if (open(target)) {
                loadUnlessBeyondEnd(pageNumber == target ? Math.max(0, page().blockOf(position)) : 0);
            }
        } else if (target == pageNumber) {
            int targetBlock = page().blockOf(position);
            if (targetBlock > block) {
                loadUnlessBeyondEnd(targetBlock);
            }
        }
    }

    /** Opens the first useful page from this one on. If there is none, the source is exhausted. */
    private boolean open(int first) {
        if (access == Access.BULK && page != null && pageNumber < lastPage) {
            readAhead().passPage(segment, pageNumber);
        }
        pageNumber = first;
        while (pageNumber <= lastPage && !root.mayUse(pageNumber, selection)) {
            pageNumber++;
        }
        if (pageNumber > lastPage) {
            exhaust();
            return false;
        }
        page = root.page(pageNumber, access);
        lastBlock = pageNumber < lastPage ? page.blocks() - 1 : page.blockOf(end);
        return true;
    }

    private void loadUnlessBeyondEnd(int number) {
        if (number > lastBlock) {
            exhaust();
        } else {
            load(number);
        }
    }

    private void load(int number) {
        block = number;
        if (page().copyLoneRow(block, loneRow)) {
            expanded = false;
            blockBytes = Row.bytes(loneRow.array(), 0);
            landWithinInterval(loneRow.array(), 0);
        } else {
            landWithinInterval(expand(), 0);
        }
    }

    private byte[] expand() {
        if (!reader.hasFetched(page(), block)) {
            fetchAhead();
        }
        Bytes rows = reader.rows(page(), block);
        expanded = true;
        blockBytes = rows.size();
        return rows.array();
    }

    private byte[] expandAlone() {
        BlockReader once = new BlockReader();
        once.fetch(page(), block, block + 1, access.isBulk());
        expanded = true;
        return once.rows(page(), block).array();
    }

    private void fetchAhead() {
        IndexPage present = page();
        if (access == Access.BULK) {
            if (window != null) {
                readAhead().pass(window);
                window = null;
            }
            window = readAhead().window(present, block, lastBlock);
            reader.use(window);
            return;
        }
        int limit = present.fileOffset(block) + Math.min(2 * bytesRead, READ_BYTES_MAX);
        int endBlock = Search.countWhile(block + 1, lastBlock + 1, each -> present.fileOffset(each + 1) <= limit);
        bytesRead += reader.fetch(present, block, endBlock, access.isBulk());
    }

    private IndexPage page() {
        return Objects.requireNonNull(page);
    }

    private boolean isAfterEnd(byte[] rows, int rowAt) {
        return isInLastBlock() && Row.isAfter(rows, rowAt, end);
    }

    private boolean isInLastBlock() {
        return block == lastBlock && pageNumber == lastPage;
    }

    private void landWithinInterval(byte[] rows, int rowAt) {
        if (isAfterEnd(rows, rowAt)) {
            exhaust();
        } else {
            land(rows, rowAt);
        }
    }
}
