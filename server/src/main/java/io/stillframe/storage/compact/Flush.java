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
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** Turns a frozen memtable into a run, and applies the parcels, clears and system rows that came with it. */
final class Flush {
    private final Catalog catalog;
    private final LatestCache cache;
    private final StoreThreads threads;

    /** Some segments, and the hashes of their keys. */
    private record Part(List<Slice> slices, LongStream.Builder hashes) {}

    Flush(Catalog catalog, LatestCache cache, StoreThreads threads) {
        this.threads = threads;
        this.catalog = catalog;
        this.cache = cache;
    }

    /**
     * Also brings the cache up to date, which is safe while the table still stands in front of it. Only a flush in a hurry
     * takes more than one core from requests.
     */
    Consumer<Edit> prepare(MemtableView table, boolean inAHurry) {
        if (table.changesSpans()) {
            cache.forget(table::changesSpanOf);
        }
        catalog.recentKeys().begin(table.arrivedBefore());
        List<Slice> slices = new ArrayList<>();
        for (Part part : threads.shareFlush(table.allRows(inAHurry ? threads.flushersMax() : 1), this::write)) {
            slices.addAll(part.slices());
            part.hashes().build().forEach(catalog.recentKeys()::add);
        }
        SystemChange.Effect system = SystemChange.effectOf(table.system());
        return edit -> {
            edit.ingest(table.origin(), table.arrival(), table.parcels().slices());
            table.clearedSpans().forEach(edit::clear);
            edit.addRun(table.origin(), table.arrivedBefore(), table.arrival(), slices);
            writeSystem(system, edit.writes());
        };
    }

    private Part write(RowSource rows) {
        Part part = new Part(new ArrayList<>(), LongStream.builder());
        while (rows.hasRow()) {
            SegmentWriter writer = catalog.newSegment();
            while (rows.hasRow() && !writer.endsBefore(rows)) {
                take(rows, writer, part.hashes());
            }
            part.slices().addAll(writer.finish());
        }
        return part;
    }

    private void take(RowSource rows, SegmentWriter writer, LongConsumer hashes) {
        byte[] data = rows.data();
        int at = rows.at();
        writer.add(rows);
        rows.next();
        if (!rows.hasRow() || !Row.haveSameKey(data, at, rows.data(), rows.at())) {
            cache.update(data, at);
            hashes.accept(Row.hashOfKey(data, at));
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
