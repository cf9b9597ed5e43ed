package io.stillframe.storage.run;

import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.Key;
import io.stillframe.storage.row.Bytes;
import io.stillframe.storage.row.Fields;
import io.stillframe.storage.row.Row;
import java.util.Arrays;
import java.util.List;

/**
 * Says where each of a series of blocks, or of index pages, starts. It is used just as it is stored.
 *
 * <p>A separator is the shortest key that is after everything before its block, and not after the block's first row.
 * It is <i>exact</i>, with that row's whole key, timestamp and length, where a key's versions go on from the block
 * before, and where the row is <i>alone</i> in its block, so that a scan can pass a large value without reading it.
 *
 * <pre>
 * count (4 bytes), the length of the prefix that all keys share (4)
 * for each, and once more for the end: where its suffix starts, shifted left past the flags (4)
 * the prefix
 * for each: the rest of its key, and if it is exact, the timestamp (8) and the row's shape (4)
 * </pre>
 */
final class Separators {
    private static final int PREFIX_BYTES_OFFSET = 4;
    private static final int HEADER_BYTES = 8;
    private static final int EXACT = 1;
    private static final int ALONE = 2;
    private static final int FLAG_BITS = 2;
    private static final int EXACT_BYTES = Long.BYTES + Integer.BYTES;
    private static final int CACHE_LINE_BYTES = 64;
    private static final int TOUCHED_BYTES_MAX = 16 * CACHE_LINE_BYTES;

    private Separators() {}

    static int count(byte[] array, int at) {
        return Fields.getInt(array, at);
    }

    /** Where whatever follows them starts. */
    static int end(byte[] array, int at) {
        return suffixAt(array, at, count(array, at));
    }

    /** Loads the start of an array that has them, up to here. See {@link RunSieve}. */
    static int touch(byte[] array, int end) {
        int sum = 0;
        for (int at = 0; at < Math.min(end, TOUCHED_BYTES_MAX); at += CACHE_LINE_BYTES) {
            sum += array[at];
        }
        return sum;
    }

    /**
     * The last one at or before the position, or -1.
     *
     * @param stamp stands for a timestamp that is stored as 0
     */
    static int find(byte[] array, int at, Cursor position, long stamp) {
        byte[] key = position.key().bytes();
        int count = count(array, at);
        int prefixAt = prefixAt(array, at);
        int shared = Fields.getInt(array, at + PREFIX_BYTES_OFFSET);
        int byPrefix = Arrays.compareUnsigned(array, prefixAt, prefixAt + shared, key, 0, Math.min(shared, key.length));
        if (byPrefix != 0) {
            return byPrefix < 0 ? count - 1 : -1;
        }
        int before = 0;
        for (int limit = count; before < limit; ) {
            int middle = (before + limit) >>> 1;
            int suffixEnd = suffixEnd(array, at, middle);
            int byKey = Arrays.compareUnsigned(array, suffixAt(array, at, middle), suffixEnd, key, shared, key.length);
            if (byKey < 0 || (byKey == 0 && timestamp(array, at, middle, stamp) <= position.afterTimestamp())) {
                before = middle + 1;
            } else {
                limit = middle;
            }
        }
        return before - 1;
    }

    /** The position just before what one of them starts. */
    static Cursor position(byte[] array, int at, int index, long stamp) {
        Bytes key = new Bytes();
        appendKey(array, at, index, key);
        return new Cursor(
                Key.of(Arrays.copyOf(key.array(), key.size())), Math.max(0, timestamp(array, at, index, stamp) - 1));
    }

    static boolean isLoneRow(byte[] array, int at, int index) {
        return (entry(array, at, index) & ALONE) != 0;
    }

    /** If the block has one row, replaces what is in the buffer with that {@link Row} as far as its key. */
    static boolean copyLoneRow(byte[] array, int at, int index, long stamp, Bytes into) {
        if (!isLoneRow(array, at, index)) {
            return false;
        }
        into.truncate(0);
        into.extend(Row.HEADER_BYTES);
        appendKey(array, at, index, into);
        int shape = Fields.getInt(array, suffixEnd(array, at, index) + Long.BYTES);
        Row.writeHeader(into.array(), 0, into.size() - Row.HEADER_BYTES, shape, timestamp(array, at, index, stamp));
        return true;
    }

    private static void appendKey(byte[] array, int at, int index, Bytes into) {
        int suffixAt = suffixAt(array, at, index);
        into.append(array, prefixAt(array, at), Fields.getInt(array, at + PREFIX_BYTES_OFFSET));
        into.append(array, suffixAt, suffixEnd(array, at, index) - suffixAt);
    }

    /** 0 unless it is exact. */
    private static long timestamp(byte[] array, int at, int index, long stamp) {
        if ((entry(array, at, index) & EXACT) == 0) {
            return 0;
        }
        long stored = Fields.getLong(array, suffixEnd(array, at, index));
        return stored == 0 ? stamp : stored;
    }

    private static int entry(byte[] array, int at, int index) {
        return Fields.getInt(array, at + HEADER_BYTES + index * Integer.BYTES);
    }

    private static int prefixAt(byte[] array, int at) {
        return at + HEADER_BYTES + (count(array, at) + 1) * Integer.BYTES;
    }

    private static int suffixAt(byte[] array, int at, int index) {
        return at + (entry(array, at, index) >>> FLAG_BITS);
    }

    private static int suffixEnd(byte[] array, int at, int index) {
        return suffixAt(array, at, index + 1) - ((entry(array, at, index) & EXACT) == 0 ? 0 : EXACT_BYTES);
    }

    /** One separator, before it is written. */
    record Separator(byte[] key, int flags, long timestamp, int shape) {
        /** For the block that starts with this row. The last key before it is empty if there is none. */
        static Separator of(byte[] rows, Key lastKey, boolean alone) {
            byte[] key = Row.key(rows, 0).bytes();
            int mismatch = Arrays.mismatch(key, lastKey.bytes());
            if (alone || mismatch < 0) {
                return new Separator(key, alone ? EXACT | ALONE : EXACT, Row.timestamp(rows, 0), Row.shape(rows, 0));
            }
            // The first block keeps its whole key, for the sake of a long prefix that all share.
            return new Separator(lastKey.isEmpty() ? key : Arrays.copyOf(key, mismatch + 1), 0, 0, 0);
        }
    }

    /** Appends separators that are in order. There is at least one. */
    static void write(List<Separator> separators, Bytes out) {
        byte[] first = separators.getFirst().key();
        int mismatch = Arrays.mismatch(first, separators.getLast().key());
        int shared = mismatch < 0 ? first.length : mismatch;
        int at = out.appendInt(separators.size());
        out.appendInt(shared);
        int entries = out.extend((separators.size() + 1) * Integer.BYTES);
        out.append(first, 0, shared);
        for (Separator separator : separators) {
            Fields.putInt(out.array(), entries, ((out.size() - at) << FLAG_BITS) | separator.flags());
            entries += Integer.BYTES;
            out.append(separator.key(), shared, separator.key().length - shared);
            if ((separator.flags() & EXACT) != 0) {
                out.appendLong(separator.timestamp());
                out.appendInt(separator.shape());
            }
        }
        Fields.putInt(out.array(), entries, (out.size() - at) << FLAG_BITS);
    }
}
