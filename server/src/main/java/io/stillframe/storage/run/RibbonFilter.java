package io.stillframe.storage.run;

import io.stillframe.runtime.Invariants;
import io.stillframe.storage.row.Bytes;
import io.stillframe.storage.row.Fields;

/**
 * A Ribbon filter (Dillinger and Walzer, 2021) at the end of an array, which still works when the array is cut short.
 *
 * <p>Each key gives a linear equation over a short band of slots, whose result is a fingerprint. The filter is a solution
 * to all of them, stored as one column of bits for each bit of the fingerprint. Each column halves the false positives
 * and costs about 1.08 bits a key, where a Bloom filter pays 1.44 or more. Columns do not depend on each other, so the
 * cache keeps only as many as a run deserves, though nobody knew which run the segment would end in when it was
 * written. See journal/cold-reads.md.
 *
 * <pre>
 * seed (1 byte), bytes in a column (2), the columns
 * </pre>
 */
final class RibbonFilter {
    static final int COLUMNS = 10;

    /** A probe looks at this many before it decides anything, so that it waits for their memory only once. */
    private static final int COLUMNS_AT_ONCE = 4;

    private static final int COLUMN_BYTES_OFFSET = 1;
    private static final int HEADER_BYTES = 3;

    /** A band lies within eight bytes, whichever bit it starts at. */
    private static final int BAND_BITS = 56;

    private static final double SLOTS_PER_KEY = 1.06;

    /** Equations may contradict each other. They are then drawn anew, over more slots. */
    private static final double SLOTS_PER_KEY_PER_RETRY = 0.02;

    private static final long SEED_STEP = 0x9e3779b97f4a7c15L;
    private static final long MIX = 0xbf58476d1ce4e5b9L;
    private static final long BAND_MIX = 0x94d049bb133111ebL;

    private final int seed;

    /** By slot: the equation that starts there, if any. */
    private final long[] bands;

    private final char[] fingerprints;

    private RibbonFilter(int seed, int keys) {
        int slots = (int) (keys * (SLOTS_PER_KEY + seed * SLOTS_PER_KEY_PER_RETRY)) + BAND_BITS / 2;
        this.seed = seed;
        this.bands = new long[Math.max(BAND_BITS, Math.ceilDiv(slots, Byte.SIZE) * Byte.SIZE)];
        this.fingerprints = new char[bands.length];
    }

    /** Appends a filter of the first hashes. */
    static void write(long[] hashes, int count, Bytes out) {
        for (int seed = 0; seed <= Byte.MAX_VALUE; seed++) {
            RibbonFilter filter = new RibbonFilter(seed, count);
            int added = 0;
            while (added < count && filter.add(mix(hashes[added], seed))) {
                added++;
            }
            if (added == count) {
                filter.solve(out);
                return;
            }
        }
        throw Invariants.broken("a filter with three slots for each key has a solution");
    }

    /** Where the filter that starts at {@code at} ends, if it keeps this many columns. */
    static int end(byte[] array, int at, int columns) {
        return at + HEADER_BYTES + columns * Fields.getChar(array, at + COLUMN_BYTES_OFFSET);
    }

    /** The header of the filter that starts there. Kept beside the array, it spares each probe a miss of the cache. */
    static int header(byte[] array, int at) {
        return Fields.getChar(array, at + COLUMN_BYTES_OFFSET) << Byte.SIZE | array[at];
    }

    /** Of the filter that starts there, as it is in memory. */
    static int checksum(byte[] array, int at) {
        return Fields.checksum(array, at, array.length - at);
    }

    /**
     * A flipped bit changes only one column. So the word of two is taken, and that of one only if the filter still has its
     * checksum. Of ten columns, just one denies about one absent key in a hundred.
     */
    static boolean mayHold(byte[] array, int at, int header, int checksum, long hash) {
        int columnBytes = header >>> Byte.SIZE;
        long mixed = mix(hash, (byte) header);
        int start = startOf(mixed, (columnBytes - 1) * Byte.SIZE);
        long band = bandOf(mixed) << (start % Byte.SIZE);
        int fingerprint = fingerprintOf(mixed);
        int mismatches = 0;
        int bit = 0;
        for (int column = at + HEADER_BYTES; column < array.length; column += columnBytes, bit++) {
            int parity = Long.bitCount(Fields.getLong(array, column + start / Byte.SIZE) & band);
            mismatches += (parity ^ (fingerprint >>> bit)) & 1;
            if (bit >= COLUMNS_AT_ONCE - 1 && mismatches > 1) {
                return false;
            }
        }
        return mismatches == 0 || (mismatches == 1 && checksum(array, at) != checksum);
    }

    /** Loads what a probe looks at first. The filter has that many columns. */
    static int touch(byte[] array, int at, int header, long hash) {
        int columnBytes = header >>> Byte.SIZE;
        int start = startOf(mix(hash, (byte) header), (columnBytes - 1) * Byte.SIZE);
        int sum = 0;
        for (int column = 0; column < COLUMNS_AT_ONCE; column++) {
            sum += array[at + HEADER_BYTES + column * columnBytes + start / Byte.SIZE];
        }
        return sum;
    }

    /** Gaussian elimination, one equation at a time. Returns false if it contradicts the earlier ones. */
    private boolean add(long mixed) {
        int slot = startOf(mixed, bands.length);
        long band = bandOf(mixed);
        int fingerprint = fingerprintOf(mixed);
        while (bands[slot] != 0) {
            band ^= bands[slot];
            fingerprint ^= fingerprints[slot];
            if (band == 0) {
                return fingerprint == 0;
            }
            int zeros = Long.numberOfTrailingZeros(band);
            slot += zeros;
            band >>>= zeros;
        }
        bands[slot] = band;
        fingerprints[slot] = (char) fingerprint;
        return true;
    }

    /** Back substitution. A column has one spare byte, so that its last band can be read as a long. */
    private void solve(Bytes out) {
        int columnBytes = bands.length / Byte.SIZE + 1;
        int at = out.extend(HEADER_BYTES + COLUMNS * columnBytes);
        byte[] array = out.array();
        array[at] = (byte) seed;
        Fields.putChar(array, at + COLUMN_BYTES_OFFSET, (char) columnBytes);
        long[] solved = new long[COLUMNS];
        for (int index = columnBytes - 1; index >= 0; index--) {
            for (int slot = Math.min(bands.length, (index + 1) * Byte.SIZE) - 1; slot >= index * Byte.SIZE; slot--) {
                for (int column = 0; column < COLUMNS; column++) {
                    long later = solved[column] << 1;
                    solved[column] =
                            later | ((Long.bitCount(later & bands[slot]) ^ (fingerprints[slot] >>> column)) & 1);
                }
            }
            for (int column = 0; column < COLUMNS; column++) {
                array[at + HEADER_BYTES + column * columnBytes + index] = (byte) solved[column];
            }
        }
    }

    private static long mix(long hash, int seed) {
        long mixed = (hash + seed * SEED_STEP) * MIX;
        return (mixed ^ (mixed >>> 31)) * MIX;
    }

    private static int startOf(long mixed, int slots) {
        return (int) (((mixed >>> Integer.SIZE) * (slots - BAND_BITS + 1)) >>> Integer.SIZE);
    }

    private static long bandOf(long mixed) {
        return (((mixed ^ (mixed >>> 29)) * BAND_MIX) >>> (Long.SIZE - BAND_BITS)) | 1;
    }

    private static int fingerprintOf(long mixed) {
        return (int) (mixed >>> 16) & ((1 << COLUMNS) - 1);
    }
}
