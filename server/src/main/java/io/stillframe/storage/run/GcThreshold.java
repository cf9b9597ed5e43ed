package io.stillframe.storage.run;

import io.stillframe.mvcc.ExpiryGuard;
import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.storage.base.Engine;
import io.stillframe.storage.base.EngineRows;
import io.stillframe.storage.base.Table;
import java.util.concurrent.atomic.AtomicLong;

/** The timestamp below which history may be gone. Anyone reads or raises it; the {@link Catalog} saves it. */
public final class GcThreshold {
    private static final byte[] ROW = EngineRows.bookkeeping("threshold");

    private final AtomicLong current = new AtomicLong();
    private long saved;
    private volatile ExpiryGuard expiryGuard = (_, _) -> false;

    public GcThreshold(Engine.View stored) {
        byte[] bytes = stored.get(Table.SYSTEM, ROW);
        saved = bytes == null ? 0 : new ByteReader(bytes).readLong();
        current.set(saved);
    }

    public long get() {
        return current.get();
    }

    public ExpiryGuard expiryGuard() {
        return expiryGuard;
    }

    public void setExpiryGuard(ExpiryGuard guard) {
        expiryGuard = guard;
    }

    public void raise(long threshold) {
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
