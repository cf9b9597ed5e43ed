package io.stillframe.backup.api;

import io.stillframe.mvcc.VersionView;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Limits;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** An imported row on its way to a node: the lengths of its key and value, its deadline, the key and the value. */
public final class RowFormat {
    private static final int VALUE_LENGTH_AT = Integer.BYTES;
    private static final int EXPIRES_AT = VALUE_LENGTH_AT + Integer.BYTES;
    public static final int HEADER_BYTES = EXPIRES_AT + Long.BYTES;

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private RowFormat() {}

    public static void write(ByteWriter out, byte[] key, byte[] value, long expires) {
        out.writeLong(((long) key.length << Integer.SIZE) | value.length).writeLong(expires);
        out.writeRaw(key, 0, key.length).writeRaw(value, 0, value.length);
    }

    public static int keyLength(byte[] rows, int at) {
        return (int) INTS.get(rows, at);
    }

    /** Of the whole row. */
    public static int length(byte[] rows, int at) {
        return HEADER_BYTES + keyLength(rows, at) + valueLength(rows, at);
    }

    /** Has the view show the row. It reads only the header, and checks nothing. */
    public static void show(byte[] rows, int at, VersionView view) {
        view.setKey(rows, at + HEADER_BYTES, keyLength(rows, at));
        view.setRest(0, view.keyAt + view.keyLength, valueLength(rows, at), (long) LONGS.get(rows, at + EXPIRES_AT));
    }

    /** Whether a whole row starts there, of sizes that a client could have written. */
    public static boolean isValid(byte[] rows, int at) {
        if (rows.length - at < HEADER_BYTES) {
            return false;
        }
        int key = keyLength(rows, at);
        int value = valueLength(rows, at);
        return key > 0
                && key <= Limits.KEY_BYTES_MAX
                && value >= 0
                && value <= Limits.VALUE_BYTES_MAX
                && length(rows, at) <= rows.length - at;
    }

    private static int valueLength(byte[] rows, int at) {
        return (int) INTS.get(rows, at + VALUE_LENGTH_AT);
    }
}
