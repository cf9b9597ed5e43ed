package io.stillframe.storage.read;

import io.stillframe.protocol.Version;
import io.stillframe.storage.memtable.Change;
import io.stillframe.storage.memtable.FreezePolicy;
import io.stillframe.storage.memtable.MemtableView;
import io.stillframe.storage.memtable.OpenMemtable;
import io.stillframe.storage.row.Clearing;
import io.stillframe.storage.run.GcThreshold;
import io.stillframe.storage.run.Run;
import io.stillframe.storage.run.Slice;
import io.stillframe.storage.run.Stored;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Publishes the store's {@link Layers}. The writer adds batches at their new end, and {@code Maintenance} replaces
 * their old end. Nothing that holds this lock waits for the disk, and readers never take it.
 */
public final class CurrentLayers {
    private final long tableBytes;
    private final FreezePolicy policy;
    private final GcThreshold threshold;
    private OpenMemtable open = new OpenMemtable();

    /** The highest timestamp written since the store was opened. */
    private long now;

    private volatile Layers layers;

    public CurrentLayers(Stored stored, long tableBytes, FreezePolicy policy, GcThreshold threshold) {
        this.tableBytes = tableBytes;
        this.policy = policy;
        this.threshold = threshold;
        this.layers = new Layers(open.present(), List.of(), stored, new DeadSpans());
    }

    /** Only the memtables of these may be read. */
    public Layers layers() {
        return layers;
    }

    /** The caller closes them. */
    public Layers pin() {
        while (true) {
            Layers present = layers;
            if (present.stored().tryPin()) {
                return present;
            }
            if (layers == present) {
                throw new IllegalStateException("The store is closed.");
            }
        }
    }

    /** Returns whether it froze a table to make way for the batch. */
    public synchronized boolean commit(List<Change> changes, List<Slice> ingested, long newestTimestamp) {
        boolean froze = makeWay(Math.max(now, newestTimestamp), ingested);
        ingested.forEach(open::ingest);
        DeadSpans deadSpans = layers.deadSpans();
        for (Change change : changes) {
            switch (change) {
                case Change.Put(Version version) -> open.put(version);
                case Change.Clear(Clearing clearing) -> {
                    open.clear(clearing);
                    deadSpans = clearing.takesAll() ? deadSpans : new DeadSpans();
                }
                case Change.ToSystem toSystem -> open.change(toSystem);
                case Change.RaiseThreshold(long raised) -> threshold.raise(raised);
            }
        }
        layers = new Layers(open.present(), layers.frozen(), layers.stored(), deadSpans);
        return froze;
    }

    /** Ends the open table, if it holds anything and meets the condition. Returns whether it did. */
    public synchronized boolean freezeIf(Predicate<MemtableView> condition) {
        boolean ends = !layers.open().isEmpty() && condition.test(layers.open());
        if (ends) {
            freeze();
        }
        return ends;
    }

    /** Replaces what is stored, which now includes this many of the oldest frozen tables. */
    public synchronized void install(Stored stored, int tablesFlushed) {
        List<MemtableView> frozen = layers.frozen();
        layers = new Layers(
                layers.open(),
                List.copyOf(frozen.subList(0, frozen.size() - tablesFlushed)),
                stored,
                layers.deadSpans());
    }

    private boolean makeWay(long batchTime, List<Slice> ingested) {
        boolean backup = policy.takeBackupHint();
        boolean ends = open.isFull(tableBytes)
                || ingested.stream().anyMatch(open::isInTheWayOf)
                || (open.hasRows() && policy.shouldFreeze(open, now, batchTime, backup));
        if (ends) {
            freeze();
        }
        if (backup || !open.hasRows()) {
            long openedAt = open.hasRows() ? open.origin().openedAt() : batchTime;
            open.setOrigin(new Run.Origin(openedAt, backup || open.origin().followsBackup()));
        }
        now = batchTime;
        return ends;
    }

    private void freeze() {
        List<MemtableView> frozen = Stream.concat(Stream.of(layers.open()), layers.frozen().stream())
                .toList();
        open = open.successor();
        layers = new Layers(open.present(), frozen, layers.stored(), layers.deadSpans());
    }
}
