package io.stillframe.storage.run;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.VersionView;
import io.stillframe.protocol.Key;
import io.stillframe.storage.row.Bytes;
import io.stillframe.storage.row.Fields;
import io.stillframe.storage.row.Interval;
import io.stillframe.storage.row.Row;
import io.stillframe.storage.row.RowSource;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Packs sorted rows into one {@link Segment}, and hands its bytes out a part at a time. */
public final class SegmentWriter {
    /** The index may hold a key for each block, so long keys get long blocks. */
    private static final int BLOCK_BYTES_PER_KEY_BYTE = 8;

    /** A store's own segment goes to its file in parts of this size. */
    private static final int PART_BYTES = 512 << 10;

    private final StoreSizes sizes;
    private final long id;

    /** Null for a parcel or a copy, whose parts the caller takes. */
    private final @Nullable Segments owner;

    private final boolean stamped;
    private final Bytes file = new Bytes();
    private final Bytes block = new Bytes();
    private final BlockCompressor compressor = new BlockCompressor();
    private final IndexWriter index;
    private Cursor start = Interval.END;
    private Key lastKeyOfLastBlock = Key.EMPTY;
    private int lastRowAt;
    private long lastHash;
    private int rowBytes;
    private int takenBytes;
    private boolean hasGarbage;
    private boolean hasDeadlines;

    SegmentWriter(StoreSizes sizes, long id, @Nullable Segments owner) {
        this(sizes, id, owner, true);
    }

    private SegmentWriter(StoreSizes sizes, long id, @Nullable Segments owner, boolean stamped) {
        this.stamped = stamped;
        this.sizes = sizes;
        this.id = id;
        this.owner = owner;
        this.index = new IndexWriter(sizes);
    }

    /** For a {@link Parcel}, whose file starts with a header. */
    static SegmentWriter unstamped(StoreSizes sizes, long id, byte[] header) {
        SegmentWriter writer = new SegmentWriter(sizes, id, null, false);
        writer.file.append(header, 0, header.length);
        return writer;
    }

    public boolean isEmpty() {
        return rowBytes == 0;
    }

    boolean isFull() {
        return rowBytes >= sizes.segmentBytes();
    }

    /** It ends among a key's versions only if it is known to hold garbage, since GC passes over those that hold none. */
    public boolean endsBefore(RowSource rows) {
        return isFull() && (hasGarbage || !Row.haveSameKey(block.array(), lastRowAt, rows.data(), rows.at()));
    }

    /** Adds the source's present row. */
    public void add(RowSource rows) {
        RowSource source = rows.whole();
        add(source.data(), source.at());
    }

    public void add(byte[] row, int at) {
        int bytes = Row.bytes(row, at);
        if (isEmpty()) {
            start = new Cursor(Row.key(row, at), Row.timestamp(row, at) - 1);
        }
        makeRoom(bytes);
        System.arraycopy(row, at, block.array(), lastRowAt, bytes);
        indexLastRow();
        if (owner != null && file.size() >= PART_BYTES) {
            writePart(false);
        }
    }

    void addUnstamped(VersionView version) {
        makeRoom(Row.bytesOf(version));
        Row.writeUnstamped(block.array(), lastRowAt, version);
        indexLastRow();
    }

    /** Whether the key follows the last row's. */
    boolean isFollowedBy(VersionView version) {
        int keyAt = lastRowAt + Row.HEADER_BYTES;
        return isEmpty() || version.compareKey(block.array(), keyAt, Row.keyLength(block.array(), lastRowAt)) > 0;
    }

    Key lastKey() {
        return Row.key(block.array(), lastRowAt);
    }

    /** Returns the whole segment, once it is durable, or nothing if it has no rows. */
    public List<Slice> finish() {
        if (isEmpty()) {
            return List.of();
        }
        Interval interval = interval();
        Segment segment = new Segment(seal(), Objects.requireNonNull(owner));
        segment.keepIndex(Arrays.copyOfRange(file.array(), segment.summary().indexOffset() - takenBytes, file.size()));
        writePart(true);
        return List.of(new Slice(segment, interval, rowBytes));
    }

    /** The same, for rows that are only being rewritten, and so deserve no place in the page cache. */
    public List<Slice> finishUncached() {
        List<Slice> slices = finish();
        slices.forEach(slice -> slice.segment().owner().folder().uncache(id));
        return slices;
    }

    /** Deletes what has been written of a segment that will not be finished. */
    public void abandon() {
        Objects.requireNonNull(owner).folder().delete(id);
    }

    /** Like {@link #seal}, for a file that is stored elsewhere. */
    CopiedSlice sealAsCopy() {
        Interval interval = interval();
        return new CopiedSlice(seal(), interval, rowBytes);
    }

    int untakenBytes() {
        return file.size();
    }

    /** Ends the last block, and adds the rest of the index. There must be a row. */
    Segment.Summary seal() {
        endBlock(true);
        int rootAt = file.size();
        SegmentIndex.write(stamped, (int) id, hasGarbage, hasDeadlines, index.pages(), file);
        return new Segment.Summary(
                id,
                rowBytes,
                index.pages().stream()
                        .mapToLong(SegmentIndex.Entry::oldest)
                        .min()
                        .orElseThrow(),
                index.pages().stream()
                        .mapToLong(SegmentIndex.Entry::newest)
                        .max()
                        .orElseThrow(),
                takenBytes + rootAt,
                takenBytes + file.size(),
                Fields.checksum(file.array(), rootAt, file.size() - rootAt));
    }

    /** The file's bytes since the last call. They are valid until a row is added. */
    ByteBuffer takeBytes() {
        ByteBuffer bytes = ByteBuffer.wrap(file.array(), 0, file.size());
        takenBytes += file.size();
        file.truncate(0);
        return bytes;
    }

    private Interval interval() {
        return new Interval(start, new Cursor(lastKey(), Row.timestamp(block.array(), lastRowAt)));
    }

    private void writePart(boolean last) {
        Objects.requireNonNull(owner).folder().write(id, takenBytes, takeBytes(), last);
    }

    private void makeRoom(int bytes) {
        if (!isEmpty()
                && block.size() + bytes
                        > Math.max(sizes.blockBytes(), BLOCK_BYTES_PER_KEY_BYTE * Row.keyLength(block.array(), 0))) {
            endBlock(false);
        }
        lastRowAt = block.extend(bytes);
        rowBytes += bytes;
    }

    private void indexLastRow() {
        long hash = Row.hashOfKey(block.array(), lastRowAt);
        hasDeadlines |= Row.hasDeadline(Row.shape(block.array(), lastRowAt));
        hasGarbage |= hash == lastHash || Row.valueLength(block.array(), lastRowAt) < 0;
        lastHash = hash;
        index.addRow(hash, Row.timestamp(block.array(), lastRowAt));
    }

    private void endBlock(boolean last) {
        int at = file.extend(IndexPage.BLOCK_HEADER_BYTES);
        compressor.compress(block, file);
        int length = file.size() - at;
        IndexPage.sealBlock(file.array(), at, length, block.size(), takenBytes + at, (int) id);
        Separators.Separator first = Separators.Separator.of(block.array(), lastKeyOfLastBlock, lastRowAt == 0);
        index.addBlock(first, takenBytes + at, block.size());
        if (last || index.isPageFull()) {
            index.writePage(takenBytes + file.size(), file);
        }
        lastKeyOfLastBlock = lastKey();
        block.truncate(0);
    }
}
