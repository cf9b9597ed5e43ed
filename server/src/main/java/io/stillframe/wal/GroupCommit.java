package io.stillframe.wal;

import io.stillframe.runtime.Loop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Gathers records into batches, and keeps at most one batch on its way to the disk. Any strand adds records, and the log's
 * own starts and ends batches. Its lock also guards the segments.
 */
final class GroupCommit {

    /** So long after a change at most, the log stores the parity that covers it. */
    private static final Duration PARITY_DELAY = Duration.ofSeconds(1);

    private final Loop loop;
    private final Loop strand;
    private final LogThreads threads;
    private final LogSegments segments;
    private final SyncedEnd syncedEnd;
    private final Listener listener;
    private final BatchBuffer buffer = new BatchBuffer();
    private final ParitySums parity = new ParitySums();
    private List<LogRecord> pending = new ArrayList<>();
    private int pendingBytes = BatchHeader.BYTES;
    private List<Runnable> waiting = new ArrayList<>();
    private long pendingLocation;
    private long durableEnd;
    private long changes;
    private long durableChanges;
    private long keptFrom;
    private BooleanSupplier copyAllowed = () -> false;
    private boolean keepsParity;
    private boolean headerWanted;
    private boolean busy;
    private boolean parityScheduled;
    private boolean parityDue;

    /** Hears of each batch. */
    interface Listener {
        /** The last chance to add records. */
        void beforeBatch();

        void afterBatch();
    }

    GroupCommit(
            Loop loop,
            Loop strand,
            LogThreads threads,
            LogSegments segments,
            SyncedEnd syncedEnd,
            Recovery.Result found,
            Listener listener) {
        this.loop = loop;
        this.strand = strand;
        this.threads = threads;
        this.segments = segments;
        this.syncedEnd = syncedEnd;
        this.listener = listener;
        pendingLocation = found.end();
        durableEnd = found.end();
        changes = found.changes();
        durableChanges = found.changes();
        keptFrom = found.keptFrom();
    }

    /** Adds a change that a range made, and returns its location. */
    synchronized long addChange(LogRecord record) {
        changes++;
        return add(record);
    }

    synchronized void addEmptyChanges(long count) {
        changes += count;
        headerWanted = true;
    }

    /** Adds a record of the log's own, and returns its location. */
    synchronized long add(LogRecord record) {
        long location = pendingLocation + pendingBytes;
        pendingBytes = Math.addExact(pendingBytes, record.storedBytes());
        pending.add(record);
        return location;
    }

    /** Has the next batch say that nothing before this location is needed. */
    synchronized void keepFrom(long location) {
        keptFrom = Math.max(keptFrom, location);
        headerWanted = true;
    }

    void sync(Runnable whenDurable) {
        syncOnStrand(() -> loop.dispatch(whenDurable));
    }

    synchronized void syncOnStrand(Runnable whenDurable) {
        waiting.add(whenDurable);
        if (!busy) {
            busy = true;
            // Tasks that are already queued on the loop get to share the batch.
            strand.execute(this::startBatch);
        }
    }

    synchronized void keepParity() {
        keepsParity = true;
    }

    synchronized void keepCopyOnce(BooleanSupplier allowed) {
        copyAllowed = allowed;
    }

    synchronized long durableChanges() {
        return durableChanges;
    }

    synchronized long durableEnd() {
        return durableEnd;
    }

    /** The location after the last record added. */
    synchronized long end() {
        return hasRecords() ? pendingLocation + pendingBytes : pendingLocation;
    }

    private boolean hasRecords() {
        return !pending.isEmpty();
    }

    private void startBatch() {
        List<Runnable> callbacks;
        synchronized (this) {
            callbacks = waiting;
            waiting = new ArrayList<>();
            listener.beforeBatch();
            if (hasRecords()) {
                scheduleParity();
            }
            boolean needed = hasRecords() || headerWanted;
            if (needed || parityDue) {
                headerWanted = false;
                if (parityDue) {
                    parity.endStretch();
                }
                parity.takeFinished(this::add);
                write(callbacks, needed);
                return;
            }
        }
        finish(callbacks);
    }

    /** A batch that holds only parity is not needed, so its loss is no damage. */
    private void write(List<Runnable> callbacks, boolean needed) {
        List<LogRecord> records = pending;
        int bytes = pendingBytes;
        long location = pendingLocation;
        long batchChanges = changes;
        long batchKeptFrom = keptFrom;
        pending = new ArrayList<>(records.size());
        pendingBytes = BatchHeader.BYTES;
        pendingLocation += bytes;
        parityDue = false;
        boolean summed = keepsParity;
        boolean copied = copyAllowed.getAsBoolean();
        LogSegment segment = segments.forBatch(location, bytes);
        threads.write(() -> {
            ByteBuffer batch = buffer.fill(records, bytes);
            segment.seal(batch, location, batchChanges, batchKeptFrom);
            if (copied) {
                syncedEnd.keepCopy(location);
            }
            syncedEnd.write(segment, location, batch, needed);
            if (summed) {
                parity.add(segment, location, batch);
            }
            return () -> onWritten(batchChanges, callbacks);
        });
    }

    private void onWritten(long batchChanges, List<Runnable> callbacks) {
        synchronized (this) {
            durableEnd = pendingLocation;
            durableChanges = batchChanges;
        }
        listener.afterBatch();
        finish(callbacks);
    }

    private void finish(List<Runnable> callbacks) {
        callbacks.forEach(Runnable::run);
        synchronized (this) {
            busy = !waiting.isEmpty();
            if (busy) {
                strand.execute(this::startBatch);
            }
        }
    }

    private void scheduleParity() {
        if (!parityScheduled) {
            parityScheduled = true;
            strand.schedule(PARITY_DELAY, this::storeParity);
        }
    }

    private synchronized void storeParity() {
        parityScheduled = false;
        parityDue = true;
        syncOnStrand(() -> {});
    }
}
