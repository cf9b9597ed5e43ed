package io.stillframe.workload;

import java.util.Arrays;

/**
 * The newest version that any thread has been told of, for about the last million keys written. A key's slot is
 * decided by its hash, and a newer write takes it over, so memory is fixed and the hot keys are nearly always known.
 */
final class Acknowledged {
    private static final int SLOTS = 1 << 20;
    private static final int LOCKS = 1 << 10;
    private static final int LONGS_PER_SLOT = 3;

    /** A key's number, its timestamp and its write's id, for each slot. */
    private final long[] slots = new long[SLOTS * LONGS_PER_SLOT];

    private final Object[] locks = new Object[LOCKS];

    /** One version of a key. */
    record Known(long timestamp, long writeId) {
        static final Known NOTHING = new Known(Driver.NO_TIMESTAMP, Values.LOADED);
    }

    Acknowledged() {
        Arrays.setAll(locks, _ -> new Object());
    }

    Known newest(long keyNumber) {
        int slot = slotOf(keyNumber);
        int at = slot * LONGS_PER_SLOT;
        synchronized (locks[slot % LOCKS]) {
            return slots[at] == keyNumber ? new Known(slots[at + 1], slots[at + 2]) : Known.NOTHING;
        }
    }

    void onWritten(long keyNumber, long timestamp, long writeId) {
        raise(keyNumber, timestamp, writeId, true);
    }

    /** Once a read has seen a version, such as another process's, no later read may see an older one. */
    void onRead(long keyNumber, long timestamp, long writeId) {
        raise(keyNumber, timestamp, writeId, false);
    }

    private void raise(long keyNumber, long timestamp, long writeId, boolean mayEvict) {
        int slot = slotOf(keyNumber);
        int at = slot * LONGS_PER_SLOT;
        synchronized (locks[slot % LOCKS]) {
            boolean takes = slots[at] == keyNumber
                    ? timestamp > slots[at + 1]
                    : mayEvict || slots[at + 1] == Driver.NO_TIMESTAMP;
            if (takes) {
                slots[at] = keyNumber;
                slots[at + 1] = timestamp;
                slots[at + 2] = writeId;
            }
        }
    }

    private static int slotOf(long keyNumber) {
        return (int) Values.hash(keyNumber) & (SLOTS - 1);
    }
}
