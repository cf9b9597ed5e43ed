package io.stillframe.storage.read;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Pack;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Invariants;
import io.stillframe.storage.row.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns rows into {@link Pack}s, and makes sure that they are in order. */
final class Packer {
    /** Packs start small, for the sake of short scans, and grow fourfold. */
    private static final int FIRST_PACK_BYTES = 1 << 10;

    private final List<Pack> packs = new ArrayList<>();
    private final @Nullable Consumer<Pack> drain;
    private ByteWriter out = new ByteWriter(0);
    private int roomBytes = FIRST_PACK_BYTES / 4;
    private @Nullable Cursor first;
    private int versionsInPack;
    private int logicalBytesInPack;
    private boolean deadlinesInPack;
    private int versions;

    // The last key lies in the present writer.
    private int lastKeyAt;
    private int lastKeyLength;
    private long lastTimestamp;

    /** See {@link PageLimits#drain}. */
    Packer(PageLimits limits) {
        drain = limits.drain();
    }

    int versions() {
        return versions;
    }

    /** The row must be whole. */
    void add(byte[] row, int at) {

        int keyAt = at + Row.HEADER_BYTES;
        int keyLength = Row.keyLength(row, at);
        int valueLength = Row.valueLength(row, at);
        int logicalBytes = keyLength + Math.max(0, valueLength);
        long timestamp = Row.timestamp(row, at);
        int byKey = Arrays.compareUnsigned(
                row, keyAt, keyAt + keyLength, out.array(), lastKeyAt, lastKeyAt + lastKeyLength);
        Invariants.check(byKey > 0 || (byKey == 0 && timestamp > lastTimestamp), "a page's versions are in order");

        if (first == null || out.size() + logicalBytes + Pack.OVERHEAD_BYTES_MAX > roomBytes) {
            startPack(new Cursor(Row.key(row, at), timestamp), logicalBytes);
        }
        lastKeyAt = out.writeVarint(keyLength).size();
        lastKeyLength = keyLength;
        lastTimestamp = timestamp;
        out.writeRaw(row, keyAt, keyLength).writeLong(timestamp);
        long expires = Row.expires(row, at);
        if (valueLength < 0) {
            out.writeByte(ByteWriter.DELETE);
        } else {
            out.writeByte(expires == Version.NEVER ? ByteWriter.VALUE : ByteWriter.VALUE_AND_DEADLINE);
            out.writeVarint(valueLength).writeRaw(row, keyAt + keyLength, valueLength);
        }
        if (expires != Version.NEVER) {
            out.writeLong(expires);
            deadlinesInPack = true;
        }
        versions++;
        versionsInPack++;
        logicalBytesInPack += logicalBytes;
    }

    /** The position just after the last version. There must be one. */
    Cursor last() {
        return new Cursor(Key.of(Arrays.copyOfRange(out.array(), lastKeyAt, lastKeyAt + lastKeyLength)), lastTimestamp);
    }

    List<Pack> finish() {
        endPack();
        return packs;
    }

    private void startPack(Cursor firstVersion, int logicalBytes) {
        endPack();
        roomBytes = Math.min(4 * roomBytes, Pack.SHARED_BYTES_MAX);
        int bytes = Math.max(roomBytes, logicalBytes + Pack.OVERHEAD_BYTES_MAX);
        if (drain != null && !packs.isEmpty()) {
            drain.accept(packs.removeLast());
            out.clear();
        }
        if (out.size() > 0 || out.array().length < bytes) {
            out = new ByteWriter(bytes);
        }
        first = firstVersion;
        versionsInPack = 0;
        logicalBytesInPack = 0;
        deadlinesInPack = false;
    }

    private void endPack() {
        if (first != null) {
            packs.add(new Pack(out, first, last(), versionsInPack, logicalBytesInPack, deadlinesInPack));
        }
    }
}
