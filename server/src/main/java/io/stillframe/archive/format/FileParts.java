package io.stillframe.archive.format;

import io.stillframe.archive.destination.ArchiveException;
import java.lang.ref.WeakReference;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * A file's bytes, in small parts that can be taken away from a thread that hangs while it stores them. Parts live long enough
 * for the collector to copy them, so those of a stored file are used again. See {@code journal/garbage-of-writes.md}.
 */
final class FileParts extends AbstractList<byte[]> {
    static final int PART_BYTES_MAX = 64 << 10;

    /** Weak, since no budget counts them. A new part is made only when there is none here, which bounds their number. */
    private static final Queue<WeakReference<byte[]>> SPARE = new ConcurrentLinkedQueue<>();

    private volatile @Nullable List<byte[]> parts = new ArrayList<>();

    /** It outlasts the parts, so that an abandoned file is never taken for a shorter one. */
    private int size;

    /** What is left of the last part. */
    private int roomBytes;

    /** Copies the start of the array. */
    void append(byte[] bytes, int length) {
        List<byte[]> present = parts;
        if (present == null) {
            size++;
            return;
        }
        for (int at = 0; at < length; ) {
            if (roomBytes == 0) {
                present.add(emptyPart());
                roomBytes = PART_BYTES_MAX;
                size++;
            }
            int taken = Math.min(roomBytes, length - at);
            System.arraycopy(bytes, at, present.getLast(), PART_BYTES_MAX - roomBytes, taken);
            roomBytes -= taken;
            at += taken;
        }
    }

    /** Cuts the last part to its length. Call it before the parts are read. */
    void end() {
        List<byte[]> present = parts;
        if (present != null && roomBytes > 0) {
            byte[] last = present.getLast();
            present.set(size - 1, Arrays.copyOf(last, PART_BYTES_MAX - roomBytes));
            roomBytes = 0;
            SPARE.add(new WeakReference<>(last));
        }
    }

    /** Gives the parts to later files. Nobody may still be reading one. */
    void recycle() {
        List<byte[]> present = parts;
        parts = null;
        if (present != null) {
            for (byte[] part : present) {
                if (part.length == PART_BYTES_MAX) {
                    SPARE.add(new WeakReference<>(part));
                }
            }
        }
    }

    /** Any thread. */
    void abandon() {
        parts = null;
    }

    @Override
    public byte[] get(int index) {
        List<byte[]> present = parts;
        if (present == null) {
            throw new ArchiveException("the upload was given up", true, null);
        }
        return present.get(index);
    }

    @Override
    public int size() {
        return size;
    }

    private static byte[] emptyPart() {
        for (WeakReference<byte[]> spare; (spare = SPARE.poll()) != null; ) {
            byte[] part = spare.get();
            if (part != null) {
                return part;
            }
        }
        return new byte[PART_BYTES_MAX];
    }
}
