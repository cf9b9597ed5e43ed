package io.stillframe.storage;

import java.util.Arrays;

/** A growing array of bytes that its user fills in place. */
final class Bytes {
    private byte[] array = new byte[256];
    private int size;

    /** Valid until the next call that adds to it. */
    byte[] array() {
        return array;
    }

    int size() {
        return size;
    }

    /** Adds this many bytes, whose contents are undefined, and returns where they start. */
    int extend(int bytes) {
        int start = size;
        size = Math.addExact(start, bytes);
        if (size > array.length) {
            array = Arrays.copyOf(array, Math.max(size, array.length + array.length / 2));
        }
        return start;
    }

    void append(byte[] source, int start, int length) {
        int at = extend(length);
        System.arraycopy(source, start, array, at, length);
    }

    void truncate(int newSize) {
        size = newSize;
    }
}
