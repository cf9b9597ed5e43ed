package io.stillframe.storage;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import java.util.concurrent.atomic.AtomicLong;

/** The timestamp below which history may be gone. Anyone reads or raises it; the {@link Catalog} saves it. */
final class GcThreshold {
    private static final byte[] ROW = Rows.bookkeeping("threshold");

    private final AtomicLong current = new AtomicLong();
    private long saved;

    GcThreshold(Engine.View stored) {
        byte[] bytes = stored.get(Table.SYSTEM, ROW);
        saved = bytes == null ? 0 : new ByteReader(bytes).readLong();
        current.set(saved);
    }

    long get() {
        return current.get();
    }

    void raise(long threshold) {
        current.accumulateAndGet(threshold, Math::max);
    }

    /** Every write includes this, so none that drops history can outlive the threshold that allowed it. */
    void save(Engine.Writes writes) {
        long threshold = get();
        if (threshold != saved) {
            writes.put(
                    Table.SYSTEM,
                    ROW,
                    new ByteWriter(Long.BYTES).writeLong(threshold).toBytes());
            saved = threshold;
        }
    }
}
