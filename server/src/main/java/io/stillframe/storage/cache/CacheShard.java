package io.stillframe.storage.cache;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.storage.row.Row;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.StampedLock;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One part of the {@link LatestCache}. Entries are appended to a ring of bytes, overwriting the oldest, and found
 * through an array of longs, both outside the heap, and taken from the system only as they fill. An entry read near the end of its life, in
 * the ring or in its set, is appended again. Lookups take no lock: they copy, and then check that nothing changed meanwhile.
 * An entry can stay for months, so it has a checksum. One that fails it is dropped, and the key is read from the disk.
 */
final class CacheShard {
    private static final Logger LOG = LoggerFactory.getLogger(CacheShard.class);

    /** The index is made of sets, each eight slots, the size of a cache line. */
    private static final int SET_LONGS = 8;

    private static final int RING_BYTES_PER_SET = 1024;

    /** A slot is a 16-bit tag from the key's hash, and the entry's position in units of its alignment. */
    private static final int POSITION_BITS = 48;

    private static final int ALIGNMENT = 8;

    /** An entry is its key's length, its {@linkplain Row shape}, its timestamp, a checksum, the key, the value and any deadline. */
    private static final int SHAPE_OFFSET = 4;

    private static final int TIMESTAMP_OFFSET = 8;
    private static final int CHECKSUM_OFFSET = 16;
    private static final int HEADER_BYTES = 20;

    private static final int ENTRY_BYTES_MAX = 16 << 10;
    private static final int READ_ATTEMPTS = 32;
    private static final int NOT_FOUND = -1;

    private final StampedLock lock = new StampedLock();
    private final int sets;
    private final MemorySegment index;
    private final MemorySegment ring;
    private final int ringBytes;

    /** Positions count every byte ever appended. Those from {@code oldest} to {@code tail} are in the ring. */
    private long oldest = ALIGNMENT;

    private long tail = ALIGNMENT;

    private final AtomicLong changes = new AtomicLong();

    CacheShard(int bytes) {
        this(bytes, NativeMemory::zeroed);
    }

    CacheShard(int bytes, LongFunction<MemorySegment> zeroed) {
        sets = Math.max(1, bytes / (RING_BYTES_PER_SET + SET_LONGS * Long.BYTES));
        ringBytes = sets * RING_BYTES_PER_SET;
        index = zeroed.apply((long) sets * SET_LONGS * Long.BYTES);
        ring = zeroed.apply(ringBytes);
    }

    /** Null if the key is not here, or if the shard was too busy to tell. */
    @Nullable
    Version get(Key key, long hash) {
        for (int attempt = 0; attempt < READ_ATTEMPTS; attempt++) {
            long stamp = lock.tryOptimisticRead();
            int slot = find(key, hash);
            if (slot == NOT_FOUND) {
                return null;
            }
            long position = position(slot);
            Version version = copyOut(key, slot, offset(position), stamp);
            if (version != null) {
                if (tail - position > ringBytes - ringBytes / 4 || oldestSlot(hash) == slot) {
                    renew(slot, version, hash, stamp);
                }
                return version;
            }
            Thread.onSpinWait();
        }
        return null;
    }

    int touch(long hash) {
        return (int) index.getAtIndex(JAVA_LONG, set(hash));
    }

    /** A number that differs after any change to the key. Changes to the shard's other keys move it too. */
    long ticket() {
        return changes.get();
    }

    /** Adds a version that was read after the ticket was taken, unless it may have been overtaken since. */
    void fill(Version version, long hash, long ticket) {
        long stamp = lock.tryWriteLock();
        if (stamp == 0) {
            return;
        }
        try {
            if (changes.get() == ticket && find(version.key(), hash) == NOT_FOUND) {
                append(oldestSlot(hash), version, hash);
            }
        } finally {
            lock.unlockWrite(stamp);
        }
    }

    /** Notes a newer {@link Row}. Only a key that is already here is stored, so a follower copies nothing. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // Under the lock.
    void update(byte[] data, int at, long hash) {
        long stamp = lock.writeLock();
        try {
            changes.incrementAndGet();
            if (tail == oldest) {
                return;
            }
            Key key = Row.key(data, at);
            int slot = find(key, hash);
            if (slot == NOT_FOUND) {
                return;
            }
            Version version = Row.version(data, at, key);
            int offset = offset(position(slot));
            if (ring.get(JAVA_INT, offset + SHAPE_OFFSET) == Row.shapeOf(version)) {
                copyIn(offset, version);
            } else {
                append(slot, version, hash);
            }
        } finally {
            lock.unlockWrite(stamp);
        }
    }

    /** Visits every entry, since they have no order to find the spans by. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // Under the lock.
    void forget(Predicate<Key> isOutdated) {
        long stamp = lock.writeLock();
        try {
            changes.incrementAndGet();
            for (int slot = 0; tail > oldest && slot < sets * SET_LONGS; slot++) {
                if (position(slot) >= oldest && isOutdated.test(keyIn(slot))) {
                    index.setAtIndex(JAVA_LONG, slot, 0);
                }
            }
        } finally {
            lock.unlockWrite(stamp);
        }
    }

    private Key keyIn(int slot) {
        int offset = offset(position(slot));
        int keyStart = offset + HEADER_BYTES;
        return Key.of(copy(keyStart, ring.get(JAVA_INT, offset)));
    }

    private void renew(int slot, Version version, long hash, long readStamp) {
        long stamp = lock.tryConvertToWriteLock(readStamp);
        if (stamp != 0) {
            try {
                append(slot, version, hash);
            } finally {
                lock.unlockWrite(stamp);
            }
        }
    }

    /** Safe without the lock, though the answer then counts only once the stamp is validated. */
    private int find(Key key, long hash) {
        int set = set(hash);
        for (int slot = set; slot < set + SET_LONGS; slot++) {
            if (index.getAtIndex(JAVA_LONG, slot) >>> POSITION_BITS == tag(hash)
                    && position(slot) >= oldest
                    && holds(slot, key)) {
                return slot;
            }
        }
        return NOT_FOUND;
    }

