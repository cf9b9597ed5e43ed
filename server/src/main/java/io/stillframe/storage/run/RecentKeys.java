package io.stillframe.storage.run;

import java.util.Arrays;

/**
 * Bloom filters of the keys that were flushed lately, whichever runs they lie in by now.
 *
 * <p>Most of a store's runs are small and new, and most lookups are for none of their keys. A run's own filter lies behind
 * two searches by key, a dozen misses of the processor's cache. These are found by the hash alone, so a few words spare a
 * lookup all the newer runs. Each <i>generation</i> takes the keys of consecutive memtables until it is full, and then
 * the oldest is dropped. Compactions do not touch them. A run that they do not cover is simply asked. See
 * journal/cold-reads.md.
 *
 * <p>They are not stored. Until all generations are in use, the keys of runs that came through no memtable since the store
 * opened can be added as <i>older</i> ones, at the arrivals -1, -2 and so on. Those generations are dropped first, just as
 * if the store had never closed. See journal/asynchronous-reads.md.
 */
public final class RecentKeys {
    private static final int GENERATIONS_MAX = 4;

    /** A full generation is wrong about one key in a hundred. */
    private static final int KEYS_PER_WORD = 5;

    /** Keeps each word's parity even. A word in which a bit has flipped denies no key. */
    private static final long PARITY_BIT = 1;

    private static final int BITS_PER_KEY = 6;
    private static final int BIT_NUMBER_BITS = 6;
    private static final long REMIX = 0xbf58476d1ce4e5b9L;

    private final int words;
    private volatile View view = new View(new long[0], new long[0][]);
    private long keysInNewest;

    /** The generation that takes older keys, and the arrival before it. */
    private long[] older = new long[0];

    private long olderArrivedBefore;
    private long keysInOlder;

    /**
     * The generations at one time, oldest first. A set of them is a bit for each.
     *
     * @param arrivedBefore each has the keys that arrived after this, and up to the next one's
     */
    record View(long[] arrivedBefore, long[][] filters) {
        /** Stands for the keys that no generation has, so it is in every answer of {@link #holding}. */
        private static final int UNCOVERED = 1 << GENERATIONS_MAX;

        /** Those that have the run's keys. */
        int covering(Run run) {
            if (filters.length == 0 || run.arrived().before() < arrivedBefore[0]) {
                return UNCOVERED;
            }
            int generations = 0;
            for (int i = 0; i < filters.length; i++) {
                boolean endsBeforeRun = i + 1 < filters.length
                        && arrivedBefore[i + 1] <= run.arrived().before();
                generations |= arrivedBefore[i] < run.arrival() && !endsBeforeRun ? 1 << i : 0;
            }
            return generations;
        }

        /** Those that may have the key. */
        int holding(long hash) {
            long bits = bitsOf(hash);
            int generations = UNCOVERED;
            for (int i = 0; i < filters.length; i++) {
                long word = filters[i][wordOf(hash, filters[i].length)];
                generations |= (word & bits) == bits || parityOf(word) != 0 ? 1 << i : 0;
            }
            return generations;
        }
    }

    RecentKeys(long bytes) {
        words = Math.clamp(bytes / GENERATIONS_MAX / Long.BYTES, 1, Integer.MAX_VALUE / 2);
    }

    /** Starts on a memtable's keys. One thread at a time adds, and does so before it publishes their run. */
    public synchronized void begin(long arrivedBefore) {
        View old = view;
        int count = old.filters().length;
        if (count > 0 && keysInNewest < (long) KEYS_PER_WORD * words) {
            return;
        }
        int first = count == GENERATIONS_MAX ? 1 : 0;
        long[] starts = Arrays.copyOfRange(old.arrivedBefore(), first, count + 1);
        long[][] filters = Arrays.copyOfRange(old.filters(), first, count + 1);
        starts[starts.length - 1] = arrivedBefore;
        filters[filters.length - 1] = new long[words];
        keysInNewest = 0;
        view = new View(starts, filters);
    }

    public void add(long hash) {
        long[][] filters = view.filters();
        addTo(filters[filters.length - 1], hash);
        keysInNewest++;
    }

    /** About how many more older keys fit. One thread at a time deals with those. */
    public long roomForOlder() {
        View present = view;
        int unusedGenerations = GENERATIONS_MAX - Math.max(1, present.filters().length);
        boolean olderIsKept = older.length > 0 && present.filters()[0] == older;
        return (long) unusedGenerations * KEYS_PER_WORD * words
                + (olderIsKept ? KEYS_PER_WORD * (long) words - keysInOlder : 0);
    }

    /** Returns false if there is no room. */
    public boolean addOlder(long hash) {
        if (keysInOlder == (long) KEYS_PER_WORD * older.length && !beginOlder()) {
            return false;
        }
        addTo(older, hash);
        keysInOlder++;
        return true;
    }

    /** All the older keys so far count as having arrived after this. */
    public long olderArrivedBefore() {
        return olderArrivedBefore;
    }

    /** No generation has been dropped while there is room for another, so this leaves no gap. */
    private synchronized boolean beginOlder() {
        if (view.filters().length == 0) {
            begin(0);
        }
        View old = view;
        int count = old.filters().length;
        if (count == GENERATIONS_MAX) {
            return false;
        }
        long[] starts = new long[count + 1];
        long[][] filters = new long[count + 1][];
        System.arraycopy(old.arrivedBefore(), 0, starts, 1, count);
        System.arraycopy(old.filters(), 0, filters, 1, count);
        older = new long[words];
        keysInOlder = 0;
        starts[0] = --olderArrivedBefore;
        filters[0] = older;
        view = new View(starts, filters);
        return true;
    }

    View view() {
        return view;
    }

    /** Leaves the word's parity as it was. */
    private static void addTo(long[] filter, long hash) {
        int word = wordOf(hash, filter.length);
        long added = bitsOf(hash) & ~filter[word];
        filter[word] ^= added | parityOf(added);
    }

    private static long parityOf(long word) {
        return Long.bitCount(word) & PARITY_BIT;
    }

    /** All of a key's bits share one word. */
    private static int wordOf(long hash, int words) {
        return (int) (((hash >>> Integer.SIZE) * words) >>> Integer.SIZE);
    }

    private static long bitsOf(long hash) {
        long mixed = (hash ^ (hash >>> 29)) * REMIX;
        long bits = 0;
        for (int i = 1; i <= BITS_PER_KEY; i++) {
            bits |= 1L << (mixed >>> (Long.SIZE - i * BIT_NUMBER_BITS));
        }
        return bits & ~PARITY_BIT;
    }
}
