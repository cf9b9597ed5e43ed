package io.stillframe.storage.row;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.VersionView;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.Arrays;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/**
 * One version as bytes, the same in memtables and in segments, so that it moves between them without decoding: the
 * key's length, the value's length or -1 for a delete, the timestamp, the key and the value.
 */
public final class Row {
    public static final int HEADER_BYTES = 14;

    private static final int VALUE_LENGTH_OFFSET = 2;
    private static final int TIMESTAMP_OFFSET = 6;

    /** In Java, since a native call costs more than hashing a short key. */
    private static final XXHash64 XXH64 = XXHashFactory.safeInstance().hash64();

    private Row() {}

    public static int bytesOf(Version version) {
        return HEADER_BYTES + version.logicalBytes();
    }

    public static void write(byte[] data, int at, Version version) {
        byte[] key = version.key().bytes();
        byte[] value = version.value();
        writeHeader(data, at, key.length, value == null ? -1 : value.length, version.timestamp());
        System.arraycopy(key, 0, data, at + HEADER_BYTES, key.length);
        if (value != null) {
            System.arraycopy(value, 0, data, at + HEADER_BYTES + key.length, value.length);
        }
    }

    /** Writes the version at timestamp 0. */
    public static void writeUnstamped(byte[] data, int at, VersionView version) {
        writeHeader(data, at, version.keyLength, version.valueLength, 0);
        int valueAt = at + HEADER_BYTES + version.keyLength;
        System.arraycopy(version.data, version.keyAt, data, at + HEADER_BYTES, version.keyLength);
        System.arraycopy(version.data, version.valueAt, data, valueAt, Math.max(0, version.valueLength));
    }

    public static void writeHeader(byte[] data, int at, int keyLength, int valueLength, long timestamp) {
        Fields.putChar(data, at, (char) keyLength);
        Fields.putInt(data, at + VALUE_LENGTH_OFFSET, valueLength);
        stamp(data, at, timestamp);
    }

    public static void stamp(byte[] data, int at, long timestamp) {
        Fields.putLong(data, at + TIMESTAMP_OFFSET, timestamp);
    }

    public static int keyLength(byte[] data, int at) {
        return Fields.getChar(data, at);
    }

    /** Negative for a delete. */
    public static int valueLength(byte[] data, int at) {
        return Fields.getInt(data, at + VALUE_LENGTH_OFFSET);
    }

    public static long timestamp(byte[] data, int at) {
        return Fields.getLong(data, at + TIMESTAMP_OFFSET);
    }

    public static int bytes(byte[] data, int at) {
        return HEADER_BYTES + keyLength(data, at) + Math.max(0, valueLength(data, at));
    }

    public static Key key(byte[] data, int at) {
        return Key.of(Arrays.copyOfRange(data, at + HEADER_BYTES, keyEnd(data, at)));
    }

    /** The row as a version, given its key. */
    public static Version version(byte[] data, int at, Key key) {
        int length = valueLength(data, at);
        int start = keyEnd(data, at);
        return new Version(
                key, timestamp(data, at), length < 0 ? null : Arrays.copyOfRange(data, start, start + length));
    }

    public static boolean hasKey(byte[] data, int at, Key key) {
        return Arrays.equals(data, at + HEADER_BYTES, keyEnd(data, at), key.bytes(), 0, key.length());
    }

    public static int compareKey(byte[] data, int at, Key key) {
        return Arrays.compareUnsigned(data, at + HEADER_BYTES, keyEnd(data, at), key.bytes(), 0, key.length());
    }

    public static boolean haveSameKey(byte[] data, int at, byte[] other, int otherAt) {
        return Arrays.equals(
                data, at + HEADER_BYTES, keyEnd(data, at), other, otherAt + HEADER_BYTES, keyEnd(other, otherAt));
    }

    public static boolean hasLowerKey(byte[] data, int at, byte[] other, int otherAt) {
        return Arrays.compareUnsigned(
                        data,
                        at + HEADER_BYTES,
                        keyEnd(data, at),
                        other,
                        otherAt + HEADER_BYTES,
                        keyEnd(other, otherAt))
                < 0;
    }

    /** What reading it counts for: its key, value and timestamp. */
    public static int scannedBytes(byte[] data, int at) {
        return bytes(data, at) - HEADER_BYTES + Long.BYTES;
    }

    public static boolean isAfter(byte[] data, int at, Cursor position) {
        int byKey = compareKey(data, at, position.key());
        return byKey != 0 ? byKey > 0 : timestamp(data, at) > position.afterTimestamp();
    }

    public static boolean isWithin(byte[] data, int at, Span span) {
        return compareKey(data, at, span.start()) >= 0
                && (span.end().isEmpty() || compareKey(data, at, span.end()) < 0);
    }

    /** Segments' filters store this hash. {@link Key#hashCode} collides too often on binary keys. */
    public static long hash(Key key) {
        return hash(key.bytes(), 0, key.length());
    }

    public static long hashOfKey(byte[] data, int at) {
        return hash(data, at + HEADER_BYTES, keyLength(data, at));
    }

    private static long hash(byte[] bytes, int start, int length) {
        return XXH64.hash(bytes, start, length, 0);
    }

    private static int keyEnd(byte[] data, int at) {
        return at + HEADER_BYTES + keyLength(data, at);
    }
}
