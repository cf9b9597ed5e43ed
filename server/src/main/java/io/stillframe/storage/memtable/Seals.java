package io.stillframe.storage.memtable;

import io.stillframe.runtime.Invariants;
import io.stillframe.storage.row.Fields;
import io.stillframe.storage.row.Row;
import java.util.zip.CRC32C;

/**
 * The checksums before each row of a memtable. A row that has changed in memory stops the node before it is served or flushed, and
 * the restart applies the log again. The header has a check of its own, so that passing over a row costs little.
 */
final class Seals {
    /** The row's checksum, its header's, and the address of its key's previous row. */
    static final int BYTES = 3 * Integer.BYTES;

    private static final int HEADER_CHECK_BEFORE = 2 * Integer.BYTES;
    private static final int LINK_BEFORE = Integer.BYTES;

    private Seals() {}

    static void put(byte[] data, int at, int previous) {
        Fields.putInt(data, at - LINK_BEFORE, previous);
        Fields.putInt(data, at - HEADER_CHECK_BEFORE, ofHeader(data, at));
        Fields.putInt(data, at - BYTES, checksum(data, at, Row.bytes(data, at)));
    }

    static int previous(byte[] data, int at) {
        checkHeader(data, at);
        return Fields.getInt(data, at - LINK_BEFORE);
    }

    static void check(Arena arena, int address) {
        byte[] data = arena.data(address);
        int at = Arena.offset(address);
        checkHeader(data, at);
        require(Fields.getInt(data, at - BYTES) == checksum(data, at, Row.bytes(data, at)));
    }

    /** Checks where a binary search has ended. If a changed row has misled it, that row is on one side of this place. */
    static void checkAround(Arena arena, int[] sorted, int place) {
        for (int index = Math.max(0, place - 1); index <= place && index < sorted.length; index++) {
            check(arena, sorted[index]);
        }
    }

    static boolean hasEvenParity(long bits) {
        return Long.bitCount(bits) % 2 == 0;
    }

    static void require(boolean unchanged) {
        Invariants.check(unchanged, "an unflushed row does not change. Check this machine's memory");
    }

    static int checksum(byte[] data, int from, int length) {
        CRC32C crc = new CRC32C();
        crc.update(data, from, length);
        return (int) crc.getValue();
    }

    static void checkHeader(byte[] data, int at) {
        require(Fields.getInt(data, at - HEADER_CHECK_BEFORE) == ofHeader(data, at));
    }

    private static int ofHeader(byte[] data, int at) {
        int lengths = Row.keyLength(data, at) * 31 + Row.shape(data, at);
        return (lengths * 31 + Long.hashCode(Row.timestamp(data, at))) * 31 + Fields.getInt(data, at - LINK_BEFORE);
    }
}
