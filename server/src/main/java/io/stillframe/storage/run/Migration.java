package io.stillframe.storage.run;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.storage.base.Engine;
import io.stillframe.storage.base.EngineRows;
import io.stillframe.storage.base.Table;
import io.stillframe.storage.row.Bytes;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites what releases up to 0.3.0 stored as today's segments, before anything reads the store. Each step replaces what it
 * has rewritten in one change of the catalog, and the space comes back every few steps, so the disk need not hold both forms.
 */
final class Migration {
    private static final Logger LOG = LoggerFactory.getLogger(Migration.class);
    private static final int STEPS_PER_CHECKPOINT = 8;

    private final Engine engine;
    private final Catalog catalog;
    private Key baseMovedUpTo = Key.EMPTY;
    private int steps;

    Migration(Engine engine, Catalog catalog) {
        this.engine = engine;
        this.catalog = catalog;
    }

    void run() {
        for (Run run : catalog.stored().runs()) {
            for (Slice slice : run.slices()) {
                List<Slice> slices = upToDate(slice, catalog);
                if (!slices.equals(List.of(slice))) {
                    step(edit -> edit.moveDown(List.of(run), slice.interval(), slices));
                }
            }
        }
        while (moveUpFromBase()) {
            LOG.debug("Moved the rows before {} out of RocksDB", baseMovedUpTo);
        }
        catalog.checkpoint();
        engine.compact(Table.BASE, EngineRows.bounds(Span.ALL));
    }

    /**
     * The slice, or its rows in a new segment if it is old. A damaged segment stays as it is. Reading that fails, which
     * costs only the replicas that have keys in it.
     */
    static List<Slice> upToDate(Slice slice, Catalog catalog) {
        SegmentWriter writer = catalog.newSegment();
        try {
            if (!OldSegment.isOld(slice.segment())) {
                return List.of(slice);
            }
            OldSegment.forEachRow(slice, writer::add);
        } catch (DamagedStoreException damage) {
            writer.abandon();
            LOG.warn("A segment of an earlier format was not rewritten: {}", damage.getMessage());
            return List.of(slice);
        }
        return writer.finishUncached();
    }

    /** Moves one segment's worth of the rows in RocksDB, and returns whether any are left. */
    private boolean moveUpFromBase() {
        SegmentWriter writer = catalog.newSegment();
        Engine.Bounds rest = EngineRows.bounds(new Span(baseMovedUpTo, Key.EMPTY));
        Bytes row = new Bytes();
        try (Engine.Scanner scanner = engine.live().scan(Table.BASE, rest)) {
            byte[] name = scanner.seekAtOrAfter(rest.start());
            for (; name != null && !writer.isFull(); name = scanner.next()) {
                EngineRows.copyFromBase(name, scanner.value(), row);
                writer.add(row.array(), 0);
            }
            baseMovedUpTo = name == null ? Key.EMPTY : EngineRows.key(name);
        }
        if (!writer.isEmpty()) {
            List<Slice> slices = writer.finishUncached();
            step(edit -> {
                edit.addBeneath(slices);
                edit.writes().deleteRange(Table.BASE, moved());
            });
        }
        return !baseMovedUpTo.isEmpty();
    }

    private void step(Consumer<Edit> change) {
        if (steps == 0) {
            LOG.info("Rewriting the parts of the store that version 0.3.0 or an earlier one wrote");
        }
        catalog.change(change, _ -> {});
        if (++steps % STEPS_PER_CHECKPOINT == 0) {
            catalog.checkpoint();
            if (!baseMovedUpTo.isEmpty()) {
                engine.compact(Table.BASE, moved());
            }
        }
    }

    private Engine.Bounds moved() {
        return EngineRows.bounds(new Span(Key.EMPTY, baseMovedUpTo));
    }
}
