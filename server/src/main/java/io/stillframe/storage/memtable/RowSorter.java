package io.stillframe.storage.memtable;

import io.stillframe.storage.row.Row;
import java.util.Arrays;

/**
 * Sorts rows by key, keeping each key's rows in their order. Comparing rows would miss the processor's cache at every
 * step, so it sorts numbers instead: a few bytes of each key, from where the keys start to differ. Ties are sorted
 * again by the bytes after those.
 */
final class RowSorter {
    private static final int DIGIT_BYTES = 4;

    /** A number is the digit, how many of its bytes the key has (or one more if it goes on), and the row's place. */
    private static final int LENGTH_BITS = 3;

    private static final int PLACE_BITS = 28;
    private static final int GOES_ON = DIGIT_BYTES + 1;

    private final Arena arena;
    private final int[] addresses;
    private final long[] numbers;

    private RowSorter(Arena arena, int[] addresses) {
        this.arena = arena;
        this.addresses = addresses;
        this.numbers = new long[addresses.length];
        Arrays.setAll(numbers, place -> place);
    }

    static int[] sort(Arena arena, int[] addresses) {
        // A row whose key has changed would be sorted out of its readers' sight.
        for (int address : addresses) {
            Seals.check(arena, address);
        }
        RowSorter sorter = new RowSorter(arena, addresses);
        if (addresses.length > 1) {
            sorter.sort(0, addresses.length, 0);
        }
        int[] sorted = new int[addresses.length];
        Arrays.setAll(sorted, sorter::address);
        return sorted;
    }

    private void sort(int from, int to, int equalBytes) {
        int depth = commonPrefix(from, to, equalBytes);
        for (int i = from; i < to; i++) {
            numbers[i] = (digit(address(i), depth) << PLACE_BITS) | place(i);
        }
        Arrays.sort(numbers, from, to);
        for (int start = from, end; start < to; start = end) {
            long digit = numbers[start] >>> PLACE_BITS;
            end = start + 1;
            while (end < to && numbers[end] >>> PLACE_BITS == digit) {
                end++;
            }
            if (end - start > 1 && digit % (1 << LENGTH_BITS) == GOES_ON) {
                sort(start, end, depth + DIGIT_BYTES);
            }
        }
    }

    private int commonPrefix(int from, int to, int equalBytes) {
        byte[] first = arena.data(address(from));
        int firstKey = Arena.offset(address(from)) + Row.HEADER_BYTES;
        int common = Row.keyLength(first, Arena.offset(address(from)));
        for (int i = from + 1; i < to && common > equalBytes; i++) {
            byte[] data = arena.data(address(i));
            int at = Arena.offset(address(i));
            int key = at + Row.HEADER_BYTES;
            common = Math.min(common, Row.keyLength(data, at));
            int differs = Arrays.mismatch(
                    first, firstKey + equalBytes, firstKey + common, data, key + equalBytes, key + common);
            if (differs >= 0) {
                common = equalBytes + differs;
            }
        }
        return common;
    }

    private long digit(int address, int depth) {
        byte[] data = arena.data(address);
        int at = Arena.offset(address);
        int left = Row.keyLength(data, at) - depth;
        long digit = 0;
        for (int i = 0; i < DIGIT_BYTES; i++) {
            digit = (digit << Byte.SIZE) | (i < left ? data[at + Row.HEADER_BYTES + depth + i] & 0xff : 0);
        }
        return (digit << LENGTH_BITS) | Math.min(left, GOES_ON);
    }

    private int place(int i) {
        return (int) (numbers[i] & ((1 << PLACE_BITS) - 1));
    }

    private int address(int i) {
        return addresses[place(i)];
    }
}
