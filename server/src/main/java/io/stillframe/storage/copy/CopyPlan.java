package io.stillframe.storage.copy;

import io.stillframe.mvcc.Cursor;
import io.stillframe.storage.read.Layers;
import io.stillframe.storage.row.Interval;
import io.stillframe.storage.row.MergedRows;
import io.stillframe.storage.row.RowSource;
import io.stillframe.storage.run.Access;
import io.stillframe.storage.run.Run;
import io.stillframe.storage.run.RunRows;
import io.stillframe.storage.run.Slice;
import io.stillframe.storage.run.StoreSizes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/** Decides which of a span's files a {@link SpanCopy} sends unchanged, and how it groups the other rows. */
final class CopyPlan {
    /**
     * The oldest runs that hold this share of the span become one layer, which lands in the receiver's oldest run and
     * stays there. The newer rows are kept apart, so that an incremental need not read the old ones.
     */
    private static final double BOTTOM_SHARE_MIN = 0.85;

    /** A file goes unchanged if the span has this share of it. The rest is dead weight on the receiver's disk. */
    private static final double SHIPPED_SHARE_MIN = 0.75;

    /** Fewer bytes than this share of a segment are not worth a file. */
    private static final double FILE_SHARE_MIN = 0.25;

    sealed interface Step {}

    sealed interface Reading extends Step {
        Supplier<RowSource> rows();
    }

    /** Sends the slice's file as it is. */
    record Ship(Slice slice) implements Step {}

    /** Packs rows into new files. */
    record Pack(Supplier<RowSource> rows) implements Reading {}

    /** Sends rows as they are. It is always the last step. */
    record Put(Supplier<RowSource> rows) implements Reading {}

    private final Layers layers;
    private final List<Run> runs;
    private final Interval interval;
    private final double fileBytesMin;
    private final List<Step> steps = new ArrayList<>();

    CopyPlan(Layers layers, Interval interval, StoreSizes sizes) {
        this.layers = layers;
        this.runs = layers.stored().runs();
        this.interval = interval;
        this.fileBytesMin = FILE_SHARE_MIN * sizes.segmentBytes();
    }

    /** Call it once. */
    List<Step> steps() {
        int firstOfTop = runsStandAlone() ? addBottom() : 0;
        Supplier<RowSource> top = () -> layers.allRowsFrom(firstOfTop, interval, Access.BULK);
        if (bytesFrom(firstOfTop) >= fileBytesMin) {
            steps.add(new Pack(top));
            steps.add(new Put(() -> new MergedRows(List.of())));
        } else {
            steps.add(new Put(top));
        }
        return steps;
    }

    /** Whether no memtable has cleared some of the runs' rows. */
    private boolean runsStandAlone() {
        return layers.recent().stream()
                .flatMap(table -> table.clearings().stream())
                .noneMatch(cleared -> cleared.span().overlaps(interval.span()));
    }

    /** Adds the lower layer, unless it would be too small for a file, and gives the number of its runs. */
    private int addBottom() {
        double wantedBytes = BOTTOM_SHARE_MIN * bytesFrom(0);
        int count = 0;
        long bytes = 0;
        while (count < runs.size() && bytes < wantedBytes) {
            bytes += runs.get(count++).estimateBytes(interval);
        }
        if (bytes < fileBytesMin) {
            return 0;
        }
        List<Run> bottom = runs.subList(0, count);
        Cursor done = interval.start();
        for (Slice slice : slicesToShip(bottom)) {
            addPack(bottom, new Interval(done, slice.interval().start()));
            steps.add(new Ship(slice));
            done = slice.interval().end();
        }
        addPack(bottom, new Interval(done, interval.end()));
        return count;
    }

    /** In order. None shares a key with another of the runs. */
    private List<Slice> slicesToShip(List<Run> bottom) {
        List<Slice> shipped = new ArrayList<>();
        for (Run run : bottom) {
            for (Slice whole : run.overlapping(interval)) {
                Slice slice = whole.part(interval);
                Interval keys = Interval.of(slice.interval().span());
                if (bottom.stream()
                                .allMatch(other ->
                                        other == run || other.overlapping(keys).isEmpty())
                        && isWorthShipping(slice)) {
                    shipped.add(slice);
                }
            }
        }
        shipped.sort(
                Comparator.comparing((Slice slice) -> slice.interval().start().key())
                        .thenComparingLong(slice -> slice.interval().start().afterTimestamp()));
        return shipped;
    }

    private boolean isWorthShipping(Slice slice) {
        return !slice.hasCeiling()
                && slice.bytes() >= fileBytesMin
                && slice.bytes()
                        >= SHIPPED_SHARE_MIN * slice.segment().summary().rowBytes();
    }

    private void addPack(List<Run> merged, Interval part) {
        if (!part.isEmpty()) {
            steps.add(new Pack(() -> RunRows.merged(merged, part)));
        }
    }

    private long bytesFrom(int firstRun) {
        long inRuns = runs.stream()
                .skip(firstRun)
                .mapToLong(run -> run.estimateBytes(interval))
                .sum();
        return inRuns
                + layers.recent().stream()
                        .mapToLong(table -> table.estimateBytes(interval.span()))
                        .sum();
    }
}
