package io.stillframe.storage.run;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.storage.base.Engine;
import io.stillframe.storage.base.EngineRows;
import io.stillframe.storage.base.Table;
import java.util.Arrays;

/**
 * The store's format number.
 *
 * <pre>
 * 3, 4  up to 0.3.0: the oldest versions lie in RocksDB, and segments have one large index. 4 may list parcels
 * 5     up to 0.6.0: only segments with index pages are written, but parts in format 3 or 4 may be left
 * 6     no such part is left, and a row may have a deadline
 * 7     a slice may have a ceiling. A store gets this number with its first one, so 0.7.0 opens it until then
 * </pre>
 */
public final class StoreFormat {
    private static final byte[] ROW = EngineRows.bookkeeping("format");
    private static final byte OLDEST = 3;
    private static final byte PRESENT = 6;
    private static final byte WITH_CEILINGS = 7;

    private StoreFormat() {}

    /** Numbers a new store, and refuses one that this release cannot read. */
    public static int read(Engine engine, SegmentFolder folder) {
        byte[] format = engine.live().get(Table.SYSTEM, ROW);
        if (format == null) {
            if (!folder.list().isEmpty()) {
                throw new DamagedStoreException(
                        "it has history segments, but the tables that list them are gone", null);
            }
            markPresent(engine);
            return PRESENT;
        }
        if (format.length != 1 || format[0] < OLDEST || format[0] > WITH_CEILINGS) {
            throw new IllegalStateException("The store has format " + Arrays.toString(format)
                    + ", which this release cannot read. Start the node with the release that wrote it.");
        }
        return format[0];
    }

    /** Takes as long as it takes to rewrite what is old. After a crash it goes on where it was. */
    public static void bringUpToDate(int format, Engine engine, Catalog catalog) {
        if (format < PRESENT) {
            try {
                new Migration(engine, catalog).run();
            } catch (RuntimeException failure) {
                catalog.stored().unpin();
                throw failure;
            }
            markPresent(engine);
        }
    }

    static void noteCeiling(Engine.Writes writes) {
        writes.put(Table.SYSTEM, ROW, new byte[] {WITH_CEILINGS});
    }

    private static void markPresent(Engine engine) {
        Engine.Writes writes = engine.writes();
        writes.put(Table.SYSTEM, ROW, new byte[] {PRESENT});
        writes.commit();
        engine.flush();
    }
}
