package io.stillframe.storage.run;

import io.stillframe.mvcc.Cursor;
import io.stillframe.storage.row.Bytes;
import io.stillframe.storage.row.Fields;
import java.util.Arrays;

/**
 * An index page of today's format, and the blocks that it describes. The filter comes last, so that it can be cut short.
 *
 * <pre>
 * page   Separators, each block's offset in the file and one more for the end (4 bytes), a RibbonFilter
 * block  a checksum of the rest (4), the rows' length (4), the rows in LZ4
 * </pre>
 *
 * <p>A block carries its own checksum, which would otherwise be a third of the index. It is mixed with the block's offset
 * and the segment's salt, so that a block which the disk has put in the wrong place fails too.
 */
final class RibbonPage extends IndexPage {
    static final int BLOCK_HEADER_BYTES = 8;

    private static final int ROW_BYTES_OFFSET = 4;

    private final int offsetsAt;
    private final int filterAt;
    private final int filterHeader;
    private final int salt;

    private RibbonPage(byte[] bytes, Segment segment, int salt) {
        super(bytes, segment);
        this.offsetsAt = Separators.end(bytes, 0);
        this.filterAt = filterAt(bytes);
        this.filterHeader = RibbonFilter.header(bytes, filterAt);
        this.salt = salt;
    }

    /** Keeps only this many bits of each key's fingerprint. */
    static RibbonPage of(byte[] stored, int filterBits, Segment segment, int salt) {
        int length = RibbonFilter.end(stored, filterAt(stored), filterBits);
        return new RibbonPage(length == stored.length ? stored : Arrays.copyOf(stored, length), segment, salt);
    }

    /** Fills in the header of a block whose compressed rows follow it. */
    static void sealBlock(byte[] block, int at, int length, int rowBytes, int fileOffset, int salt) {
        Fields.putInt(block, at + ROW_BYTES_OFFSET, rowBytes);
        Fields.putInt(
                block,
                at,
                Fields.checksum(block, at + ROW_BYTES_OFFSET, length - ROW_BYTES_OFFSET) ^ fileOffset ^ salt);
    }

    @Override
    boolean mayHold(long hash) {
        return RibbonFilter.mayHold(bytes, filterAt, filterHeader, hash);
    }

    /** See {@link RunSieve}. */
    int touchFilter(long hash) {
        return RibbonFilter.touch(bytes, filterAt, filterHeader, hash);
    }

    @Override
    int blocks() {
        return Separators.count(bytes, 0);
    }

    @Override
    int blockOf(Cursor position) {
        return Separators.find(bytes, 0, position, segment.newest());
    }

    @Override
    Cursor startOf(int block) {
        return Separators.position(bytes, 0, block, segment.newest());
    }

    @Override
    int fileOffset(int block) {
        return Fields.getInt(bytes, offsetsAt + block * Integer.BYTES);
    }

    @Override
    boolean copyLoneRow(int block, Bytes into) {
        return Separators.copyLoneRow(bytes, 0, block, segment.newest(), into);
    }

    @Override
    boolean mayBeLoneRow(int block) {
        return Separators.isLoneRow(bytes, 0, block);
    }

    @Override
    void verify(int block, byte[] stored, int at) {
        int checksum = Fields.getInt(stored, at) ^ fileOffset(block) ^ salt;
        segment.verify(stored, at + ROW_BYTES_OFFSET, storedBytes(block) - ROW_BYTES_OFFSET, checksum);
    }

    @Override
    void expand(int block, byte[] stored, int at, Bytes rows) {
        int rowBytes = Fields.getInt(stored, at + ROW_BYTES_OFFSET);
        decompress(stored, at + BLOCK_HEADER_BYTES, storedBytes(block) - BLOCK_HEADER_BYTES, rowBytes, rows);
    }

    private static int filterAt(byte[] page) {
        return Separators.end(page, 0) + (Separators.count(page, 0) + 1) * Integer.BYTES;
    }
}
