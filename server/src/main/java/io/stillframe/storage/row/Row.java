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
 * One version as bytes, the same in memtables and in segments, so that it moves between them without decoding.
 *
 * <pre>
 * the key's length (2 bytes), the shape (4), the timestamp (8), the key, the value, and any deadline (8)
 * </pre>
 *
 * <p>The <i>shape</i> is -1 for a delete. Otherwise it is the number of bytes after the key, with a flag if those end in a
 * deadline. So the header alone gives a row's length. The timestamp is the row's own, and may lie below that of the log
 * entry which wrote it.
 */
public final class Row {
    public static final int HEADER_BYTES = 14;

    private static final int SHAPE_OFFSET = 2;
    private static final int TIMESTAMP_OFFSET = 6;
    private static final int DELETE = -1;
    private static final int HAS_DEADLINE = 1 << 30;

    /** In Java, since a native call costs more than hashing a short key. */
    private static final XXHash64 XXH64 = XXHashFactory.safeInstance().hash64();

    private Row() {}

    public static int bytesOf(Version version) {
        return HEADER_BYTES + version.key().length() + bytesAfterKey(shapeOf(version));
    }

    public static int bytesOf(VersionView version) {
        return HEADER_BYTES + version.keyLength + bytesAfterKey(shapeOf(version.valueLength, version.expires()));
    }

    public static int shapeOf(Version version) {
        byte[] value = version.value();
        return value == null ? DELETE : shapeOf(value.length, version.expires());
    }

    private static int shapeOf(int valueLength, long expires) {
        return expires == Version.NEVER || valueLength < 0 ? valueLength : (valueLength + Long.BYTES) | HAS_DEADLINE;
    }

    public static int bytesAfterKey(int shape) {
        return Math.max(0, shape & ~HAS_DEADLINE);
    }

    /** Negative for a delete. */
    public static int valueLengthOf(int shape) {
        return hasDeadline(shape) ? bytesAfterKey(shape) - Long.BYTES : shape;
    }

    public static boolean hasDeadline(int shape) {
        return shape >= HAS_DEADLINE;
    }

    public static void write(byte[] data, int at, Version version) {
        byte[] key = version.key().bytes();
        byte[] value = version.value();
        writeHeader(data, at, key.length, shapeOf(version), version.timestamp());
        System.arraycopy(key, 0, data, at + HEADER_BYTES, key.length);
        if (value != null) {
            System.arraycopy(value, 0, data, at + HEADER_BYTES + key.length, value.length);
            if (version.expires() != Version.NEVER) {
                Fields.putLong(data, at + HEADER_BYTES + key.length + value.length, version.expires());
            }
        }
    }

    /** Writes the version at timestamp 0. */
    public static void writeUnstamped(byte[] data, int at, VersionView version) {
        int shape = shapeOf(version.valueLength, version.expires());
        writeHeader(data, at, version.keyLength, shape, 0);
        int valueAt = at + HEADER_BYTES + version.keyLength;
        System.arraycopy(version.data, version.keyAt, data, at + HEADER_BYTES, version.keyLength);
        System.arraycopy(version.data, version.valueAt, data, valueAt, Math.max(0, version.valueLength));
        if (hasDeadline(shape)) {
            Fields.putLong(data, valueAt + version.valueLength, version.expires());
        }
    }

    public static void writeHeader(byte[] data, int at, int keyLength, int shape, long timestamp) {
        Fields.putChar(data, at, (char) keyLength);
        Fields.putInt(data, at + SHAPE_OFFSET, shape);
        stamp(data, at, timestamp);
    }

    /** Drops the value's bytes from a row with a deadline, and gives the row's new length. */
    public static int emptyExpired(byte[] data, int at) {
        long expires = expires(data, at);
        Fields.putInt(data, at + SHAPE_OFFSET, shapeOf(0, expires));
        Fields.putLong(data, keyEnd(data, at), expires);
        return bytes(data, at);
    }

    public static void stamp(byte[] data, int at, long timestamp) {
        Fields.putLong(data, at + TIMESTAMP_OFFSET, timestamp);
    }

    public static int keyLength(byte[] data, int at) {
        return Fields.getChar(data, at);
    }

    public static int shape(byte[] data, int at) {
        return Fields.getInt(data, at + SHAPE_OFFSET);
    }

    /** Negative for a delete. */
    public static int valueLength(byte[] data, int at) {
        return valueLengthOf(shape(data, at));
    }

    public static long timestamp(byte[] data, int at) {
        return Fields.getLong(data, at + TIMESTAMP_OFFSET);
    }

    /** See {@link Version#expires}. The row must be whole. */
    public static long expires(byte[] data, int at) {
        return hasDeadline(shape(data, at)) ? Fields.getLong(data, at + bytes(data, at) - Long.BYTES) : Version.NEVER;
    }

    /** Whether it has a value that has not expired by the time. The row must be whole. */
    public static boolean isLiveAt(byte[] data, int at, long time) {
        return shape(data, at) != DELETE && !Version.hasExpired(expires(data, at), time);
    }

    public static int bytes(byte[] data, int at) {
        return HEADER_BYTES + keyLength(data, at) + bytesAfterKey(shape(data, at));
    }

    public static Key key(byte[] data, int at) {
        return Key.of(Arrays.copyOfRange(data, at + HEADER_BYTES, keyEnd(data, at)));
    }

    /** The row as a version, given its key. */
    public static Version version(byte[] data, int at, Key key) {
        int length = valueLength(data, at);
        int start = keyEnd(data, at);
        return new Version(
                key,
                timestamp(data, at),
                length < 0 ? null : Arrays.copyOfRange(data, start, start + length),
                expires(data, at));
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
