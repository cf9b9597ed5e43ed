package io.stillframe.storage.run;

import io.stillframe.mvcc.Cursor;
import io.stillframe.storage.row.Bytes;
import io.stillframe.storage.row.Row;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/** A part of a segment's index: a filter of some neighbouring blocks' keys, and where those blocks are. */
abstract sealed class IndexPage permits RibbonPage, OldIndexPage {
    /** A block with a larger row is read by itself, into buffers that nobody keeps once the row is passed. */
    static final int LARGE_ROW_BYTES = 128 << 10;

    private static final LZ4SafeDecompressor LZ4 = LZ4Factory.fastestInstance().safeDecompressor();

    final byte[] bytes;
    final Segment segment;

    /** Only a hint for eviction, so races do no harm. */
    boolean used;

    IndexPage(byte[] bytes, Segment segment) {
        this.bytes = bytes;
        this.segment = segment;
    }

    final void markUsed() {
        if (!used) {
            used = true;
        }
    }

    abstract boolean mayHold(long hash);

    abstract int blocks();

    /** The last block that starts at or before the position, or -1. */
    abstract int blockOf(Cursor position);

    /** The position just before the block. */
    abstract Cursor startOf(int block);

    /** Where the block starts in the file. For the one after the last, that is where the last one ends. */
    abstract int fileOffset(int block);

    /** If the block has one row, replaces what is in the buffer with that {@link Row} as far as its key. */
    abstract boolean copyLoneRow(int block, Bytes into);

    /** Fails unless the block, which was read to this place, is as it was written. */
    abstract void verify(int block, byte[] stored, int at);

    /** Replaces what is in the buffer with the rows of a block that has been verified. */
    abstract void expand(int block, byte[] stored, int at, Bytes rows);

    /** The length of the block's row, or 0 if it has several. */
    final int loneRowBytes(int block) {
        if (!mayBeLoneRow(block)) {
            return 0;
        }
        Bytes row = new Bytes();
        return copyLoneRow(block, row) ? Row.bytes(row.array(), 0) : 0;
    }

    /** Spares most lookups a buffer for {@link #copyLoneRow}. */
    boolean mayBeLoneRow(int block) {
        return true;
    }

    final int storedBytes(int block) {
        return fileOffset(block + 1) - fileOffset(block);
    }

    static void decompress(byte[] stored, int at, int length, int rowBytes, Bytes rows) {
        rows.truncate(0);
        rows.extend(rowBytes);
        LZ4.decompress(stored, at, length, rows.array(), 0, rowBytes);
    }
}
