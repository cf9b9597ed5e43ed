package io.stillframe.storage;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A row of the head table: the timestamp and bucket of a key's newest version. A delete or a short value is copied
 * here too, which saves a reader the second lookup.
 */
record Head(long timestamp, long bucket, @Nullable Version copy) {
    private static final int COPIED_BYTES_MAX = 32;
    private static final int HEADER_BYTES = 2 * Long.BYTES + 1;
    private static final byte DELETED = 0;
    private static final byte COPIED = 1;
    private static final byte ONLY_IN_LOG = 2;

    static void put(Engine.Writes writes, byte[] keyRow, long bucket, Version version) {
        byte[] value = version.value();
        byte kind = value == null ? DELETED : value.length <= COPIED_BYTES_MAX ? COPIED : ONLY_IN_LOG;
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        header.putLong(version.timestamp()).putLong(bucket).put(kind);
        writes.put(Table.HEAD, keyRow, header.array(), value != null && kind == COPIED ? value : Rows.NOTHING);
    }

    static Head decode(Key key, ByteBuffer stored) {
        long timestamp = stored.getLong();
        long bucket = stored.getLong();
        Version copy = switch (stored.get()) {
            case DELETED -> new Version(key, timestamp, null);
            case COPIED -> new Version(key, timestamp, Rows.rest(stored));
            default -> null;
        };
        return new Head(timestamp, bucket, copy);
    }

    static boolean pointsAt(@Nullable ByteBuffer stored, long timestamp) {
        return stored != null && stored.getLong() == timestamp;
    }
}
