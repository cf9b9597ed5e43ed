package io.stillframe.workload;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Values that can be checked with no memory of having written them. One starts with the id of its write. Up to its
 * middle follows noise that depends on that id, the key's number and the length, and the rest is zeros.
 */
final class Values {
    static final int BYTES_MIN = 16;

    /** The id of every write of a load. */
    static final long LOADED = 0;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final long GOLDEN_GAMMA = 0x9e3779b97f4a7c15L;

    private Values() {}

    static byte[] create(long keyNumber, long writeId, int length) {
        byte[] value = new byte[length];
        LONGS.set(value, 0, writeId);
        long state = hash(hash(keyNumber) + writeId) + length;
        int noiseEnd = Math.max(BYTES_MIN, length / 2);
        for (int offset = Long.BYTES; offset + Long.BYTES <= noiseEnd; offset += Long.BYTES) {
            state += GOLDEN_GAMMA;
            LONGS.set(value, offset, hash(state));
        }
        return value;
    }

    static long writeId(byte[] value) {
        return (long) LONGS.get(value, 0);
    }

    /** Whether every byte is as some write to this key made it. */
    static boolean isIntact(long keyNumber, byte[] value) {
        return value.length >= BYTES_MIN && Arrays.equals(value, create(keyNumber, writeId(value), value.length));
    }

    /** The finalizer of SplitMix64. Stored values depend on it, so it must never change. */
    static long hash(long number) {
        long mixed = (number ^ (number >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }
}
