package io.stillframe.wal;

import static io.stillframe.wal.CopySector.PIECE_BYTES_MAX;

import io.stillframe.disk.BlockFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Writes each batch to the log and to a ring of checksummed sectors, and waits once for both. A power cut leaves every
 * sector of the ring old or new, so {@link FoundCopy} can tell it from damage. See {@code
 * journal/one-trip-for-a-batch.md}.
 */
final class EndCopy {
    /** A batch also writes so many sectors after its first. They span two blocks, so one bad block hides nothing. */
    static final int LATER_SECTORS_MIN = BlockFile.BLOCK_BYTES / CopySector.BYTES + 1;

    private static final int RING_BYTES_MIN = 32 << 10;

    /** More than what {@link ParitySums} may not cover yet. */
    static final int RING_BYTES_MAX = 2 << 20;

    /** Beyond 128 KiB, a second wait costs a loaded disk less than twice the bytes. */
    private static final int COPIES_IN_RING_MIN = 16;

    private final ByteBuffer ring;
    private final int sectors;

    /** The sector with the newest piece, and where that piece starts and ends. */
    private long newest = -1;

    private long pieceStart;
    private long pieceEnd;

    /** An empty ring, for a log that is on disk up to {@code synced}. */
    EndCopy(WalOptions options, long synced) {
        ring = ByteBuffer.allocate(
                Math.clamp(Long.highestOneBit(options.segmentBytesMax() / 8), RING_BYTES_MIN, RING_BYTES_MAX));
        sectors = ring.limit() / CopySector.BYTES;
        CopySector empty = new CopySector(0, 0, 0, 0, synced, synced);
        for (int index = 0; index < sectors; index++) {
            empty.writeTo(ring, index);
        }
    }

    /** The last sector that a batch writes, if it is copied. The first is that of its location. */
    static long lastSectorOf(long location, long end, long sequence) {
        return Math.max(
                CopySector.numberOf(location, sequence) + LATER_SECTORS_MIN, CopySector.numberOf(end - 1, sequence));
    }

    ByteBuffer content() {
        return ring.slice(0, ring.limit());
    }

    /** Blocks until the batch is on disk, and {@code file} shows it. */
    void write(LogDirectory.Writer writer, LogDirectory.File file, LogSegment segment, long location, ByteBuffer batch)
            throws IOException {
        long end = location + batch.limit();
        boolean copied = batch.limit() <= ring.limit() / COPIES_IN_RING_MIN;
        segment.write(writer, location, batch);
        if (!copied) {
            writer.sync();
        }
        long sequence = segment.source().sequence();
        long copiedEnd = copied ? end : location;
        long first = CopySector.numberOf(location, sequence);
        long last = lastSectorOf(location, copiedEnd, sequence);
        long from = location;
        for (long number = first; number <= last; number++) {
            int index = (int) (number % sectors);
            long start = number == newest && from == pieceEnd ? pieceStart : from;
            int length = (int) Math.min(copiedEnd - from, PIECE_BYTES_MAX - from % PIECE_BYTES_MAX);
            int at = index * CopySector.BYTES + CopySector.HEAD_BYTES + (int) (from - start);
            ring.put(at, batch, (int) (from - location), length);
            from += length;
            new CopySector(
                            segment.source().salt(),
                            segment.start(),
                            start,
                            (int) (from - start),
                            copied ? location : end,
                            end)
                    .writeTo(ring, index);
            if (length > 0) {
                newest = number;
                pieceStart = start;
                pieceEnd = from;
            }
        }
        writeBlocks(writer, file, first * CopySector.BYTES, (last + 1) * CopySector.BYTES);
        writer.sync();
    }

    /** The offsets are not yet wrapped round the ring. */
    private void writeBlocks(LogDirectory.Writer writer, LogDirectory.File file, long from, long to)
            throws IOException {
        long start = from - from % BlockFile.BLOCK_BYTES;
        int bytes = Math.ceilDiv((int) (to - start), BlockFile.BLOCK_BYTES) * BlockFile.BLOCK_BYTES;
        int offset = (int) (start % ring.limit());
        int beforeWrap = Math.min(bytes, ring.limit() - offset);
        writer.write(file, offset, ring.slice(offset, beforeWrap));
        if (beforeWrap < bytes) {
            writer.write(file, 0, ring.slice(0, bytes - beforeWrap));
        }
    }
}
