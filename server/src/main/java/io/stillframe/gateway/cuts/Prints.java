package io.stillframe.gateway.cuts;

import io.stillframe.flow.MemoryBudget;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * The <i>prints</i> of a minute's transactions, in Bloom filters of a fixed size. A print is a hash of what a library would
 * send again. However many there are, none is missed: a crowded filter only claims more that it was never given.
 */
final class Prints {
    private static final long PERIOD_NANOS = Duration.ofSeconds(10).toNanos();
    private static final int PERIODS = (int) (Cuts.MEMORY.toNanos() / PERIOD_NANOS) + 1;

    /** A print sets one bit in each word of one cache line. */
    private static final int BLOCK_BYTES = 64;

    /** A print's lowest bit is its kind. So a flood of the one kind crowds no block of the other. */
    private static final int BYTES_MIN = 2 * BLOCK_BYTES;

    private static final int BYTES_MAX = 4 << 20;
    private static final int SUMMARY_BYTES_MAX = 1 << 20;

    /** A summary is halved while under one bit in so many is set. */
    private static final int SPARSE_ONE_IN = 64;

    private record Period(long startNanos, byte[] filter) {}

    private final MemoryBudget budget;
    private final int filterBytes;
    private final ArrayDeque<Period> periods = new ArrayDeque<>();

    Prints(MemoryBudget budget) {
        this.budget = budget;
        filterBytes = Integer.highestOneBit(Math.clamp(budget.limitBytes() / PERIODS, BYTES_MIN, BYTES_MAX));
    }

    /** Of a write that may be sent again outside its MULTI. */
    static long ofWrite(String sender, long write) {
        return mix(write + mix(sender.hashCode())) & ~1L;
    }

    /** Of a MULTI that may be sent again behind this many WATCH commands. */
    static long ofMulti(String sender, long allWrites, int watchCount) {
        return ofWrite(sender, allWrites + watchCount) | 1;
    }

    void add(long print, long nowNanos) {
        if (periods.isEmpty() || nowNanos - periods.getLast().startNanos >= PERIOD_NANOS) {
            expire(nowNanos);
            budget.take(filterBytes);
            periods.add(new Period(nowNanos, new byte[filterBytes]));
        }
        byte[] filter = periods.getLast().filter;
        long bits = mix(print);
        for (int word = blockOf(filter, print), end = word + BLOCK_BYTES; word < end; word += Long.BYTES) {
            filter[word + (int) (bits >>> 3 & 7)] |= (byte) (1 << (bits & 7));
            bits >>>= 6;
        }
    }

    boolean mayHave(long print) {
        return periods.stream().anyMatch(period -> mayHave(period.filter, print));
    }

    static boolean mayHave(byte[] filter, long print) {
        long bits = mix(print);
        for (int word = blockOf(filter, print), end = word + BLOCK_BYTES; word < end; word += Long.BYTES) {
            if ((filter[word + (int) (bits >>> 3 & 7)] & 1 << (bits & 7)) == 0) {
                return false;
            }
            bits >>>= 6;
        }
        return true;
    }

    void expire(long nowNanos) {
        while (!periods.isEmpty() && nowNanos - periods.getFirst().startNanos >= PERIODS * PERIOD_NANOS) {
            periods.removeFirst();
            budget.release(filterBytes);
        }
    }

    /** One filter with all of them, as small as their number allows. */
    byte[] summary() {
        byte[] all = new byte[Math.min(filterBytes, SUMMARY_BYTES_MAX)];
        periods.forEach(period -> fold(period.filter, all));
        long setBits = 0;
        for (byte eight : all) {
            setBits += Integer.bitCount(eight & 0xFF);
        }
        int bytes = all.length;
        while (bytes > BYTES_MIN && setBits * SPARSE_ONE_IN < (long) bytes * Byte.SIZE) {
            bytes /= 2;
        }
        byte[] summary = Arrays.copyOf(all, bytes);
        fold(all, summary);
        return summary;
    }

    static long mix(long value) {
        long mixed = (value ^ value >>> 30) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ mixed >>> 27) * 0x94D049BB133111EBL;
        return mixed ^ mixed >>> 31;
    }

    private static void fold(byte[] larger, byte[] smaller) {
        for (int i = 0; i < larger.length; i++) {
            smaller[i & smaller.length - 1] |= larger[i];
        }
    }

    private static int blockOf(byte[] filter, long print) {
        return (int) print * BLOCK_BYTES & filter.length - 1;
    }
}
