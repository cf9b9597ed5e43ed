package io.stillframe.wal;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/**
 * Sums up what the log writes, so that {@link SectorMender} can work out any one sector of each stretch. A sum is stored just behind its
 * stretch, and may be lost with that stretch's last sector. So the next stretch begins with that sector again. The log's writer and its
 * strand use this in turn.
 */
final class ParitySums {
    static final int SECTOR_BYTES = 4096;
    private static final int STRETCH_BYTES = 1 << 20;

    private final List<LogRecord.Parity> finished = new ArrayList<>();
    private final byte[] lastSector = new byte[SECTOR_BYTES];
    private byte[] sum = new byte[SECTOR_BYTES];
    private long salt;
    private long from;
    private long to;

    /** Adds the bytes, which lie at this offset of a file, to the sum. */
    static void fold(ByteBuffer bytes, long offset, byte[] sum) {
        ByteBuffer words = ByteBuffer.wrap(sum);
        for (int done = 0; done < bytes.limit(); ) {
            int at = (int) ((offset + done) % SECTOR_BYTES);
            int length = Math.min(bytes.limit() - done, SECTOR_BYTES - at);
            int i = 0;
            for (; i + Long.BYTES <= length; i += Long.BYTES) {
                words.putLong(at + i, words.getLong(at + i) ^ bytes.getLong(done + i));
            }
            for (; i < length; i++) {
                sum[at + i] ^= bytes.get(done + i);
            }
            done += length;
        }
    }

    /** Masks a sum, or unmasks it. A bare one can hold a copy of a batch's header, which recovery would take for a later batch. */
    static byte[] masked(byte[] sum, long salt, long to) {
        byte[] result = new byte[SECTOR_BYTES];
        new Random(salt ^ to).nextBytes(result);
        fold(ByteBuffer.wrap(sum), 0, result);
        return result;
    }

    void add(LogSegment segment, long location, ByteBuffer batch) {
        long offset = segment.offsetOf(location);
        if (segment.source().salt() != salt) {
            endStretch();
            Arrays.fill(sum, (byte) 0);
            Arrays.fill(lastSector, (byte) 0);
            salt = segment.source().salt();
            from = offset;
        }
        fold(batch, offset, sum);
        to = offset + batch.limit();
        int inLastSector = (int) (to % SECTOR_BYTES);
        if (inLastSector <= batch.limit()) {
            Arrays.fill(lastSector, (byte) 0);
        }
        int length = Math.min(inLastSector, batch.limit());
        batch.get(batch.limit() - length, lastSector, inLastSector - length, length);
        if (to - from >= STRETCH_BYTES) {
            endStretch();
        }
    }

    void endStretch() {
        if (to > from) {
            finished.add(new LogRecord.Parity(salt, from, to, masked(sum, salt, to)));
            sum = lastSector.clone();
            from = Math.max(from, to - to % SECTOR_BYTES);
        }
    }

    void takeFinished(Consumer<LogRecord> sink) {
        finished.forEach(sink);
        finished.clear();
    }
}
