package io.stillframe.storage;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.Engine.Bounds;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The format of rows. Each starts with a section number and the key:
 *
 * <pre>
 * BASE    0, key                  timestamp, value
 * LOG     bucket, key, timestamp  1 and the value, or 0 for a delete
 * HEAD    0, key                  see Head
 * SYSTEM  0, key                  the caller's value
 * SYSTEM  1, name                 the store's bookkeeping
 * </pre>
 *
 * A key's zero bytes are written as 00 ff and it ends with 00 01. So no key is a prefix of another, and rows sort by
 * key whatever follows it.
 */
final class Rows {
    static final byte[] NOTHING = {};
    static final long MAIN_SECTION = 0;

    private static final long BOOKKEEPING_SECTION = 1;
    private static final int KEY_OFFSET = Long.BYTES;
    private static final int TERMINATOR_BYTES = 2;
    private static final byte[] DELETED = {0};
    private static final byte[] LIVE = {1};
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private Rows() {}

    /** The key's row in the base, head and system tables. */
    static byte[] of(Key key) {
        return encode(MAIN_SECTION, key);
    }

    static byte[] bookkeeping(String name) {
        return encode(BOOKKEEPING_SECTION, Key.of(name));
    }

    /** A log row, given the key's row from {@link #of}. */
    static byte[] inLog(long bucket, byte[] keyRow, long timestamp) {
        byte[] row = Arrays.copyOf(keyRow, keyRow.length + Long.BYTES);
        LONG.set(row, 0, bucket);
        LONG.set(row, keyRow.length, timestamp);
        return row;
    }

    static Bounds bounds(long section, Span span) {
        byte[] end = span.end().isEmpty() ? bytesOf(section + 1) : encode(section, span.end());
        return new Bounds(encode(section, span.start()), end);
    }

    /** Every row of the sections from {@code first}, inclusive, to {@code end}, exclusive. */
    static Bounds sections(long first, long end) {
        return new Bounds(bytesOf(first), bytesOf(end));
    }

    static Key key(byte[] row) {
        int zeros = 0;
        int end = KEY_OFFSET;
        for (; row[end] != 0 || row[end + 1] != 1; end++) {
            if (row[end] == 0) {
                zeros++;
            }
        }
        if (zeros == 0) {
            return Key.of(Arrays.copyOfRange(row, KEY_OFFSET, end));
        }
        byte[] key = new byte[end - KEY_OFFSET - zeros];
        for (int from = KEY_OFFSET, to = 0; from < end; from += row[from] == 0 ? 2 : 1) {
            key[to++] = row[from];
        }
        return Key.of(key);
    }

    static long timestamp(byte[] logRow) {
        return (long) LONG.get(logRow, logRow.length - Long.BYTES);
    }

    static void putInLog(Engine.Writes writes, long bucket, byte[] keyRow, Version version) {
        byte[] row = inLog(bucket, keyRow, version.timestamp());
        byte[] value = version.value();
        writes.put(Table.LOG, row, value == null ? DELETED : LIVE, value == null ? NOTHING : value);
    }

    static Version fromLog(Key key, long timestamp, ByteBuffer stored) {
        return new Version(key, timestamp, stored.get() == DELETED[0] ? null : rest(stored));
    }

    static void putInBase(Engine.Writes writes, byte[] keyRow, long timestamp, byte[] value) {
        writes.put(Table.BASE, keyRow, bytesOf(timestamp), value);
    }

    static Version fromBase(Key key, ByteBuffer stored) {
        return new Version(key, stored.getLong(), rest(stored));
    }

    static byte[] rest(ByteBuffer buffer) {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(bytes);
        return bytes;
    }

    private static byte[] bytesOf(long number) {
        byte[] bytes = new byte[Long.BYTES];
        LONG.set(bytes, 0, number);
        return bytes;
    }

    private static byte[] encode(long section, Key key) {
        byte[] bytes = key.bytes();
        int zeros = 0;
        for (byte b : bytes) {
            zeros += b == 0 ? 1 : 0;
        }
        byte[] row = new byte[KEY_OFFSET + bytes.length + zeros + TERMINATOR_BYTES];
        LONG.set(row, 0, section);
        if (zeros == 0) {
            System.arraycopy(bytes, 0, row, KEY_OFFSET, bytes.length);
        } else {
            int to = KEY_OFFSET;
            for (byte b : bytes) {
                row[to++] = b;
                if (b == 0) {
                    row[to++] = (byte) 0xff;
                }
            }
        }
        row[row.length - 1] = 1;
        return row;
    }
}
