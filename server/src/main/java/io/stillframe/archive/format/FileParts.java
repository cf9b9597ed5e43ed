package io.stillframe.archive.format;

import io.stillframe.archive.destination.ArchiveException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A file's bytes, in small parts that can be taken away from a thread that hangs while it stores them. */
final class FileParts extends AbstractList<byte[]> {
    static final int PART_BYTES_MAX = 256 << 10;

    private volatile @Nullable List<byte[]> parts = new ArrayList<>();

    /** It outlasts the parts, so that an abandoned file is never taken for a shorter one. */
    private int size;

    void append(byte[] bytes) {
        List<byte[]> present = parts;
        for (int at = 0; at < bytes.length; at += PART_BYTES_MAX) {
            int end = Math.min(bytes.length, at + PART_BYTES_MAX);
            size++;
            if (present != null) {
                present.add(end - at == bytes.length ? bytes : Arrays.copyOfRange(bytes, at, end));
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
}
