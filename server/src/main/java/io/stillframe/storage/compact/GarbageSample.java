package io.stillframe.storage.compact;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.ExpiryGuard;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.storage.row.Interval;
import io.stillframe.storage.row.Row;
import io.stillframe.storage.row.RowSource;
import io.stillframe.storage.run.Access;
import io.stillframe.storage.run.Run;
import io.stillframe.storage.run.RunRows;
import io.stillframe.storage.run.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Tells how much of a run is garbage, from rows that are evenly spaced by bytes.
 *
 * <p>It asks whether each row has been replaced, not what the row replaces. A delete is a few bytes that may free a
 * megabyte, so a sample by bytes hardly ever meets the deletes that matter. It cannot miss the bytes that they free.
 */
final class GarbageSample {
    private static final int ROWS = 64;

    /** Multiples of this never fall into step with a pattern in the rows. */
    private static final double GOLDEN_RATIO = 0.6180339887498949;

    private final List<Sampled> rows = new ArrayList<>();

    private static final class Sampled {
        final Key key;
        final long timestamp;
        final boolean isDelete;
        final boolean isEmpty;
        final long expires;

        /** Whether it has expired, and may be collected for that. */
        boolean isDue;

        /** The timestamp of some later version, once one is known. */
        long replacedAt = Long.MAX_VALUE;

        Sampled(RowSource row) {
            key = row.key();
            timestamp = row.timestamp();
            isDelete = Row.valueLength(row.data(), row.at()) < 0;
            isEmpty = Row.valueLength(row.data(), row.at()) == 0;
            expires = Row.hasDeadline(Row.shape(row.data(), row.at()))
                    ? row.version(key).expires()
                    : Version.NEVER;
        }

        /** An expired value gives up its bytes wherever it lies. What is left of it is like a delete. */
        boolean isReplaced(long threshold) {
            return replacedAt <= threshold || (isDue && !isEmpty);
        }
    }

    GarbageSample(Run run, int blockBytes) {
        double spacingBytes = (double) run.bytes() / ROWS;
        double offset = spacingBytes / 2;
        for (Slice slice : run.slices()) {
            for (; offset < slice.bytes(); offset += spacingBytes) {
                double shareOfBlock = rows.size() * GOLDEN_RATIO % 1;
                take(run, slice.blockStartAt(offset / slice.bytes()), (long) (shareOfBlock * blockBytes));
            }
            offset -= slice.bytes();
        }
    }

    /** Returns whether more rows can be collected for their deadlines than at the last call. */
    boolean noteDeadlines(long threshold, ExpiryGuard guard) {
        boolean more = false;
        for (Sampled row : rows) {
            if (!row.isDue && row.timestamp <= threshold && Version.hasExpired(row.expires, threshold)) {
                row.isDue = guard.mayCollect(row.key, row.expires);
                more |= row.isDue;
            }
        }
        return more;
    }

    /** The share that a version at or below the threshold has replaced, in this run or the newer ones, or that has expired. */
    double replacedShare(List<Run> newer, long threshold) {
        rows.stream().filter(row -> row.replacedAt > threshold).forEach(row -> lookUp(row, newer, threshold));
        return shareOf(row -> row.isReplaced(threshold));
    }

    /** The share of expired deletes, apart from those that {@link #replacedShare} has counted. */
    double deletesShare(long threshold) {
        return shareOf(row -> (row.isDelete || row.isDue) && row.timestamp <= threshold && !row.isReplaced(threshold));
    }

    private double shareOf(Predicate<Sampled> condition) {
        return (double) rows.stream().filter(condition).count() / Math.max(1, rows.size());
    }

    private void take(Run run, Cursor blockStart, long bytesIntoBlock) {
        RowSource source = RunRows.of(run, Interval.ALL.after(blockStart), Access.PEEK);
        for (long bytes = 0; source.hasRow() && bytes + source.rowBytes() <= bytesIntoBlock; source.next()) {
            bytes += source.rowBytes();
        }
        if (source.hasRow()) {
            Sampled row = new Sampled(source);
            source.next();
            if (source.hasRow() && Row.hasKey(source.data(), source.at(), row.key)) {
                row.replacedAt = source.timestamp();
            }
            rows.add(row);
        }
    }

    private static void lookUp(Sampled row, List<Run> newer, long threshold) {
        long hash = Row.hash(row.key);
        for (Run run : newer) {
            Version later = run.find(new Cursor(row.key, threshold), hash);
            if (later != null) {
                row.replacedAt = later.timestamp();
                return;
            }
        }
    }
}
