package io.stillframe.archive.destination;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Bytes of a file, at the start of an array. A reader of backups passes through gigabytes, and a new array for each request
 * would be zeroed, in pages that a young process has yet to touch. So large arrays are used again.
 */
public final class Fetched {
    public static final Fetched NOTHING = exactly(0);

    private static final int REUSED_BYTES_MIN = 128 << 10;
    private static final int SPARES_MAX = 128;
    private static final long SPARE_BYTES_MAX = Runtime.getRuntime().maxMemory() / 32;
    /** An array is longer than its contents by at most this share. */
    private static final int SLACK_DIVISOR = 8;

    /** Weak, since no budget counts them. */
    private record Spare(WeakReference<byte[]> array, int length) {}

    /** The newest first. It guards the count too. */
    private static final Deque<Spare> SPARES = new ArrayDeque<>();

    private static long spareBytes;

    private final byte[] array;
    private final int length;
    private boolean reusable;

    private Fetched(byte[] array, int length, boolean reusable) {
        this.array = array;
        this.length = length;
        this.reusable = reusable;
    }

    /** Others may have the array too. */
    public static @Nullable Fetched of(byte @Nullable [] bytes) {
        return bytes == null ? null : new Fetched(bytes, bytes.length, false);
    }

    static Fetched exactly(int length) {
        return new Fetched(new byte[length], length, false);
    }

    /** Room to read into, whose contents are undefined. */
    static Fetched reusable(int length) {
        if (length < REUSED_BYTES_MIN) {
            return exactly(length);
        }
        byte[] spare = takeSpare(length);
        int step = Integer.highestOneBit(length) / SLACK_DIVISOR;
        return new Fetched(spare != null ? spare : new byte[Math.ceilDiv(length, step) * step], length, true);
    }

    public byte[] array() {
        return array;
    }

    public int length() {
        return length;
    }

    /** Optional. Nobody may use the array afterwards. */
    public void release() {
        if (reusable) {
            reusable = false;
            keepSpare(array);
        }
    }

    private static byte @Nullable [] takeSpare(int length) {
        synchronized (SPARES) {
            for (Iterator<Spare> spares = SPARES.iterator(); spares.hasNext(); ) {
                Spare spare = spares.next();
                if (spare.length() >= length && spare.length() - length <= length / SLACK_DIVISOR) {
                    spares.remove();
                    spareBytes -= spare.length();
                    return spare.array().get();
                }
            }
            return null;
        }
    }

    private static void keepSpare(byte[] array) {
        synchronized (SPARES) {
            SPARES.addFirst(new Spare(new WeakReference<>(array), array.length));
            spareBytes += array.length;
            while (SPARES.size() > SPARES_MAX || spareBytes > SPARE_BYTES_MAX) {
                spareBytes -= SPARES.removeLast().length();
            }
        }
    }
}
