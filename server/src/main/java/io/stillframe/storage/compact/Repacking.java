package io.stillframe.storage.compact;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.storage.row.Interval;
import io.stillframe.storage.row.RowSource;
import io.stillframe.storage.run.Access;
import io.stillframe.storage.run.Catalog;
import io.stillframe.storage.run.Edit;
import io.stillframe.storage.run.Run;
import io.stillframe.storage.run.RunRows;
import io.stillframe.storage.run.Segment;
import io.stillframe.storage.run.SegmentWriter;
import io.stillframe.storage.run.Slice;
import io.stillframe.storage.run.Stored;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes a slice to a file of its own, so that a segment which is not worth keeping can go. */
final class Repacking {
    private Repacking() {}

    /** Writes the first such slice, and returns the change that lists it, if there is one. The state must be pinned. */
    static @Nullable Consumer<Edit> prepare(Catalog catalog, Stored stored, Runnable giveWay) {
        Set<Segment> unwanted = catalog.segmentsToRepack();
        for (Run run : unwanted.isEmpty() ? List.<Run>of() : stored.runs()) {
            for (Slice slice : run.slices()) {
                if (unwanted.contains(slice.segment())) {
                    return prepare(catalog, run, slice.interval(), giveWay);
                }
            }
        }
        return null;
    }

    private static Consumer<Edit> prepare(Catalog catalog, Run run, Interval interval, Runnable giveWay) {
        SegmentWriter writer = catalog.newSegment();
        try {
            for (RowSource rows = RunRows.of(run, interval, Access.BULK); rows.hasRow(); rows.next()) {
                writer.add(rows);
                giveWay.run();
            }
        } catch (DamagedStoreException damage) {
            writer.abandon();
            throw damage;
        }
        List<Slice> slices = writer.finishUncached();
        return edit -> {
            if (edit.isUnchanged(run, interval)) {
                edit.moveDown(List.of(run), interval, slices);
            } else {
                edit.abandon(slices);
            }
        };
    }
}
