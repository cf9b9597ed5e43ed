package io.stillframe.storage.run;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Selection;
import io.stillframe.storage.row.Interval;
import io.stillframe.storage.row.RowSource;
import io.stillframe.storage.row.Stretches;

/** A run in stretches of whole blocks. A segment or an index page that the selection has no use for is one stretch. */
public record RunStretches(Run run, Selection selection, Access access) implements Stretches {
    @Override
    public Cursor startBefore(Cursor end, int blocks) {
        int slices = run.overlapping(Interval.ALL.upTo(end)).size();
        if (slices == 0) {
            return Interval.ALL.start();
        }
        Slice slice = run.slices().get(slices - 1);
        Segment segment = slice.segment();
        Interval part = slice.interval().upTo(end);
        return selection.mayUse(segment.oldest(), segment.newest())
                ? part.after(startIn(segment.index(), part.end(), blocks)).start()
                : part.start();
    }

    @Override
    public RowSource rows(Interval stretch) {
        return new RunRows(run, stretch, selection, access);
    }

    private Cursor startIn(SegmentIndex root, Cursor end, int blocks) {
        for (int number = root.pageOf(end); number >= 0; number--) {
            IndexPage page = root.page(number, access);
            int last = page.blockOf(end);
            int before = last >= 0 && Interval.isBefore(page.startOf(last), end) ? last + 1 : last;
            if (before > 0) {
                return page.startOf(root.mayUse(number, selection) ? Math.max(0, before - blocks) : 0);
            }
        }
        return Interval.ALL.start();
    }
}
