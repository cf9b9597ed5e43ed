package io.stillframe.storage.row;

import java.util.Arrays;

/** A growing array of bytes that its user fills in place. */
public final class Bytes {
    public static final byte[] NONE = {};

    private byte[] array;
    private int size;

    public Bytes() {
        this(256);
    }

    public Bytes(int expectedBytes) {
        array = expectedBytes == 0 ? NONE : new byte[expectedBytes];
    }

    /** Valid until the next call that adds to it. */
    public byte[] array() {
        return array;
    }

    public int size() {
        return size;
    }

    /** Adds this many bytes, whose contents are undefined, and returns where they start. */
    public int extend(int bytes) {
        int start = size;
        size = Math.addExact(start, bytes);
        if (size > array.length) {
            array = Arrays.copyOf(array, Math.max(size, array.length + array.length / 2));
        }
        return start;
    }

    public void append(byte[] source, int start, int length) {
        int at = extend(length);
        System.arraycopy(source, start, array, at, length);
    }

    /** Returns where it starts. */
    public int appendInt(int number) {
        int at = extend(Integer.BYTES);
        Fields.putInt(array, at, number);
        return at;
    }

    public void appendLong(long number) {
        int at = extend(Long.BYTES);
        Fields.putLong(array, at, number);
    }

    public void truncate(int newSize) {
        size = newSize;
    }
}
