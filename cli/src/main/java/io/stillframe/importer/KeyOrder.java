package io.stillframe.importer;

import io.stillframe.backup.api.RowFormat;
import io.stillframe.runtime.Invariants;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Sorts rows by a few bytes of their keys at a time, as numbers. Comparing the keys where they lie would miss the cache
 * at nearly every step.
 */
final class KeyOrder {
    private static final int DIGIT_BYTES = 5;

    /** From the top, a number has the bytes, then how many bytes the key has left, if few, and then the row's index. */
    private static final int INDEX_BITS = 21;

    private static final long INDEX_MASK = (1L << INDEX_BITS) - 1;
    private static final long DIGIT_MASK = -1L << (Long.SIZE - Byte.SIZE * DIGIT_BYTES);

    private final byte[] rows;
    private final int[] starts;
    private final long[] numbers;

    private KeyOrder(byte[] rows, int[] starts) {
        this.rows = rows;
        this.starts = starts;
        this.numbers = LongStream.range(0, starts.length).toArray();
    }

    /** Takes and gives where the rows start. They are in {@link RowFormat}, and there must be one. */
    static int[] sort(byte[] rows, int[] starts) {
        Invariants.check(starts.length <= INDEX_MASK, "a chunk has few enough rows to number them");
        KeyOrder order = new KeyOrder(rows, starts);
        order.sort(0, starts.length, 0);
        int[] sorted = new int[starts.length];
        Arrays.setAll(sorted, order::startOf);
        return sorted;
    }

    /** A number that rises with the first eight of these bytes. */
    static long rank(byte[] bytes, int at, int length) {
        long rank = 0;
        for (int i = 0; i < Long.BYTES; i++) {
            rank = (rank << Byte.SIZE) | (i < length ? bytes[at + i] & 0xff : 0);
        }
        return rank ^ Long.MIN_VALUE;
    }

    /** The keys in these places are known to agree in their first bytes. */
    private void sort(int from, int to, int agreed) {
        int depth = sharedBytes(from, to, agreed);
        for (int place = from; place < to; place++) {
            numbers[place] = digitOf(startOf(place), depth) | (numbers[place] & INDEX_MASK);
        }
        Arrays.sort(numbers, from, to);
        int first = from;
        for (int place = from + 1; place <= to; place++) {
            if (place == to || numbers[place] >> INDEX_BITS != numbers[first] >> INDEX_BITS) {
                if (place - first > 1 && RowFormat.keyLength(rows, startOf(first)) > depth + DIGIT_BYTES) {
                    sort(first, place, depth + DIGIT_BYTES);
                }
                first = place;
            }
        }
    }

    private long digitOf(int start, int depth) {
        int left = RowFormat.keyLength(rows, start) - depth;
        return (rank(rows, start + RowFormat.HEADER_BYTES + depth, left) & DIGIT_MASK)
                | ((long) Math.min(left, DIGIT_BYTES + 1) << INDEX_BITS);
    }

    private int sharedBytes(int from, int to, int agreed) {
        int one = startOf(from) + RowFormat.HEADER_BYTES;
        int shared = RowFormat.keyLength(rows, startOf(from));
        for (int place = from + 1; place < to && shared > agreed; place++) {
            int other = startOf(place) + RowFormat.HEADER_BYTES;
            int mismatch = Arrays.mismatch(
                    rows,
                    one + agreed,
                    one + shared,
                    rows,
                    other + agreed,
                    other + RowFormat.keyLength(rows, startOf(place)));
            shared = mismatch < 0 ? shared : agreed + mismatch;
        }
        return shared;
    }

    private int startOf(int place) {
        return starts[(int) (numbers[place] & INDEX_MASK)];
    }
}
