package io.stillframe.storage.memtable;

import io.stillframe.storage.row.Bytes;
import java.util.Arrays;

/**
 * Bytes that never move, in a few large arrays, so that the garbage collector has little to trace. Addresses rise in
 * the order of allocation. One thread allocates; any thread may read at an address that was safely published.
 *
 * <p>Every address has an even number of bits set, so that no flipped bit makes it another row's.
 */
final class Arena {
    private static final int OFFSET_BITS = 18;

    /** Leaves room for an array's header within a power of two. */
    private static final int CHUNK_BYTES_MAX = (1 << OFFSET_BITS) - 64;

    private static final int CHUNK_BYTES_MIN = 1024;

    /** Of any three numbers in a row, one has an even number of bits set. */
    private static final int PADDING_MAX = 2;

    private volatile byte[][] chunks = {Bytes.NONE};
    private int chunk;
    private int used;
    private long bytes;

    /** An address with this many free bytes before it, and from it on. */
    int allocate(int before, int length) {
        int most = PADDING_MAX + before + length;
        if (most > chunks[chunk].length - used) {
            addChunk(Math.max(most, Math.clamp(bytes / 4, CHUNK_BYTES_MIN, CHUNK_BYTES_MAX)));
        }
        int address = Math.multiplyExact(chunk, 1 << OFFSET_BITS) + used + before;
        while (!Seals.hasEvenParity(address)) {
            address++;
        }
        used = offset(address) + length;
        return address;
    }

    byte[] data(int address) {
        Seals.require(Seals.hasEvenParity(Integer.toUnsignedLong(address)));
        return chunks[address >>> OFFSET_BITS];
    }

    static int offset(int address) {
        return address & ((1 << OFFSET_BITS) - 1);
    }

    /** The memory held, used or not. */
    long bytes() {
        return bytes;
    }

    private void addChunk(int length) {
        byte[][] grown = Arrays.copyOf(chunks, ++chunk + 1);
        grown[chunk] = new byte[length];
        chunks = grown;
        used = 0;
        bytes += length;
    }
}
