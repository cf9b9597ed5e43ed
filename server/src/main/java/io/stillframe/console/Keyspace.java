package io.stillframe.console;

import io.stillframe.meta.Admin.RangeInfo;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Folds any number of ranges into a map that fits a screen. */
final class Keyspace {
    static final int CELLS_MAX = 600;

    private static final int KEY_BYTES_SHOWN = 64;

    /**
     * Neighbouring ranges.
     *
     * @param start the bounds as printable text, cut short if long; empty when open
     * @param leader of the busiest range
     * @param requestsPerSecond of the busiest range, so that folding does not hide a hot one
     * @param doneRanges how many of them the mapped job has checkpointed
     */
    record Cell(String start, String end, int ranges, int leader, long bytes, long requestsPerSecond, int doneRanges) {}

    private final List<Span> done;
    private int nextDone;

    private Keyspace(List<Span> done) {
        this.done = done;
    }

    /** Both lists are in key order, and no two of the spans touch. */
    static List<Cell> fold(List<RangeInfo> ranges, List<Span> done) {
        Keyspace keyspace = new Keyspace(done);
        int rangesPerCell = Math.ceilDiv(ranges.size(), CELLS_MAX);
        List<Cell> cells = new ArrayList<>();
        for (int first = 0; first < ranges.size(); first += rangesPerCell) {
            cells.add(keyspace.cell(ranges.subList(first, Math.min(ranges.size(), first + rangesPerCell))));
        }
        return cells;
    }

    private Cell cell(List<RangeInfo> ranges) {
        RangeInfo busiest = ranges.getFirst();
        long bytes = 0;
        int doneRanges = 0;
        for (RangeInfo range : ranges) {
            busiest = range.requestsPerSecond() > busiest.requestsPerSecond() ? range : busiest;
            bytes += range.bytes();
            doneRanges += isDone(new Span(range.start(), range.end())) ? 1 : 0;
        }
        return new Cell(
                text(ranges.getFirst().start()),
                text(ranges.getLast().end()),
                ranges.size(),
                busiest.leader(),
                bytes,
                busiest.requestsPerSecond(),
                doneRanges);
    }

    private boolean isDone(Span range) {
        while (nextDone < done.size() && !done.get(nextDone).endsAfter(range.start())) {
            nextDone++;
        }
        return nextDone < done.size() && done.get(nextDone).contains(range);
    }

    private static String text(Key key) {
        return key.length() <= KEY_BYTES_SHOWN
                ? key.toString()
                : Key.of(Arrays.copyOf(key.bytes(), KEY_BYTES_SHOWN)) + "...";
    }
}
