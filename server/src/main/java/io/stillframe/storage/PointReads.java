package io.stillframe.storage;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds one version of one key. */
final class PointReads {
    private static final Engine.Bounds WHOLE_LOG = Rows.sections(0, Long.MAX_VALUE);

    private PointReads() {}

    /** The newest version, or null if a fold or a clear took it from the log between two reads of a live view. */
    static @Nullable Version latest(Engine.View view, Key key) {
        byte[] keyRow = Rows.of(key);
        byte[] head = view.get(Table.HEAD, keyRow);
        return head == null ? inBase(view, key, keyRow) : follow(view, key, Head.decode(key, ByteBuffer.wrap(head)));
    }

    static Version asOf(Engine.View snapshot, List<Bucket> buckets, Key key, long timestamp) {
        byte[] keyRow = Rows.of(key);
        byte[] head = snapshot.get(Table.HEAD, keyRow);
        if (head == null) {
            return inBase(snapshot, key, keyRow);
        }
        return asOf(snapshot, buckets, key, Head.decode(key, ByteBuffer.wrap(head)), timestamp);
    }

    static Version asOf(Engine.View snapshot, List<Bucket> buckets, Key key, Head head, long timestamp) {
        if (head.timestamp() > timestamp) {
            return search(snapshot, buckets, key, timestamp);
        }
        Version version = follow(snapshot, key, head);
        if (version == null) {
            throw new DamagedStoreException("the newest version of " + key + " is missing", null);
        }
        return version;
    }

    private static @Nullable Version follow(Engine.View view, Key key, Head head) {
        if (head.copy() != null) {
            return head.copy();
        }
        byte[] stored = view.get(Table.LOG, Rows.inLog(head.bucket(), Rows.of(key), head.timestamp()));
        return stored == null ? null : Rows.fromLog(key, head.timestamp(), ByteBuffer.wrap(stored));
    }

    /** Tries each bucket from the timestamp's own back to the oldest, and then the base. */
    private static Version search(Engine.View snapshot, List<Bucket> buckets, Key key, long timestamp) {
        byte[] keyRow = Rows.of(key);
        try (Engine.Scanner log = snapshot.scan(Table.LOG, WHOLE_LOG, Engine.Caching.FILL)) {
            for (Bucket bucket : buckets.reversed()) {
                if (bucket.first() > timestamp) {
                    continue;
                }
                byte[] row = log.seekAtOrBefore(Rows.inLog(bucket.id(), keyRow, timestamp));
                if (row != null && Arrays.compareUnsigned(row, Rows.inLog(bucket.id(), keyRow, 0)) >= 0) {
                    return Rows.fromLog(key, Rows.timestamp(row), log.value());
                }
            }
        }
        return inBase(snapshot, key, keyRow);
    }

    private static Version inBase(Engine.View view, Key key, byte[] keyRow) {
        byte[] stored = view.get(Table.BASE, keyRow);
        return stored == null ? Version.absent(key) : Rows.fromBase(key, ByteBuffer.wrap(stored));
    }
}
