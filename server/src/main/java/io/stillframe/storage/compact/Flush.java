package io.stillframe.storage.compact;

import io.stillframe.storage.base.Engine;
import io.stillframe.storage.base.EngineRows;
import io.stillframe.storage.base.Table;
import io.stillframe.storage.cache.LatestCache;
import io.stillframe.storage.memtable.MemtableView;
import io.stillframe.storage.memtable.SystemChange;
import io.stillframe.storage.row.Row;
import io.stillframe.storage.row.RowSource;
import io.stillframe.storage.run.Catalog;
import io.stillframe.storage.run.Edit;
import io.stillframe.storage.run.SegmentWriter;
import io.stillframe.storage.run.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Turns a frozen memtable into a run, and applies the parcels, clears and system rows that came with it. */
final class Flush {
    private final Catalog catalog;
    private final LatestCache cache;

    Flush(Catalog catalog, LatestCache cache) {
        this.catalog = catalog;
        this.cache = cache;
    }

    /** Also brings the cache up to date, which is safe while the table still stands in front of it. */
    Consumer<Edit> prepare(MemtableView table) {
        if (table.changesSpans()) {
            cache.forget(table::changesSpanOf);
        }
        catalog.recentKeys().begin(table.arrivedBefore());
        List<Slice> slices = write(table.allRows());
        SystemChange.Effect system = SystemChange.effectOf(table.system());
        return edit -> {
            edit.ingest(table.origin(), table.arrival(), table.parcels().slices());
            table.clearings().forEach(edit::clear);
            edit.addRun(table.origin(), table.arrivedBefore(), table.arrival(), slices);
            writeSystem(system, edit.writes());
        };
    }

    private List<Slice> write(RowSource rows) {
        List<Slice> slices = new ArrayList<>();
        while (rows.hasRow()) {
            SegmentWriter writer = catalog.newSegment();
            while (rows.hasRow() && !writer.endsBefore(rows)) {
                take(rows, writer);
            }
            slices.addAll(writer.finish());
        }
        return slices;
    }

    private void take(RowSource rows, SegmentWriter writer) {
        byte[] data = rows.data();
        int at = rows.at();
        writer.add(rows);
        rows.next();
        if (!rows.hasRow() || !Row.haveSameKey(data, at, rows.data(), rows.at())) {
            cache.update(data, at);
            catalog.recentKeys().add(Row.hashOfKey(data, at));
        }
    }

    private static void writeSystem(SystemChange.Effect effect, Engine.Writes writes) {
        effect.cleared().forEach(span -> writes.deleteRange(Table.SYSTEM, EngineRows.bounds(span)));
        effect.rows().forEach((key, value) -> {
            if (value == null) {
                writes.delete(Table.SYSTEM, EngineRows.of(key));
            } else {
                writes.put(Table.SYSTEM, EngineRows.of(key), value);
            }
        });
    }
}
