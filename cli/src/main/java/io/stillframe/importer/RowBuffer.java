package io.stillframe.importer;

import io.stillframe.backup.api.RowFormat;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/** Rows in memory, in the order in which they were read, laid out as in a {@link Run}. */
final class RowBuffer {
    private static final XXHash64 HASH = XXHashFactory.fastestJavaInstance().hash64();

    private final ByteWriter rows;
    private final List<Integer> starts = new ArrayList<>();

    RowBuffer(int expectedBytes) {
        rows = new ByteWriter(expectedBytes);
    }

    void add(long line, byte[] key, byte[] value, long expires) {
        if (key.length == 0) {
            throw BadInput.at(line, "the key is empty");
        }
        requireAtMost(Limits.KEY_BYTES_MAX, key, "key", line);
        requireAtMost(Limits.VALUE_BYTES_MAX, value, "value", line);
        starts.add(rows.writeLong(line).size());
        RowFormat.write(rows, key, value, expires);
    }

    /** Whether the row fits without the buffer growing. An empty one takes any. */
    boolean hasRoomFor(byte[] key, byte[] value) {
        return isEmpty() || rows.size() + Run.HEADER_BYTES + key.length + value.length <= rows.array().length;
    }

    boolean isEmpty() {
        return starts.isEmpty();
    }

    Sums sums() {
        byte[] all = rows.array();
        long checksum = 0;
        for (int at : starts) {
            checksum += HASH.hash(all, at, RowFormat.length(all, at), 0);
        }
        return new Sums(starts.size(), rows.size() - (long) starts.size() * Run.HEADER_BYTES, checksum);
    }

    void writeSorted(Run.Writer run) {
        byte[] all = rows.array();
        starts.sort((one, other) -> compareKeys(all, one, other));
        for (int at : starts) {
            run.add(all, at - Run.LINE_BYTES, Run.LINE_BYTES + RowFormat.length(all, at));
        }
    }

    private static int compareKeys(byte[] all, int one, int other) {
        int oneKey = one + RowFormat.HEADER_BYTES;
        int otherKey = other + RowFormat.HEADER_BYTES;
        return Arrays.compareUnsigned(
                all,
                oneKey,
                oneKey + RowFormat.keyLength(all, one),
                all,
                otherKey,
                otherKey + RowFormat.keyLength(all, other));
    }

    private static void requireAtMost(int bytesMax, byte[] bytes, String what, long line) {
        if (bytes.length > bytesMax) {
            throw BadInput.at(
                    line, "the %s has %,d bytes, and may have at most %,d".formatted(what, bytes.length, bytesMax));
        }
    }
}
