package io.stillframe.storage;

import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.List;

/** Turns a frozen memory table into a run, and applies the parcels, clears and system rows that came with it. */
final class Drain {
    private final Catalog catalog;
    private final LatestCache cache;
    private final Runnable giveWay;

    Drain(Catalog catalog, LatestCache cache, Runnable giveWay) {
        this.giveWay = giveWay;
        this.catalog = catalog;
        this.cache = cache;
    }

    /** Also brings the cache up to date, which is safe while the table still stands in front of it. */
    Catalog.Edit prepare(Recent table) {
        if (table.changesSpans()) {
            cache.forget(table::changesSpanOf);
        }
        List<Slice> slices = write(table.allRows());
        Catalog.Edit edit = catalog.edit();
        if (!table.parcels().slices().isEmpty()) {
            StoreFormat.noteParcels(edit.writes());
            edit.addRun(table.origin(), table.parcels().slices());
        }
        for (Span span : table.clearedSpans()) {
            edit.writes().deleteRange(Table.BASE, Rows.bounds(span));
            edit.removeFromAll(Stretch.of(span));
        }
        edit.addRun(table.origin(), slices);
        writeSystem(SystemChange.effectOf(table.system()), edit.writes());
        return edit;
    }

    private List<Slice> write(RowSource rows) {
        List<Slice> slices = new ArrayList<>();
        while (rows.hasRow()) {
            SegmentWriter writer = catalog.newSegment();
            while (rows.hasRow() && !writer.isFull()) {
                take(rows, writer);
                giveWay.run();
            }
            slices.add(catalog.finish(writer));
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
        }
    }

    private static void writeSystem(SystemChange.Effect effect, Engine.Writes writes) {
        effect.cleared().forEach(span -> writes.deleteRange(Table.SYSTEM, Rows.bounds(span)));
        effect.rows().forEach((key, value) -> {
            if (value == null) {
                writes.delete(Table.SYSTEM, Rows.of(key));
            } else {
                writes.put(Table.SYSTEM, Rows.of(key), value);
            }
        });
    }
}
