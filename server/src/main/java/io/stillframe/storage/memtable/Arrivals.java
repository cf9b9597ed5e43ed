package io.stillframe.storage.memtable;

import io.stillframe.storage.row.Row;
import java.util.Arrays;

/**
 * Finds how many of a memtable's rows a read of the past needs. They arrive nearly in the order of time, so the
 * rest need not be sorted, however long the table goes on growing beside an export. It takes no lock.
 */
final class Arrivals {
    private static final int CHUNK_ROWS = 256;

    private final Arena arena;

    /** Of each whole chunk that a read has looked at. */
    private volatile Extremes known = new Extremes(new long[0], new long[0]);

    /** The lowest and the highest timestamp, by chunk. */
    private record Extremes(long[] oldest, long[] newest) {}

    Arrivals(Arena arena) {
        this.arena = arena;
    }

    /** A number of rows after which none of those given is at or before the timestamp. */
    int rowsUpTo(long timestamp, int[] addresses, int rows) {
        int chunks = rows / CHUNK_ROWS;
        for (int count = rows; count > chunks * CHUNK_ROWS; count--) {
            if (timestampAt(addresses[count - 1]) <= timestamp) {
                return count;
            }
        }
        long[] oldest = extremesOf(chunks, addresses).oldest();
        while (chunks > 0 && oldest[chunks - 1] > timestamp) {
            chunks--;
        }
        return chunks * CHUNK_ROWS;
    }

    /** How many of the rows come before the first that is after the timestamp. */
    int rowsBeforeAnyAfter(long timestamp, int[] addresses, int rows) {
        long[] newest = extremesOf(rows / CHUNK_ROWS, addresses).newest();
        int count = 0;
        while (count + CHUNK_ROWS <= rows && newest[count / CHUNK_ROWS] <= timestamp) {
            count += CHUNK_ROWS;
        }
        while (count < rows && timestampAt(addresses[count]) <= timestamp) {
            count++;
        }
        return count;
    }

    private Extremes extremesOf(int chunks, int[] addresses) {
        Extremes old = known;
        int oldChunks = old.oldest().length;
        if (oldChunks >= chunks) {
            return old;
        }
        long[] oldest = Arrays.copyOf(old.oldest(), chunks);
        long[] newest = Arrays.copyOf(old.newest(), chunks);
        Arrays.fill(oldest, oldChunks, chunks, Long.MAX_VALUE);
        for (int row = oldChunks * CHUNK_ROWS; row < chunks * CHUNK_ROWS; row++) {
            long timestamp = timestampAt(addresses[row]);
            oldest[row / CHUNK_ROWS] = Math.min(oldest[row / CHUNK_ROWS], timestamp);
            newest[row / CHUNK_ROWS] = Math.max(newest[row / CHUNK_ROWS], timestamp);
        }
        Extremes grown = new Extremes(oldest, newest);
        known = grown;
        return grown;
    }

    private long timestampAt(int address) {
        Seals.checkHeader(arena.data(address), Arena.offset(address));
        return Row.timestamp(arena.data(address), Arena.offset(address));
    }
}
