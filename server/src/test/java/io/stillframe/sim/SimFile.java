package io.stillframe.sim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A file's contents, and what to undo if the power fails before they are synced. */
public final class SimFile {
    /** Smaller than any real sector, so that even small writes tear. */
    private static final int SECTOR_BYTES = 32;

    /** A write that consists of real sectors tears only between them. */
    private static final int REAL_SECTOR_BYTES = 512;

    private final List<Overwritten> unsynced = new ArrayList<>();

    /** What the disk holds, by offset, where a failed sync has left other bytes in the cache. */
    private final NavigableMap<Integer, Byte> onDiskInstead = new TreeMap<>();

    private boolean losesRewrites;
    private byte[] bytes = {};
    private int size;
    private int syncedSize;

    private record Overwritten(int offset, byte[] bytes) {
        int end() {
            return offset + bytes.length;
        }

        int sectorBytes() {
            return offset % REAL_SECTOR_BYTES == 0 && end() % REAL_SECTOR_BYTES == 0 ? REAL_SECTOR_BYTES : SECTOR_BYTES;
        }
    }

    public int size() {
        return size;
    }

    /** Damages the file, as a failing disk does. */
    public void flipBit(int offset, int bit) {
        bytes[offset] ^= (byte) (1 << bit);
    }

    /** Damages the first place that holds these bytes, if there is one. */
    public void flipBitOf(byte[] content) {
        int at = indexOf(content);
        if (at >= 0) {
            flipBit(at, 0);
        }
    }

    /** Where these bytes first are, or -1. */
    public int indexOf(byte[] content) {
        return new String(bytes, 0, size, ISO_8859_1).indexOf(new String(content, ISO_8859_1));
    }

    public boolean hasUnsynced() {
        return !unsynced.isEmpty();
    }

    public int anyUnsyncedOffset(RandomGenerator random) {
        Overwritten write = unsynced.get(random.nextInt(unsynced.size()));
        return random.nextInt(write.offset(), write.end());
    }

    /** From now on, what a failed sync left out stays off the disk even if it is written and synced again. */
    public void loseRewrites() {
        losesRewrites = true;
    }

    public void truncate(int newSize) {
        Arrays.fill(bytes, newSize, size, (byte) 0);
        size = newSize;
        sync();
    }

    public ByteBuffer read(int offset, int length) {
        int from = Math.min(offset, size);
        return ByteBuffer.wrap(Arrays.copyOfRange(bytes, from, from + Math.min(length, size - from)));
    }

    public void write(int offset, ByteBuffer source) {
        int end = offset + source.remaining();
        if (end > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
        }
        unsynced.add(new Overwritten(offset, Arrays.copyOfRange(bytes, offset, end)));
        source.get(source.position(), bytes, offset, source.remaining());
        size = Math.max(size, end);
    }

    public void sync() {
        if (!losesRewrites) {
            unsynced.forEach(
                    write -> onDiskInstead.subMap(write.offset(), write.end()).clear());
        }
        unsynced.clear();
        syncedSize = size;
    }

    /** As Linux does: some of what was written never reaches the disk, but can be read, and counts as synced. */
    void failSync(RandomGenerator random) {
        double lostShare = random.nextBoolean() ? 1 : random.nextDouble();
        for (Overwritten write : unsynced) {
            for (int sector = write.offset(); sector < write.end(); sector += write.sectorBytes()) {
                if (random.nextDouble() < lostShare) {
                    strand(write, sector, Math.min(sector + write.sectorBytes(), write.end()));
                }
            }
        }
        unsynced.clear();
        syncedSize = size;
    }

    private void strand(Overwritten write, int from, int to) {
        for (int at = from; at < to; at++) {
            onDiskInstead.putIfAbsent(at, write.bytes()[at - write.offset()]);
        }
    }

    /** Drops the cached pages, unless some are waiting to be written. */
    void dropCached() {
        if (unsynced.isEmpty()) {
            onDiskInstead.forEach((at, onDisk) -> bytes[at] = onDisk);
            onDiskInstead.clear();
        }
    }

    /** Each unsynced write survives whole, not at all, or in random sectors. So does a change of size. */
    void losePower(RandomGenerator random) {
        for (Overwritten write : unsynced.reversed()) {
            double lostShare = random.nextBoolean() ? random.nextInt(2) : random.nextDouble();
            for (int at = 0; at < write.bytes().length; at += write.sectorBytes()) {
                if (random.nextDouble() < lostShare) {
                    int length = Math.min(write.sectorBytes(), write.bytes().length - at);
                    System.arraycopy(write.bytes(), at, bytes, write.offset() + at, length);
                }
            }
        }
        unsynced.clear();
        dropCached();
        truncate(random.nextBoolean() ? size : random.nextInt(syncedSize, size + 1));
    }

    SimFile copy() {
        SimFile copy = new SimFile();
        copy.bytes = bytes.clone();
        copy.size = size;
        copy.syncedSize = syncedSize;
        copy.unsynced.addAll(unsynced);
        copy.onDiskInstead.putAll(onDiskInstead);
        return copy;
    }
}
