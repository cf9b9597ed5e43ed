package io.stillframe.storage.base;

import io.stillframe.storage.row.Bytes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Builds RocksDB's serialized form of a write batch, so that a batch costs three native calls instead of one for each
 * row. That form is also the format of RocksDB's log files, which keeps it stable. A flush writes
 * megabytes, so the records are only noted until the commit, which makes one array of the right size.
 */
final class RocksWrites implements Engine.Writes {
    /** A sequence number, which RocksDB fills in, and the count of records, little-endian. */
    private static final int COUNT_OFFSET = 8;

    private static final int HEADER_BYTES = 12;
    private static final byte DELETE = 0x4;
    private static final byte PUT = 0x5;
    private static final byte DELETE_RANGE = 0xe;

    /** A delete has no value. That of the others is the header followed by the body. */
    private record Change(byte type, int family, byte[] row, byte[] header, byte[] body) {
        int bytes() {
            int valueBytes = header.length + body.length;
            return 1
                    + varintBytes(family)
                    + varintBytes(row.length)
                    + row.length
                    + (type == DELETE ? 0 : varintBytes(valueBytes) + valueBytes);
        }

        void writeTo(ByteBuffer out) {
            writeVarint(out.put(type), family);
            writeVarint(out, row.length).put(row);
            if (type != DELETE) {
                writeVarint(out, header.length + body.length).put(header).put(body);
            }
        }
    }

    private final RocksHandle handle;
    private final WriteOptions options;
    private final int[] familyIds;
    private final List<Change> changes = new ArrayList<>();

    RocksWrites(RocksHandle handle, WriteOptions options) {
        this.handle = handle;
        this.options = options;
        this.familyIds = Arrays.stream(Table.values())
                .mapToInt(table -> handle.family(table).getID())
                .toArray();
    }

    RocksWrites reset() {
        changes.clear();
        return this;
    }

    @Override
    public void put(Table table, byte[] row, byte[] header, byte[] body) {
        changes.add(new Change(PUT, familyIds[table.ordinal()], row, header, body));
    }

    @Override
    public void delete(Table table, byte[] row) {
        changes.add(new Change(DELETE, familyIds[table.ordinal()], row, Bytes.NONE, Bytes.NONE));
    }

    @Override
    public void deleteRange(Table table, Engine.Bounds bounds) {
        changes.add(new Change(DELETE_RANGE, familyIds[table.ordinal()], bounds.start(), Bytes.NONE, bounds.end()));
    }

    @Override
    public void commit() {
        int bytes = changes.stream().mapToInt(Change::bytes).reduce(HEADER_BYTES, Math::addExact);
        ByteBuffer out = ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
        out.position(COUNT_OFFSET).putInt(changes.size());
        changes.forEach(change -> change.writeTo(out));
        changes.clear();
        try (WriteBatch batch = new WriteBatch(out.array())) {
            handle.run(database -> database.write(options, batch));
        }
    }

    private static int varintBytes(int number) {
        return 1 + (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(number | 1)) / 7;
    }

    private static ByteBuffer writeVarint(ByteBuffer out, int number) {
        int rest = number;
        for (; rest >= 0x80; rest >>>= 7) {
            out.put((byte) (rest | 0x80));
        }
        return out.put((byte) rest);
    }
}
