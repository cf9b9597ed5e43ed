package io.stillframe.storage.run;

import io.stillframe.storage.row.Bytes;
import io.stillframe.storage.row.Row;

/** Fetches neighbouring blocks of a segment in one read, and checks and expands them one at a time. */
final class BlockReader {
    private final Bytes own = new Bytes(0);
    private final Bytes rows;
    private byte[] fetched = Bytes.NONE;
    private int fetchedFrom;
    private int fetchedTo;

    BlockReader() {
        this(new Bytes());
    }

    /** It expands blocks into this buffer. */
    BlockReader(Bytes rows) {
        this.rows = rows;
    }

    /** It must not have been used for another segment since. */
    boolean hasFetched(IndexPage page, int block) {
        return page.fileOffset(block) >= fetchedFrom && page.fileOffset(block + 1) <= fetchedTo;
    }

    /** Returns the number of bytes. */
    int fetch(IndexPage page, int first, int end, boolean bulk) {
        fetch(page.segment, page.fileOffset(first), page.fileOffset(end) - page.fileOffset(first), bulk);
        return own.size();
    }

    /** The bytes are at the start of the array, until the next call. */
    byte[] fetch(Segment segment, int offset, int length, boolean bulk) {
        fetchedFrom = offset;
        fetchedTo = offset + length;
        own.truncate(0);
        own.extend(length);
        fetched = own.array();
        segment.read(offset, fetched, length, bulk);
        return fetched;
    }

    void use(ReadAhead.Window window) {
        fetched = window.bytes;
        fetchedFrom = window.offset;
        fetchedTo = window.end;
    }

    /** The rows of a fetched block, until the next call. */
    Bytes rows(IndexPage page, int block) {
        return rows(page, block, fetched, page.fileOffset(block) - fetchedFrom);
    }

    /** The rows of a block that was read to this place, until the next call. */
    Bytes rows(IndexPage page, int block, byte[] stored, int start) {
        page.verify(block, stored, start);
        page.expand(block, stored, start, rows);
        if (page.segment.index().isUnstamped()) {
            for (int at = 0; at < rows.size(); at += Row.bytes(rows.array(), at)) {
                Row.stamp(rows.array(), at, page.segment.newest());
            }
        }
        return rows;
    }
}
