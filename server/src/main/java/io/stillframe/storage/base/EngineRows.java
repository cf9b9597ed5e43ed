package io.stillframe.storage.base;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.storage.base.Engine.Bounds;
import io.stillframe.storage.row.Bytes;
import io.stillframe.storage.row.Row;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The format of the engine's rows. Each is named by a section and a key:
 *
 * <pre>
 * BASE    0, key   timestamp, value (only written by releases up to 0.3.0)
 * SYSTEM  0, key   the caller's value
 * SYSTEM  1, name  the store's bookkeeping
 * SYSTEM  2, name  a slice: see CatalogRows
 * </pre>
 */
public final class EngineRows {

    private static final byte MAIN_SECTION = 0;
    private static final byte BOOKKEEPING_SECTION = 1;
    private static final byte SLICE_SECTION = 2;

    public static final Bounds SLICES = new Bounds(new byte[] {SLICE_SECTION}, new byte[] {SLICE_SECTION + 1});

    private EngineRows() {}

    /** The key's row in the base or the system table. */
    public static byte[] of(Key key) {
        return encode(MAIN_SECTION, key.bytes());
    }

    public static byte[] bookkeeping(String name) {
        return encode(BOOKKEEPING_SECTION, Key.of(name).bytes());
    }

    public static byte[] ofSlice(byte[] name) {
        return encode(SLICE_SECTION, name);
    }

    public static Bounds bounds(Span span) {
        return new Bounds(of(span.start()), span.end().isEmpty() ? new byte[] {MAIN_SECTION + 1} : of(span.end()));
    }

    public static Key key(byte[] row) {
        return Key.of(Arrays.copyOfRange(row, 1, row.length));
    }

    /** Replaces what is in the buffer with the version as a {@link Row}. */
    public static void copyFromBase(byte[] name, ByteBuffer stored, Bytes into) {
        long timestamp = stored.getLong();
        int keyLength = name.length - 1;
        int valueLength = stored.remaining();
        into.truncate(0);
        into.extend(Row.HEADER_BYTES + keyLength + valueLength);
        Row.writeHeader(into.array(), 0, keyLength, valueLength, timestamp);
        System.arraycopy(name, 1, into.array(), Row.HEADER_BYTES, keyLength);
        stored.get(into.array(), Row.HEADER_BYTES + keyLength, valueLength);
    }

    public static byte[] rest(ByteBuffer buffer) {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(bytes);
        return bytes;
    }

    private static byte[] encode(byte section, byte[] name) {
        byte[] row = new byte[1 + name.length];
        row[0] = section;
        System.arraycopy(name, 0, row, 1, name.length);
        return row;
    }
}
