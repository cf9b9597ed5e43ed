package io.stillframe.wal;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The head of one sector of the {@link EndCopy}. A piece of the log follows it, and a checksum ends the sector.
 *
 * @param salt that of the piece's segment
 * @param location where the piece starts in the log
 * @param synced the log was on disk up to here when the sector was written
 * @param end where the batch ends for which it was written
 */
record CopySector(long salt, long segmentStart, long location, int length, long synced, long end) {
    /** The least that any disk writes whole or not at all. */
    static final int BYTES = 512;

    static final int HEAD_BYTES = 1 + 5 * Long.BYTES + Short.BYTES;
    static final int PIECE_BYTES_MAX = BYTES - HEAD_BYTES - Integer.BYTES;

    /** Version 1 of the file is a pair of notes. */
    private static final byte FORMAT_VERSION = 2;

    /**
     * The sector for a location, before it is wrapped round the ring. Each segment skips one, so that none holds pieces
     * of two.
     */
    static long numberOf(long location, long sequence) {
        return location / PIECE_BYTES_MAX + sequence;
    }

    /** Null if the sector is damaged, or was written for another place or a ring of another size. */
    static @Nullable CopySector readFrom(ByteBuffer ring, int index) {
        ByteBuffer in = ring.slice(index * BYTES, BYTES);
        if (in.getInt(BYTES - Integer.BYTES) != checksum(ring, index) || in.get() != FORMAT_VERSION) {
            return null;
        }
        CopySector sector =
                new CopySector(in.getLong(), in.getLong(), in.getLong(), in.getChar(), in.getLong(), in.getLong());
        return sector.length() <= PIECE_BYTES_MAX ? sector : null;
    }

    /** The piece must be in its place already. */
    void writeTo(ByteBuffer ring, int index) {
        ring.position(index * BYTES).put(FORMAT_VERSION);
        ring.putLong(salt).putLong(segmentStart).putLong(location).putChar((char) length);
        ring.putLong(synced).putLong(end);
        ring.putInt((index + 1) * BYTES - Integer.BYTES, checksum(ring, index));
    }

    private static int checksum(ByteBuffer ring, int index) {
        int sectors = ring.limit() / BYTES;
        return Checksums.of(ring, index * BYTES, BYTES - Integer.BYTES) ^ ((sectors << 16) | index);
    }
}
