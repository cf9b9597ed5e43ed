package io.stillframe.importer;

import io.stillframe.backup.api.RowFormat;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Limits;
import java.util.stream.IntStream;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/** Rows in memory, in the order in which they were read, laid out as in a {@link Run}. */
final class RowBuffer {
    private static final XXHash64 HASH = XXHashFactory.fastestJavaInstance().hash64();

    private final ByteWriter rows;
    private final IntStream.Builder starts = IntStream.builder();
    private int count;
    private long checksum;

    RowBuffer(int expectedBytes) {
        rows = new ByteWriter(expectedBytes);
    }

    void add(long line, byte[] key, byte[] value, long expires) {
        if (key.length == 0) {
            throw BadInput.at(line, "the key is empty");
        }
        requireAtMost(Limits.KEY_BYTES_MAX, key, "key", line);
        requireAtMost(Limits.VALUE_BYTES_MAX, value, "value", line);
        int start = rows.writeLong(line).size();
        RowFormat.write(rows, key, value, expires);
        starts.add(start);
        count++;
        checksum += HASH.hash(rows.array(), start, rows.size() - start, 0);
    }

    boolean isEmpty() {
        return count == 0;
    }

    Sums sums() {
        return new Sums(count, rows.size() - (long) count * Run.HEADER_BYTES, checksum);
    }

    void writeSorted(Run.Writer run) {
        byte[] all = rows.array();
        for (int at : KeyOrder.sort(all, starts.build().toArray())) {
            run.add(all, at - Run.LINE_BYTES, Run.LINE_BYTES + RowFormat.length(all, at));
        }
    }

    private static void requireAtMost(int bytesMax, byte[] bytes, String what, long line) {
        if (bytes.length > bytesMax) {
            throw BadInput.at(
                    line, "the %s has %,d bytes, and may have at most %,d".formatted(what, bytes.length, bytesMax));
        }
    }
}
