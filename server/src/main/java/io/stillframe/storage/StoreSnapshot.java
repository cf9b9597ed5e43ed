package io.stillframe.storage;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.ReversePage;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.storage.base.Engine;
import io.stillframe.storage.base.EngineRows;
import io.stillframe.storage.base.Table;
import io.stillframe.storage.copy.SpanCopy;
import io.stillframe.storage.memtable.Memtable;
import io.stillframe.storage.memtable.MemtableView;
import io.stillframe.storage.memtable.SystemChange;
import io.stillframe.storage.read.CurrentLayers;
import io.stillframe.storage.read.Demand;
import io.stillframe.storage.read.Layers;
import io.stillframe.storage.read.PageReader;
import io.stillframe.storage.read.ReverseReader;
import io.stillframe.storage.run.GcThreshold;
import io.stillframe.storage.run.StoreSizes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Pinned layers, and the threshold that they satisfy. */
final class StoreSnapshot implements Store.Snapshot {
    private final Layers layers;
    private final long gcThreshold;
    private final Demand demand;
    private final StoreSizes sizes;
    private volatile boolean closed;

    /** Pins first and reads the threshold afterwards. The other way round, GC could run in between. */
    StoreSnapshot(CurrentLayers current, GcThreshold threshold, Demand demand, StoreSizes sizes) {
        this.sizes = sizes;
        this.demand = demand;
        this.layers = current.pin();
        this.gcThreshold = threshold.get();
    }

    @Override
    public List<Memtable> memtables() {
        return layers.recent().stream().map(MemtableView::table).toList();
    }

    @Override
    public long gcThreshold() {
        return gcThreshold;
    }

    @Override
    public Version get(Key key, long asOf) {
        checkRetained(asOf);
        return layers().find(key, asOf);
    }

    @Override
    public Page read(Cursor cursor, Key end, Selection selection, PageLimits limits) {
        checkRetained(selection.from());
        if (!new Span(cursor.key(), end).endsAfter(cursor.key())) {
            return new Page(List.of(), null, 0);
        }
        if (PageReader.isForeground(selection, limits)) {
            demand.onScan();
        }
        return PageReader.read(layers(), cursor, end, selection, limits);
    }

    @Override
    public ReversePage readBackwards(Span span, long asOf, PageLimits limits) {
        checkRetained(asOf);
        if (PageReader.isForeground(Selection.stateAt(asOf), limits)) {
            demand.onScan();
        }
        return ReverseReader.read(layers(), span, asOf, limits);
    }

    @Override
    public SpanCopy copy(Span span, PageLimits limits) {
        return new SpanCopy(layers(), span, sizes, limits);
    }

    @Override
    public void forEachSystem(Span span, BiConsumer<Key, byte[]> action) {
        if (!span.endsAfter(span.start())) {
            return;
        }
        List<@Nullable SystemChange> changes = new ArrayList<>();
        layers().recent().forEach(table -> changes.add(table.system()));
        SystemChange.Effect recent = SystemChange.effectOf(changes, span);
        BiConsumer<Key, byte @Nullable []> unlessDeleted = (key, value) -> {
            if (value != null) {
                action.accept(key, value);
            }
        };
        // The stored rows pass one at a time, since together they may not fit in the heap.
        Key from = span.start();
        Engine.Bounds bounds = EngineRows.bounds(span);
        try (Engine.Scanner rows = layers().stored().engine().scan(Table.SYSTEM, bounds)) {
            for (byte[] row = rows.seekAtOrAfter(bounds.start()); row != null; row = rows.next()) {
                Key key = EngineRows.key(row);
                recent.rows().subMap(from, key).forEach(unlessDeleted);
                from = key;
                if (!recent.overrides(key)) {
                    action.accept(key, rows.takeValue());
                }
            }
        }
        recent.rows().tailMap(from).forEach(unlessDeleted);
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            layers.close();
        }
    }

    boolean isClosed() {
        return closed;
    }

    private Layers layers() {
        if (closed) {
            throw new IllegalStateException("The snapshot is closed.");
        }
        return layers;
    }

    private void checkRetained(long timestamp) {
        if (timestamp < gcThreshold) {
            throw new StillframeException(
                    ErrorCode.TOOOLD,
                    "Timestamp " + timestamp + " is older than the retained history, which starts at " + gcThreshold
                            + ". Use a later timestamp, or raise history.retention to keep more from now on.");
        }
    }
}
