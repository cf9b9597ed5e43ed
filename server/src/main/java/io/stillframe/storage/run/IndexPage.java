package io.stillframe.storage.run;

import io.stillframe.mvcc.Cursor;
import io.stillframe.runtime.Invariants;
import io.stillframe.storage.row.Bytes;
import io.stillframe.storage.row.Fields;
import io.stillframe.storage.row.Row;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * A part of a segment's index: a filter of some neighbouring blocks' keys, and where those blocks are. The filter comes
 * last, so that it can be cut short.
 *
 * <pre>
 * page   Separators, each block's offset in the file and one more for the end (4 bytes), a RibbonFilter
 * block  a checksum of the rest (4), the rows' length (4), the rows in LZ4
 * </pre>
 *
 * <p>A block carries its own checksum, which would otherwise be a third of the index. It is mixed with the block's offset
 * and the segment's salt, so that a block which the disk has put in the wrong place fails too.
 */
final class IndexPage {
    /** A block with a larger row is read by itself, into buffers that nobody keeps once the row is passed. */
    static final int LARGE_ROW_BYTES = 128 << 10;

    static final int BLOCK_HEADER_BYTES = 8;

    private static final int ROW_BYTES_OFFSET = 4;
    private static final LZ4SafeDecompressor LZ4 = LZ4Factory.fastestInstance().safeDecompressor();

    final byte[] bytes;
    final Segment segment;

    /** Only a hint for eviction, so races do no harm. */
    boolean used;

    private final int offsetsAt;
    private final int filterAt;
    private final int filterHeader;
    private final int filterChecksum;
    private final int blocksChecksum;
    private final int salt;

    private IndexPage(byte[] bytes, Segment segment, int salt) {
        this.bytes = bytes;
        this.segment = segment;
        this.offsetsAt = Separators.end(bytes, 0);
        this.filterAt = filterAt(bytes);
        this.filterHeader = RibbonFilter.header(bytes, filterAt);
        this.filterChecksum = RibbonFilter.checksum(bytes, filterAt);
        this.blocksChecksum = Fields.checksum(bytes, 0, filterAt);
        this.salt = salt;
    }

    /** Keeps only this many bits of each key's fingerprint. */
    static IndexPage of(byte[] stored, int filterBits, Segment segment, int salt) {
        int length = RibbonFilter.end(stored, filterAt(stored), filterBits);
        return new IndexPage(length == stored.length ? stored : Arrays.copyOf(stored, length), segment, salt);
    }

    /** Fills in the header of a block whose compressed rows follow it. */
    static void sealBlock(byte[] block, int at, int length, int rowBytes, int fileOffset, int salt) {
        Fields.putInt(block, at + ROW_BYTES_OFFSET, rowBytes);
        Fields.putInt(
                block,
                at,
                Fields.checksum(block, at + ROW_BYTES_OFFSET, length - ROW_BYTES_OFFSET) ^ fileOffset ^ salt);
    }

    void markUsed() {
        if (!used) {
            used = true;
        }
    }

    boolean mayHold(long hash) {
        return RibbonFilter.mayHold(bytes, filterAt, filterHeader, filterChecksum, hash);
    }

    /** See {@link RunSieve}. */
    int touchFilter(long hash) {
        return RibbonFilter.touch(bytes, filterAt, filterHeader, hash);
    }

    /** See {@link RunSieve}. */
    int touchSeparators() {
        return Separators.touch(bytes, filterAt);
    }

    int blocks() {
        return Separators.count(bytes, 0);
    }

    /** The last block that starts at or before the position, or -1. A changed separator would lead to another one. */
    int blockOf(Cursor position) {
        Invariants.check(
                Fields.checksum(bytes, 0, filterAt) == blocksChecksum,
                "a cached index does not change. Check this machine's memory");
        return Separators.find(bytes, 0, position, segment.newest());
    }

    /** The position just before the block. */
    Cursor startOf(int block) {
        return Separators.position(bytes, 0, block, segment.newest());
    }

    /** Where the block starts in the file. For the one after the last, that is where the last one ends. */
    int fileOffset(int block) {
        return Fields.getInt(bytes, offsetsAt + block * Integer.BYTES);
    }

    /** If the block has one row, replaces what is in the buffer with that {@link Row} as far as its key. */
    boolean copyLoneRow(int block, Bytes into) {
        return Separators.copyLoneRow(bytes, 0, block, segment.newest(), into);
    }

    /** The length of the block's row, or 0 if it has several. */
    int loneRowBytes(int block) {
        if (!Separators.isLoneRow(bytes, 0, block)) {
            return 0;
        }
        Bytes row = new Bytes();
        copyLoneRow(block, row);
        return Row.bytes(row.array(), 0);
    }

    int storedBytes(int block) {
        return fileOffset(block + 1) - fileOffset(block);
    }

    /** Fails unless the block, which was read to this place, is as it was written. */
    void verify(int block, byte[] stored, int at) {
        int checksum = Fields.getInt(stored, at) ^ fileOffset(block) ^ salt;
        segment.verify(stored, at + ROW_BYTES_OFFSET, storedBytes(block) - ROW_BYTES_OFFSET, checksum);
    }

    /** Replaces what is in the buffer with the rows of a block that has been verified. */
    void expand(int block, byte[] stored, int at, Bytes rows) {
        int rowBytes = Fields.getInt(stored, at + ROW_BYTES_OFFSET);
        decompress(stored, at + BLOCK_HEADER_BYTES, storedBytes(block) - BLOCK_HEADER_BYTES, rowBytes, rows);
    }

    static void decompress(byte[] stored, int at, int length, int rowBytes, Bytes rows) {
        rows.truncate(0);
        rows.extend(rowBytes);
        LZ4.decompress(stored, at, length, rows.array(), 0, rowBytes);
    }

    private static int filterAt(byte[] page) {
        return Separators.end(page, 0) + (Separators.count(page, 0) + 1) * Integer.BYTES;
    }
}
