package io.stillframe.wal;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** CRC32C over parts of heap buffers. */
final class Checksums {
    private Checksums() {}

    static int of(ByteBuffer bytes, int from, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.array(), bytes.arrayOffset() + from, length);
        return (int) checksum.getValue();
    }

    /** Whether the last four of the first {@code length} bytes are the checksum of the others. */
    static boolean trailerMatches(ByteBuffer bytes, int length) {
        int covered = length - Integer.BYTES;
        return bytes.limit() >= length && bytes.getInt(covered) == of(bytes, 0, covered);
    }

    /** Appends the checksum of all that is before the buffer's position. */
    static ByteBuffer putTrailer(ByteBuffer bytes) {
        return bytes.putInt(of(bytes, 0, bytes.position()));
    }
}
