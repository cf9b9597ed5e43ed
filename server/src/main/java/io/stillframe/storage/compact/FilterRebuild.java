package io.stillframe.storage.compact;

import io.stillframe.storage.read.Demand;
import io.stillframe.storage.row.Interval;
import io.stillframe.storage.row.Row;
import io.stillframe.storage.row.RowSource;
import io.stillframe.storage.run.Edit;
import io.stillframe.storage.run.RecentKeys;
import io.stillframe.storage.run.Run;
import io.stillframe.storage.run.RunRows;
import io.stillframe.storage.run.StoreSizes;
import io.stillframe.storage.run.Stored;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives {@link RecentKeys} the keys of the small runs that it has not seen, as after a restart or a copy. Every lookup
 * would otherwise have to ask each of them.
 *
 * <p>It reads one run at a time, newest first, and in steps like a compaction. A run counts as seen only when all of it has
 * been read, and only if it is still what it was at the start. Storing the filters would have been quicker, but needs a
 * format, and a wrong bit there would hide a key's newest version. See journal/asynchronous-reads.md.
 */
final class FilterRebuild {
    /** For each lookup a second. Reading this much takes the CPU that they save in two minutes by asking one run less. */
    private static final long WORTHWHILE_BYTES = 90 << 10;

    private final RecentKeys recentKeys;
    private final StoreSizes sizes;
    private final Demand demand;
    private final Runnable giveWay;
    private @Nullable Run reading;
    private Interval left = Interval.ALL;
    private long rowsRead;
    private long bytesRead;

    /** What a step has read, and if it was a run's last, the change that says so. */
    record Step(long bytesRead, @Nullable Consumer<Edit> change) {}

    FilterRebuild(RecentKeys recentKeys, StoreSizes sizes, Demand demand, Runnable giveWay) {
        this.recentKeys = recentKeys;
        this.sizes = sizes;
        this.demand = demand;
        this.giveWay = giveWay;
    }

    boolean uses(Run run) {
        return reading != null && reading.id() == run.id();
    }

    void abandon() {
        reading = null;
    }

    /** Null if there is nothing to do. The state must be pinned. */
    @Nullable
    Step step(Stored stored, Predicate<Run> isFree) {
        Run run = reading;
        if (run == null || !isUnchangedIn(stored, run)) {
            reading = null;
            run = choose(stored.runs(), isFree);
            left = Interval.ALL;
        }
        reading = run;
        return run == null ? null : readSome(run);
    }

    private static boolean isUnchangedIn(Stored stored, Run run) {
        return stored.runs().stream()
                .anyMatch(each -> each.id() == run.id() && each.slices().equals(run.slices()));
    }

    /** Never the oldest, which most lookups have to ask in any case. */
    private @Nullable Run choose(List<Run> runs, Predicate<Run> isFree) {
        long room = recentKeys.roomForOlder();
        long bytesThatFit = rowsRead == 0 && room > 0 ? Long.MAX_VALUE : room * (bytesRead / Math.max(1, rowsRead));
        long bytesMax = Math.min(bytesThatFit, demand.lookupsPerSecond() * WORTHWHILE_BYTES);
        return runs.stream()
                .skip(1)
                .filter(run -> run.hasUnseenKeys() && run.bytes() < bytesMax && isFree.test(run))
                .reduce((_, newer) -> newer)
                .orElse(null);
    }

    private Step readSome(Run run) {
        long before = bytesRead;
        RowSource rows = RunRows.merged(List.of(run), left);
        for (; rows.hasRow() && bytesRead - before < sizes.segmentBytes(); rows.next()) {
            if (!recentKeys.addOlder(Row.hashOfKey(rows.data(), rows.at()))) {
                reading = null;
                return new Step(bytesRead - before, null);
            }
            rowsRead++;
            bytesRead += Row.bytes(rows.data(), rows.at());
            giveWay.run();
        }
        if (rows.hasRow()) {
            left = left.after(rows.position());
            return new Step(bytesRead - before, null);
        }
        reading = null;
        long arrivedBefore = recentKeys.olderArrivedBefore();
        return new Step(bytesRead - before, edit -> edit.noteKeysSeen(run, arrivedBefore));
    }
}
