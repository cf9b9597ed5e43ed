package io.stillframe.archive.chain;

import io.stillframe.archive.format.BackupSummary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An interval index: of the backups that start by a time, it finds the one that ends last, in logarithmic time.
 *
 * <p>The backups are in order of their ends, so the answer is the last of them that starts by then. The earliest start
 * from each position on never falls, so a binary search finds it.
 */
final class StartIndex {
    private final List<BackupSummary> backups;
    private final long[] earliestStartFrom;

    StartIndex(List<BackupSummary> oldestFirst) {
        backups = oldestFirst;
        earliestStartFrom = new long[backups.size()];
        long earliest = Long.MAX_VALUE;
        for (int i = backups.size() - 1; i >= 0; i--) {
            earliest = Math.min(earliest, backups.get(i).firstRestorable());
            earliestStartFrom[i] = earliest;
        }
    }

    @Nullable
    BackupSummary lastStartingBy(long time) {
        return at(positionFor(time));
    }

    /** As {@link #lastStartingBy} for one of the backups' own time, if that backup were not there. */
    @Nullable
    BackupSummary lastBesides(BackupSummary backup) {
        int position = positionFor(backup.asOf());
        // All before it end by its time, and so start by then too.
        return backup.equals(at(position)) ? at(position - 1) : at(position);
    }

    /** Of those that start by the first time, the one that goes furthest beyond the second. */
    @Nullable
    BackupSummary furthest(long startsBy, long reached) {
        BackupSummary last = lastStartingBy(startsBy);
        return last != null && last.asOf() > reached ? last : null;
    }

    private int positionFor(long time) {
        return Bisection.countWhile(backups.size(), i -> earliestStartFrom[i] <= time) - 1;
    }

    private @Nullable BackupSummary at(int position) {
        return position < 0 ? null : backups.get(position);
    }
}
