package io.stillframe.gateway.cuts;

import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** The hashes of an open MULTI's writes. Only its connection's loop uses it. */
public final class Writes {
    static final int HELD_MAX = 1024;
    private static final long[] NONE = {};

    private final String sender;
    private long[] last = NONE;
    private int held;
    private long first;
    private long all;

    Writes(String sender) {
        this.sender = sender;
    }

    /** Its lower half is what {@link Suspicion#writes} lists. */
    public static long hashOf(List<byte[]> words) {
        CRC32C low = new CRC32C();
        CRC32 high = new CRC32();
        for (byte[] word : words) {
            low.update(word);
            low.update(word.length);
            high.update(word);
        }
        return high.getValue() << Integer.SIZE | low.getValue();
    }

    public boolean isEmpty() {
        return held == 0;
    }

    /** Stands for a transaction with this first write, and this many WATCH commands before it. */
    public int hashUnder(int watchCount) {
        return (int) first + watchCount;
    }

    /** The same for one with all these writes. */
    public long printUnder(int watchCount) {
        return Prints.ofMulti(sender, all, watchCount);
    }

    boolean isFull() {
        return held == HELD_MAX;
    }

    void add(long hash) {
        first = held == 0 ? hash : first;
        all = Prints.mix(all + hash);
        if (held == last.length) {
            last = Arrays.copyOf(last, Math.max(4, 2 * held));
        }
        last[held++] = hash;
    }

    int held() {
        return held;
    }

    long get(int place) {
        return last[place];
    }

    void dropOldest(int count) {
        held -= count;
        System.arraycopy(last, count, last, 0, held);
    }

    void clear() {
        last = NONE;
        held = 0;
        all = 0;
    }
}
