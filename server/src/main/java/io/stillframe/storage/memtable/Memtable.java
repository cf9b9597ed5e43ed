package io.stillframe.storage.memtable;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.storage.row.Row;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * MemtableView versions in the order of their arrival, with a hash index. A write costs one copy and one probe; sorting is
 * left until somebody needs it. One thread adds, and any thread reads the part that a {@link MemtableView} shows it.
 *
 * <p>Each row is preceded by its {@link Seals}, with the address of its key's previous row. No row has the address 0.
 */
public final class Memtable {
    public static final int NONE = 0;

    private static final int SLOTS_MIN = 16;

    /** By chance, about one key in ten billion lies further from its home. Keys can also be chosen to share one. */
    private static final int PROBES_MAX = 128;

    private static final int NO_SLOT = -1;

    private final Arena arena = new Arena();
    private final Arrivals arrivals = new Arrivals(arena);
    private final SortedPieces pieces = new SortedPieces(arena, arrivals);

    /** Open addressing, at most half full. A slot is a key's {@linkplain #tagOf tag}, and its newest row's address. */
    private volatile AtomicLongArray slots;

    /** The newest rows of the keys that found no slot. They stay here, and this overrules the slots. */
    private final Map<Key, Integer> crowdedOut = new ConcurrentSkipListMap<>();

    private volatile int[] addresses;
    private int rows;
    private int keys;

    /** Growing the index holds up the writer, so a table starts with room for as many keys as it will likely get. */
    Memtable(int expectedKeys) {
        slots = new AtomicLongArray(Math.max(SLOTS_MIN, Integer.highestOneBit(expectedKeys) * 4));
        addresses = new int[slots.length() / 2];
    }

    public void add(Version version) {
        Key key = version.key();
        long hash = Row.hash(key);
        int crowdedAddress = crowdedAddressOf(key);
        int slot = crowdedAddress == NONE ? slotOf(slots, key, hash) : NO_SLOT;
        int previous = slot == NO_SLOT ? crowdedAddress : (int) slots.getPlain(slot);
        int address = arena.allocate(Seals.BYTES, Row.bytesOf(version));
        Row.write(arena.data(address), Arena.offset(address), version);
        Seals.put(arena.data(address), Arena.offset(address), previous);
        if (rows == addresses.length) {
            addresses = Arrays.copyOf(addresses, 2 * rows);
        }
        addresses[rows++] = address;
        if (slot == NO_SLOT) {
            crowdedOut.put(key, address);
        } else {
            slots.setRelease(slot, (tagOf(hash) << Integer.SIZE) | address);
        }
        if (previous == NONE && ++keys > slots.length() / 2) {
            grow();
        }
    }

    /** The address of the key's newest row that is at or before both the address and the timestamp, if it has one. */
    public int find(Key key, long hash, int lastAddress, long asOf) {
        AtomicLongArray index = slots;
        // Growing can crowd a key out, so this comes after the index has been read.
        int address = crowdedAddressOf(key);
        if (address == NONE) {
            int slot = slotOf(index, key, hash);
            address = slot == NO_SLOT ? NONE : (int) index.getAcquire(slot);
        }
        // Another key may have taken the slot since it was seen to be free. All its rows are too new to be returned.
        while (address != NONE
                && (address > lastAddress || Row.timestamp(arena.data(address), Arena.offset(address)) > asOf)) {
            address = Seals.previous(arena.data(address), Arena.offset(address));
        }
        if (address != NONE) {
            Seals.check(arena, address);
        }
        return address;
    }

    /** The address of the row that arrived after this many others. */
    int address(int row) {
        return addresses[row];
    }

    /** The addresses of the first rows, as a few sorted lists. EngineRows after the timestamp may be left out. */
    List<int[]> sortedPieces(int count, long timestamp) {
        return pieces.covering(addresses, count, timestamp);
    }

    int rowsBeforeAnyAfter(long timestamp, int count) {
        return arrivals.rowsBeforeAnyAfter(timestamp, addresses, count);
    }

    int[] sorted(int count) {
        return RowSorter.sort(arena, Arrays.copyOf(addresses, count));
    }

    public long rowBytes() {
        return arena.bytes();
    }

    Arena arena() {
        return arena;
    }

    public int rows() {
        return rows;
    }

    public int keys() {
        return keys;
    }

    private int crowdedAddressOf(Key key) {
        return crowdedOut.isEmpty() ? NONE : crowdedOut.getOrDefault(key, NONE);
    }

    private int slotOf(AtomicLongArray index, Key key, long hash) {
        long tag = tagOf(hash);
        int home = home(index, hash);
        for (int probes = 0; probes < PROBES_MAX; probes++) {
            int slot = (home + probes) & (index.length() - 1);
            long entry = index.getAcquire(slot);
            Seals.require(Seals.hasEvenParity(entry));
            int address = (int) entry;
            if (address == NONE || (entry >>> Integer.SIZE == tag && hasKey(address, key))) {
                return slot;
            }
        }
        return NO_SLOT;
    }

    /** The top 31 bits of the hash, and their parity. */
    private static long tagOf(long hash) {
        long half = hash >>> Integer.SIZE;
        return half ^ (Long.bitCount(half) & 1);
    }

    /** A row whose key has changed would pass for another key's, and an older version would be served. */
    private boolean hasKey(int address, Key key) {
        Seals.checkHeader(arena.data(address), Arena.offset(address));
        boolean has = Row.hasKey(arena.data(address), Arena.offset(address), key);
        if (!has) {
            Seals.check(arena, address);
        }
        return has;
    }

    private void grow() {
        AtomicLongArray old = slots;
        AtomicLongArray grown = new AtomicLongArray(2 * old.length());
        for (int i = 0; i < old.length(); i++) {
            long entry = old.getPlain(i);
            if (entry != NONE) {
                place(entry, grown);
            }
        }
        slots = grown;
    }

    private void place(long entry, AtomicLongArray index) {
        int home = home(index, entry);
        for (int probes = 0; probes < PROBES_MAX; probes++) {
            int slot = (home + probes) & (index.length() - 1);
            if (index.getPlain(slot) == NONE) {
                index.setPlain(slot, entry);
                return;
            }
        }
        int address = (int) entry;
        Seals.check(arena, address);
        crowdedOut.put(Row.key(arena.data(address), Arena.offset(address)), address);
    }

    /** From the hash's top bits, so that growing goes through both indexes in order. */
    private static int home(AtomicLongArray index, long hash) {
        return (int) (((hash >>> Integer.SIZE) * index.length()) >>> Integer.SIZE);
    }
}
