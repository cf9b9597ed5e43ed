package io.stillframe.archive.format;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.environment.CargoBuffers;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A file's bytes, in small parts that can be taken away from a thread that hangs while it stores them. Parts live for
 * seconds, so on the heap the collector would copy and promote them. They lie outside it, and those of a stored file are
 * used again. See {@code journal/export-memory.md}.
 */
final class FileParts extends AbstractList<ByteBuffer> {
    static final int PART_BYTES_MAX = 64 << 10;

    private static final CargoBuffers BUFFERS = new CargoBuffers();

    /** Each is filled up to its position. */
    private volatile @Nullable List<ByteBuffer> parts = new ArrayList<>();

    /** It outlasts the parts, so that an abandoned file is never taken for a shorter one. */
    private int size;

    /** Copies the start of the array. */
    void append(byte[] bytes, int length) {
        List<ByteBuffer> present = parts;
        if (present == null) {
            size++;
            return;
        }
        for (int at = 0; at < length; ) {
            if (present.isEmpty() || !present.getLast().hasRemaining()) {
                present.add(BUFFERS.take(PART_BYTES_MAX));
                size++;
            }
            int taken = Math.min(present.getLast().remaining(), length - at);
            present.getLast().put(bytes, at, taken);
            at += taken;
        }
    }

    /** Gives the parts to later files. Nobody may still be reading one. */
    void recycle() {
        List<ByteBuffer> present = parts;
        parts = null;
        if (present != null) {
            present.forEach(BUFFERS::giveBack);
        }
    }

    /** Any thread. */
    void abandon() {
        parts = null;
    }

    @Override
    public ByteBuffer get(int index) {
        List<ByteBuffer> present = parts;
        if (present == null) {
            throw new ArchiveException("the upload was given up", true, null);
        }
        return present.get(index).duplicate().flip();
    }

    @Override
    public int size() {
        return size;
    }
}
