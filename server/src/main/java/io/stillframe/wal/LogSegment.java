package io.stillframe.wal;

import java.io.IOException;
import java.nio.ByteBuffer;

/** A file that holds the log's batches from one location on. */
record LogSegment(SegmentFile source, long start) {
    long offsetOf(long location) {
        return location - start + SegmentFile.HEADER_BYTES;
    }

    /** The disk space that it takes, if it is filled up to a location. */
    long diskBytes(long end) {
        return Math.max(source.bytes(), offsetOf(end));
    }

    /** Fills in the header of a batch, whose buffer starts with room for it. */
    void seal(ByteBuffer batch, long location, long changes, long keptFrom) {
        int bodyBytes = batch.limit() - BatchHeader.BYTES;
        int checksum = Checksums.of(batch, BatchHeader.BYTES, bodyBytes);
        BatchHeader header = new BatchHeader(location, changes, keptFrom, bodyBytes, checksum);
        batch.put(0, header.encode(source.salt()), 0, BatchHeader.BYTES);
    }

    void write(LogDirectory.Writer writer, long location, ByteBuffer batch) throws IOException {
        writer.write(source.file(), offsetOf(location), batch);
    }
}
