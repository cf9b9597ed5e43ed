package io.stillframe.wal;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What precedes the records of one write. On disk it starts with its segment's salt, so that neither a user's value nor
 * what a recycled file held before can pass for a batch.
 *
 * @param location where this header starts
 * @param changes how many changes the ranges had made, over the node's life, by the end of this batch
 * @param keptFrom recovery needs everything from this location on
 */
record BatchHeader(long location, long changes, long keptFrom, int bodyBytes, int bodyChecksum) {
    static final int BYTES = 44;

    long end() {
        return location + BYTES + bodyBytes;
    }

    ByteBuffer encode(long salt) {
        ByteBuffer bytes = ByteBuffer.allocate(BYTES).putLong(salt);
        bytes.putLong(location).putLong(changes).putLong(keptFrom);
        bytes.putInt(bodyBytes).putInt(bodyChecksum);
        return Checksums.putTrailer(bytes).flip();
    }

    static @Nullable BatchHeader decode(ByteBuffer bytes, long salt) {
        if (!Checksums.trailerMatches(bytes, BYTES) || bytes.getLong() != salt) {
            return null;
        }
        return new BatchHeader(bytes.getLong(), bytes.getLong(), bytes.getLong(), bytes.getInt(), bytes.getInt());
    }
}
