package io.stillframe.storage.run;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Span;
import io.stillframe.storage.row.Clearing;
import io.stillframe.storage.row.Interval;
import io.stillframe.storage.row.MergedRows;
import io.stillframe.storage.row.RowSource;
import io.stillframe.storage.row.UnclearedRows;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A run's rows within an interval. Segments that the selection has no use for are not opened. */
public final class RunRows extends RowSource {
    private final List<Slice> slices;
    private final Run run;
    private final Selection selection;
    private final Access access;
    private Interval left;
    private int index;
    private boolean atStartOfSlice;
    private @Nullable RowSource rows;

    public RunRows(Run run, Interval interval, Selection selection, Access access) {
        this.access = access;
        this.run = run;
        this.slices = run.slices();
        this.left = interval;
        this.selection = selection;
        openFrom(run.firstEndingAfter(interval.start()));
    }

    /** For the store's own work. */
    public static RunRows of(Run run, Interval interval, Access access) {
        return new RunRows(run, interval, Selection.EVERYTHING, access);
    }

    public static MergedRows merged(List<Run> runs, Interval interval) {
        return new MergedRows(runs.stream()
                .<RowSource>map(run -> of(run, interval, Access.BULK))
                .toList());
    }

    /** Whether none of the present slice's rows has been passed, or was left out by the interval. */
    public boolean isAtStartOfSlice() {
        return atStartOfSlice;
    }

    /** Whether the next slice may go on with the present one's last key. */
    public boolean sliceEndsWithinKey() {
        Cursor end = slice().interval().end();
        return end.afterTimestamp() > 0
                && index + 1 < slices.size()
                && slices.get(index + 1).interval().start().key().equals(end.key());
    }

    /** The slice that holds the present row. */
    public Slice slice() {
        return slices.get(index);
    }

    @Override
    public void next() {
        RowSource present = Objects.requireNonNull(rows);
        atStartOfSlice = false;
        present.next();
        landOn(present);
        if (!hasRow()) {
            openFrom(index + 1);
        }
    }

    @Override
    public void skipTo(Cursor position) {
        if (rows != null && isBehind(position)) {
            atStartOfSlice = false;
            left = left.after(position);
            rows.skipTo(position);
            landOn(rows);
            if (!hasRow()) {
                openFrom(Math.max(index + 1, run.firstEndingAfter(position)));
            }
        }
    }

    @Override
    public long skipOverwritten(long bound) {
        long passedBytes = Objects.requireNonNull(rows).skipOverwritten(bound);
        landOn(rows);
        return passedBytes;
    }

    @Override
    public int endOfAdjacentRows() {
        return Objects.requireNonNull(rows).endOfAdjacentRows();
    }

    @Override
    public void moveToAdjacent(int rowAt) {
        atStartOfSlice = false;
        Objects.requireNonNull(rows).moveToAdjacent(rowAt);
        landOn(rows);
    }

    @Override
    public RowSource whole() {
        return Objects.requireNonNull(rows).whole();
    }

    @Override
    public void close() {
        closeSlice();
        exhaust();
    }

    private void closeSlice() {
        if (rows != null) {
            rows.close();
        }
    }

    private void openFrom(int first) {
        closeSlice();
        for (index = first; index < slices.size(); index++) {
            Interval part = slice().interval().intersect(left);
            Segment segment = slice().segment();
            if (part.isEmpty()) {
                break;
            }
            if (selection.mayUse(segment.oldest(), segment.newest())) {
                rows = new SegmentRows(segment, part, selection, access);
                if (slice().hasCeiling()) {
                    rows = UnclearedRows.of(rows, List.of(new Clearing(Span.ALL, slice().ceiling())));
                }
                if (rows.hasRow()) {
                    atStartOfSlice = part.start().equals(slice().interval().start());
                    landOn(rows);
                    return;
                }
                closeSlice();
            }
        }
        exhaust();
    }
}
