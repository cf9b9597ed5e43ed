package io.stillframe.wal;

/** Where a run of consecutive entries is stored, at eight bytes an entry. */
final class Locations {
    /** No record starts at 0. Recovery leaves gaps until it meets the entries that were carried forward. */
    static final long UNKNOWN = 0;

    private static final long[] NONE = {};

    /** Entry {@code first + i} is in slot {@code head + i}. */
    private long[] slots = NONE;

    private int head;
    private int count;
    private long first;

    boolean isEmpty() {
        return count == 0;
    }

    long last() {
        return first + count - 1;
    }

    long get(long index) {
        return index < first || index > last() ? UNKNOWN : slots[head + (int) (index - first)];
    }

    void put(long index, long location) {
        if (count == 0) {
            first = index;
        }
        if (index < first) {
            int added = Math.toIntExact(first - index);
            reallocate(added, count + added);
            first = index;
            count += added;
        } else if (index > last()) {
            growTo(Math.toIntExact(index - first + 1));
        }
        slots[head + (int) (index - first)] = location;
    }

    void dropFrom(long index) {
        count = Math.clamp(index - first, 0, count);
    }

    void dropThrough(long index) {
        int dropped = Math.clamp(index - first + 1, 0, count);
        head += dropped;
        first += dropped;
        count -= dropped;
        if (count < slots.length / 4) {
            reallocate(0, count);
        }
    }

    private void growTo(int newCount) {
        if (head + newCount > slots.length) {
            reallocate(0, newCount + newCount / 2);
        }
        while (count < newCount) {
            slots[head + count++] = UNKNOWN;
        }
    }

    private void reallocate(int roomInFront, int capacity) {
        long[] larger = capacity == 0 ? NONE : new long[capacity];
        System.arraycopy(slots, head, larger, roomInFront, count);
        slots = larger;
        head = 0;
    }
}