    private boolean holds(int slot, Key key) {
        int offset = offset(position(slot));
        int keyStart = offset + HEADER_BYTES;
        int keyEnd = keyStart + key.length();
        return keyEnd <= ringBytes
                && ring.get(JAVA_INT, offset) == key.length()
                && MemorySegment.mismatch(ring, keyStart, keyEnd, MemorySegment.ofArray(key.bytes()), 0, key.length())
                        < 0;
    }

    /** Null if the shard has changed since the stamp, or the entry is damaged. */
    private @Nullable Version copyOut(Key key, int slot, int offset, long stamp) {
        if (!lock.validate(stamp)) {
            return null;
        }
        int shape = ring.get(JAVA_INT, offset + SHAPE_OFFSET);
        long timestamp = ring.get(JAVA_LONG, offset + TIMESTAMP_OFFSET);
        int checksum = ring.get(JAVA_INT, offset + CHECKSUM_OFFSET);
        if (!lock.validate(stamp)) {
            return null;
        }
        int start = offset + HEADER_BYTES + key.length();
        int length = Row.valueLengthOf(shape);
        if (length > ringBytes - start - (Row.hasDeadline(shape) ? Long.BYTES : 0) || length < -1) {
            drop(slot, stamp);
            return null;
        }
        long expires = Row.hasDeadline(shape) ? ring.get(JAVA_LONG_UNALIGNED, start + length) : Version.NEVER;
        byte[] value = length < 0 ? null : copy(start, length);
        if (checksum != checksumOf(key, shape, timestamp, value, expires)) {
            drop(slot, stamp);
            return null;
        }
        return lock.validate(stamp) ? new Version(key, timestamp, value, expires) : null;
    }

    /** Does nothing if the shard has changed since the stamp. */
    private void drop(int slot, long readStamp) {
        long stamp = lock.tryConvertToWriteLock(readStamp);
        if (stamp != 0) {
            index.setAtIndex(JAVA_LONG, slot, 0);
            lock.unlockWrite(stamp);
            LOG.warn(
                    "A cached value has changed in memory, and is read from the disk again. Check this machine's memory");
        }
    }

    private static int checksumOf(Key key, int shape, long timestamp, byte @Nullable [] value, long expires) {
        CRC32C crc = new CRC32C();
        crc.update(key.bytes());
        if (value != null) {
            crc.update(value);
        }
        return (((int) crc.getValue() * 31 + shape) * 31 + Long.hashCode(timestamp)) * 31 + Long.hashCode(expires);
    }

    private void append(int slot, Version version, long hash) {
        int bytes = Math.ceilDiv(HEADER_BYTES + Row.bytesOf(version) - Row.HEADER_BYTES, ALIGNMENT) * ALIGNMENT;
        if (bytes > Math.min(ENTRY_BYTES_MAX, ringBytes / 4)) {
            index.setAtIndex(JAVA_LONG, slot, 0);
            return;
        }
        int room = ringBytes - offset(tail);
        long position = bytes <= room ? tail : tail + room;
        tail = position + bytes;
        oldest = Math.max(oldest, tail - ringBytes);
        copyIn(offset(position), version);
        index.setAtIndex(JAVA_LONG, slot, (tag(hash) << POSITION_BITS) | (position / ALIGNMENT));
    }

    private void copyIn(int offset, Version version) {
        byte[] key = version.key().bytes();
        byte[] value = version.value();
        ring.set(JAVA_INT, offset, key.length);
        ring.set(JAVA_INT, offset + SHAPE_OFFSET, Row.shapeOf(version));
        ring.set(JAVA_LONG, offset + TIMESTAMP_OFFSET, version.timestamp());
        ring.set(
                JAVA_INT,
                offset + CHECKSUM_OFFSET,
                checksumOf(version.key(), Row.shapeOf(version), version.timestamp(), value, version.expires()));
        MemorySegment.copy(key, 0, ring, JAVA_BYTE, offset + HEADER_BYTES, key.length);
        if (value != null) {
            MemorySegment.copy(value, 0, ring, JAVA_BYTE, offset + HEADER_BYTES + key.length, value.length);
            if (version.expires() != Version.NEVER) {
                ring.set(JAVA_LONG_UNALIGNED, offset + HEADER_BYTES + key.length + value.length, version.expires());
            }
        }
    }

    private byte[] copy(int start, int length) {
        byte[] bytes = new byte[length];
        MemorySegment.copy(ring, JAVA_BYTE, start, bytes, 0, length);
        return bytes;
    }

    private int oldestSlot(long hash) {
        int set = set(hash);
        int best = set;
        for (int slot = best + 1; slot < set + SET_LONGS; slot++) {
            if (position(slot) < position(best)) {
                best = slot;
            }
        }
        return best;
    }

    private long position(int slot) {
        return (index.getAtIndex(JAVA_LONG, slot) & ((1L << POSITION_BITS) - 1)) * ALIGNMENT;
    }

    private int offset(long position) {
        return (int) (position % ringBytes);
    }

    private int set(long hash) {
        return (int) (((hash >>> 32) * sets) >>> 32) * SET_LONGS;
    }

    private static long tag(long hash) {
        return (hash >>> 16) & 0xffff;
    }
}
