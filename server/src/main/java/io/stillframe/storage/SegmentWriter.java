package io.stillframe.storage;

import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;

/** Packs sorted rows into one segment, in memory, and then writes its file. */
final class SegmentWriter {
    private static final LZ4Compressor LZ4 = LZ4Factory.fastestInstance().fastCompressor();

    /** The index holds a key for each block, so long keys get long blocks. */
    private static final int BLOCK_BYTES_PER_KEY_BYTE = 8;

    private final StoreSizes sizes;
    private final Bytes file;
    private final Bytes block = new Bytes();
    private final SegmentIndex.Builder index = new SegmentIndex.Builder();
    private Cursor start = Stretch.END;
    private int lastRowAt;
    private int rowBytes;
    private long oldest = Long.MAX_VALUE;
    private long newest;
    private long blockOldest = Long.MAX_VALUE;
    private long blockNewest;

    /** Borrows the buffer until it has finished. */
    SegmentWriter(StoreSizes sizes, Bytes buffer) {
        this.sizes = sizes;
        this.file = buffer;
        buffer.truncate(0);
    }

    boolean isEmpty() {
        return rowBytes == 0;
    }

    boolean isFull() {
        return rowBytes >= sizes.segmentBytes();
    }

    /** Adds the source's present row. */
    void add(RowSource rows) {
        RowSource source = rows.whole();
        int bytes = source.rowBytes();
        if (isEmpty()) {
            start = source.position();
        } else if (block.size() + bytes
                > Math.max(sizes.blockBytes(), BLOCK_BYTES_PER_KEY_BYTE * Row.keyLength(block.array(), 0))) {
            endBlock();
        }
        lastRowAt = block.size();
        block.append(source.data(), source.at(), bytes);
        index.addKey(Row.hashOfKey(source.data(), source.at()));
        blockOldest = Math.min(blockOldest, source.timestamp());
        blockNewest = Math.max(blockNewest, source.timestamp());
        rowBytes += bytes;
    }

    /** Returns the whole segment, once it is durable. There must be a row in it. */
    Slice finish(long id, Segments segments) {
        Cursor end = new Cursor(Row.key(block.array(), lastRowAt), Row.timestamp(block.array(), lastRowAt));
        endBlock();
        int indexOffset = file.size();
        byte[] built = index.build();
        file.append(built, 0, built.length);
        segments.folder().write(id, file.array(), file.size());
        int checksum = Fields.checksum(built, 0, built.length);
        Segment segment = new Segment(
                new Segment.Summary(id, rowBytes, oldest, newest, indexOffset, file.size(), checksum), segments);
        segments.keepIndex(segment, new SegmentIndex(built));
        return new Slice(segment, new Stretch(start, end), rowBytes);
    }

    private void endBlock() {
        int at = file.extend(LZ4.maxCompressedLength(block.size()));
        int storedBytes = LZ4.compress(block.array(), 0, block.size(), file.array(), at);
        file.truncate(at + storedBytes);
        index.addBlock(block, storedBytes, Fields.checksum(file.array(), at, storedBytes), blockOldest, blockNewest);
        oldest = Math.min(oldest, blockOldest);
        newest = Math.max(newest, blockNewest);
        block.truncate(0);
        blockOldest = Long.MAX_VALUE;
        blockNewest = 0;
    }
}
