package io.stillframe.storage.run;

import io.stillframe.protocol.Key;
import java.util.Arrays;
import java.util.List;

/**
 * The first and last keys of a run's slices, laid out for searching.
 *
 * <p>Every lookup searches these in every run, and on a busy virtual machine each pointer that it follows costs more than
 * all its comparisons. So the <i>head</i> of each key, its first 32 bytes padded with zeros, lies in one array of numbers.
 * Two heads that differ are in the order of their keys, and only a tie goes to the key itself. See
 * journal/asynchronous-reads.md.
 */
final class Edges {
    static final Edges NONE = new Edges(new byte[0][], new long[0]);

    private static final int HEAD_LONGS = 4;

    /** Each slice's first key, and then its last. */
    private final byte[][] keys;

    private final long[] heads;

    /** A key that is searched for. */
    record Sought(byte[] key, long[] head) {
        static Sought of(Key key) {
            byte[] bytes = key.bytes();
            long[] head = new long[HEAD_LONGS];
            for (int i = 0; i < Math.min(bytes.length, HEAD_LONGS * Long.BYTES); i++) {
                head[i / Long.BYTES] |=
                        Byte.toUnsignedLong(bytes[i]) << (Byte.SIZE * (Long.BYTES - 1 - i % Long.BYTES));
            }
            return new Sought(bytes, head);
        }
    }

    private Edges(byte[][] keys, long[] heads) {
        this.keys = keys;
        this.heads = heads;
    }

    /** Negative if the slice's first key comes before the one that is sought. */
    int compareFirst(int slice, Sought sought) {
        return compare(2 * slice, sought);
    }

    /** See {@link RunSieve}. */
    int touch() {
        return heads.length == 0 ? 0 : (int) heads[heads.length / 2];
    }

    int compareLast(int slice, Sought sought) {
        return compare(2 * slice + 1, sought);
    }

    /** These with other slices in the place of {@code count} of them. */
    Edges spliced(int first, int count, List<Slice> added) {
        int length = keys.length + 2 * (added.size() - count);
        Edges result = new Edges(Arrays.copyOf(keys, length), Arrays.copyOf(heads, HEAD_LONGS * length));
        int from = 2 * (first + count);
        int to = 2 * (first + added.size());
        System.arraycopy(keys, from, result.keys, to, length - to);
        System.arraycopy(heads, HEAD_LONGS * from, result.heads, HEAD_LONGS * to, HEAD_LONGS * (length - to));
        int edge = 2 * first;
        for (Slice slice : added) {
            result.set(edge++, slice.interval().start().key());
            result.set(edge++, slice.interval().end().key());
        }
        return result;
    }

    private void set(int edge, Key key) {
        keys[edge] = key.bytes();
        System.arraycopy(Sought.of(key).head(), 0, heads, HEAD_LONGS * edge, HEAD_LONGS);
    }

    private int compare(int edge, Sought sought) {
        for (int i = 0; i < HEAD_LONGS; i++) {
            long stored = heads[HEAD_LONGS * edge + i];
            if (stored != sought.head()[i]) {
                return Long.compareUnsigned(stored, sought.head()[i]);
            }
        }
        return Arrays.compareUnsigned(keys[edge], sought.key());
    }
}
