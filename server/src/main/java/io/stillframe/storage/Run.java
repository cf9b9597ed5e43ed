package io.stillframe.storage;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The versions that arrived in one period, in order, as slices of segments.
 *
 * @param slices in order, and not overlapping
 * @param newest no row has a higher timestamp
 */
record Run(long id, Origin origin, List<Slice> slices, long bytes, long newest) {
    static final Run EMPTY = of(0, new Origin(0, false), List.of());

    /** When the period began, and whether a backup's timestamp was chosen about then. */
    record Origin(long openedAt, boolean followsBackup) {}

    static Run of(long id, Origin origin, List<Slice> slices) {
        long bytes = 0;
        long newest = 0;
        for (Slice slice : slices) {
            bytes += slice.bytes();
            newest = Math.max(newest, slice.segment().newest());
        }
        return new Run(id, origin, List.copyOf(slices), bytes, newest);
    }

    static long bytesOf(List<Run> runs) {
        return runs.stream().mapToLong(Run::bytes).sum();
    }

    /** This run and a slice that overlaps none of its own. */
    Run with(Slice slice) {
        List<Slice> all = new ArrayList<>(slices);
        all.add(firstEndingAfter(slice.stretch().start()), slice);
        return of(id, origin, all);
    }

    /** Whether some slice reaches over the key. Reads nothing. */
    boolean covers(Key key) {
        return !slices.isEmpty()
                && !overlapping(new Stretch(Cursor.at(key), new Cursor(key, Long.MAX_VALUE)))
                        .isEmpty();
    }

    /** The key's newest version at or before the target, if this run has one. */
    @Nullable
    Version find(Cursor target, long hash) {
        int index = countWhile(slice -> Stretch.isBefore(slice.stretch().start(), target)) - 1;
        return index < 0 ? null : slices.get(index).find(target, hash);
    }

    /** The index of the first slice that reaches beyond the position. */
    int firstEndingAfter(Cursor position) {
        return countWhile(slice -> !Stretch.isBefore(position, slice.stretch().end()));
    }

    List<Slice> overlapping(Stretch stretch) {
        int end = countWhile(slice -> Stretch.isBefore(slice.stretch().start(), stretch.end()));
        return slices.subList(Math.min(end, firstEndingAfter(stretch.start())), end);
    }

    long estimateBytes(Stretch stretch) {
        return overlapping(stretch).stream()
                .mapToLong(slice -> slice.part(stretch).bytes())
                .sum();
    }

    private int countWhile(Predicate<Slice> holds) {
        int count = 0;
        for (int limit = slices.size(); count < limit; ) {
            int middle = (count + limit) >>> 1;
            if (holds.test(slices.get(middle))) {
                count = middle + 1;
            } else {
                limit = middle;
            }
        }
        return count;
    }
}
