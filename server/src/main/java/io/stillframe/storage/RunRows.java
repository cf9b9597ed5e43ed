package io.stillframe.storage;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A run's rows within a stretch. Segments that the selection has no use for are not opened. */
final class RunRows extends RowSource {
    private final List<Slice> slices;
    private final Run run;
    private final Selection selection;
    private Stretch left;
    private int index;
    private @Nullable SegmentRows rows;

    RunRows(Run run, Stretch stretch, Selection selection) {
        this.run = run;
        this.slices = run.slices();
        this.left = stretch;
        this.selection = selection;
        openFrom(run.firstEndingAfter(stretch.start()));
    }

    /** The slice that holds the present row. */
    Slice slice() {
        return slices.get(index);
    }

    @Override
    void next() {
        SegmentRows present = Objects.requireNonNull(rows);
        present.next();
        landOn(present);
        if (!hasRow()) {
            openFrom(index + 1);
        }
    }

    @Override
    void skipTo(Cursor position) {
        if (rows != null && isBehind(position)) {
            left = left.after(position);
            rows.skipTo(position);
            landOn(rows);
            if (!hasRow()) {
                openFrom(Math.max(index + 1, run.firstEndingAfter(position)));
            }
        }
    }

    @Override
    long skipOverwritten(long bound) {
        long passedBytes = Objects.requireNonNull(rows).skipOverwritten(bound);
        landOn(rows);
        return passedBytes;
    }

    @Override
    RowSource whole() {
        return Objects.requireNonNull(rows).whole();
    }

    private void openFrom(int first) {
        for (index = first; index < slices.size(); index++) {
            Stretch part = slice().stretch().intersect(left);
            Segment segment = slice().segment();
            if (part.isEmpty()) {
                break;
            }
            if (selection.mayUse(segment.oldest(), segment.newest())) {
                rows = new SegmentRows(segment, part, selection);
                if (rows.hasRow()) {
                    landOn(rows);
                    return;
                }
            }
        }
        exhaust();
    }
}
