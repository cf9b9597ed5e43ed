package io.stillframe.meta.leader;

import io.stillframe.meta.Cluster;
import io.stillframe.meta.Member;
import io.stillframe.meta.MetaTable;
import io.stillframe.meta.calls.ClockCalls;
import io.stillframe.protocol.Timestamps;
import io.stillframe.protocol.UnsettledPeriod;
import io.stillframe.range.clock.WallLead;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The periods in which cluster time may not have been the time of day. Any one node's doubt opens a period. It closes
 * only once the median of all living nodes' wall clocks agrees with cluster time, whatever the silent ones show. See
 * journal/unsettled-time.md.
 */
final class UnsettledTime {
    static final Duration REVIEW_PERIOD = Duration.ofSeconds(2);

    private static final Duration READ_TIMEOUT = Duration.ofSeconds(1);
    private static final long TOLERANCE_NANOS = WallLead.TOLERANCE.toNanos();
    private static final String KEY = "periods";

    /** Every backup carries them. Beyond this the closest two are joined. */
    private static final int PERIODS_MAX = 16;

    /** How far ahead of clocks that were set back the times that they will show are noted. */
    private static final long SHOWN_SOON_NANOS = Duration.ofMinutes(1).toNanos();

    /** In order. Only the last can be open. */
    record Row(List<UnsettledPeriod> periods) {}

    private final Cluster cluster;
    private final Rows rows;
    private final Members members;
    private final LongSupplier gcThreshold;
    private final MetaTable<Row> table;
    private volatile List<UnsettledPeriod> periods;
    private long lastDoubted;

    /** The start of a doubt that this leader has heard of, until it has noted what the wall clocks have shown since. Else 0. */
    private long doubtedSince;

    UnsettledTime(Cluster cluster, Rows rows, Members members, LongSupplier gcThreshold) {
        this.cluster = cluster;
        this.rows = rows;
        this.members = members;
        this.gcThreshold = gcThreshold;
        table = rows.table("meta.unsettled", Row.class);
        periods = table.rows().getOrDefault(KEY, new Row(List.of())).periods();
    }

    /** Any thread may ask. */
    List<UnsettledPeriod> periods() {
        return periods;
    }

    /** Asks the nodes first, since one may have a doubt that is still on its way. */
    CompletableFuture<List<UnsettledPeriod>> freshPeriods() {
        return readClocks().thenApply(_ -> periods);
    }

    /** A node that was away may tell of a doubt that others have long since told of, and seen settled. */
    void note(@Nullable UnsettledPeriod seen) {
        if (seen == null || seen.to() < gcThreshold.getAsLong()) {
            return;
        }
        lastDoubted = Math.max(lastDoubted, seen.to());
        if (periods.stream().noneMatch(known -> known.contains(seen.from()) && known.contains(seen.to()))) {
            doubtedSince = seen.from();
            save(bounded(joined(new UnsettledPeriod(seen.from(), UnsettledPeriod.OPEN))));
        }
    }

    /** Call it every {@link #REVIEW_PERIOD}. Backups keep the periods of the history that is gone from here. */
    void review() {
        if (!periods.isEmpty() && !isOpen() && periods.getFirst().to() < gcThreshold.getAsLong()) {
            save(periods.subList(1, periods.size()));
        }
        if (isOpen()) {
            readClocks();
        }
    }

    List<String> warnings() {
        return isOpen()
                ? List.of(
                        "since %s most wall clocks have not confirmed cluster time, so --as-of takes no age and no later time of day. Set the clocks, and start or remove the nodes that are down"
                                .formatted(Timestamps.format(periods.getLast().from())))
                : List.of();
    }

    private boolean isOpen() {
        return !periods.isEmpty() && periods.getLast().isOpen();
    }

    private CompletableFuture<Void> readClocks() {
        List<Integer> living = members.all().stream()
                .map(Member::id)
                .filter(id -> !members.isLost(id))
                .toList();
        List<ClockCalls.Clocks> answers = new ArrayList<>();
        return CompletableFuture.allOf(living.stream()
                        .filter(members::isLive)
                        .map(id -> cluster.call(id, new ClockCalls.ReadClocks(), READ_TIMEOUT)
                                .thenAccept(answers::add)
                                .exceptionally(_ -> null))
                        .toArray(CompletableFuture[]::new))
                .thenRun(() -> {
                    answers.forEach(clocks -> note(clocks.seen()));
                    noteTimesShownAgain(answers, living.size());
                    closeIfConfirmed(answers, living.size());
                });
    }

    /**
     * Clocks that were set back show times which cluster time has passed, so each of those names two moments. They get a period of
     * their own, which grows into the open one. A jump to 1970 thus leaves the years between alone.
     */
    private void noteTimesShownAgain(List<ClockCalls.Clocks> answers, int living) {
        List<ClockCalls.Clocks> behind = answers.stream()
                .filter(clocks -> clocks.measured() && clocks.wallNanos() < clocks.clusterTime() - TOLERANCE_NANOS)
                .sorted(Comparator.comparingLong(ClockCalls.Clocks::wallNanos))
                .toList();
        if (!isOpen() || 2 * behind.size() <= living) {
            return;
        }
        ClockCalls.Clocks median = behind.get(living / 2);
        long wall = median.wallNanos();
        boolean known = periods.stream().anyMatch(period -> period.contains(wall));
        long since = doubtedSince != 0
                ? doubtedSince
                : known ? median.clusterTime() : periods.getLast().from();
        doubtedSince = 0;
        // Cluster time drifts by far less than a hundredth.
        long from = Math.max(0, wall - (median.clusterTime() - since) / 100 * 101);
        if (periods.stream()
                .noneMatch(period -> period.contains(from) && period.contains(wall + SHOWN_SOON_NANOS / 2))) {
            save(bounded(joined(new UnsettledPeriod(from, wall + SHOWN_SOON_NANOS))));
        }
    }

    private List<UnsettledPeriod> joined(UnsettledPeriod added) {
        List<UnsettledPeriod> next = new ArrayList<>();
        for (UnsettledPeriod period : periods) {
            if (period.to() < added.from() || period.from() > added.to()) {
                next.add(period);
            } else {
                added = new UnsettledPeriod(Math.min(period.from(), added.from()), Math.max(period.to(), added.to()));
            }
        }
        next.add(added);
        next.sort(Comparator.comparingLong(UnsettledPeriod::from));
        return next;
    }

    private void closeIfConfirmed(List<ClockCalls.Clocks> answers, int living) {
        List<ClockCalls.Clocks> sinceDoubt = answers.stream()
                .filter(clocks -> clocks.measured() && clocks.clusterTime() > lastDoubted)
                .toList();
        long notBehind = sinceDoubt.stream()
                .filter(clocks -> clocks.wallNanos() >= clocks.clusterTime() - TOLERANCE_NANOS)
                .count();
        long notAhead = sinceDoubt.stream()
                .filter(clocks -> clocks.wallNanos() <= clocks.clusterTime() + TOLERANCE_NANOS)
                .count();
        if (isOpen() && 2 * Math.min(notBehind, notAhead) > living) {
            long now = sinceDoubt.stream()
                    .mapToLong(ClockCalls.Clocks::clusterTime)
                    .max()
                    .orElseThrow();
            List<UnsettledPeriod> next = new ArrayList<>(periods);
            next.add(new UnsettledPeriod(next.removeLast().from(), now));
            save(next);
        }
    }

    private static List<UnsettledPeriod> bounded(List<UnsettledPeriod> all) {
        if (all.size() > PERIODS_MAX) {
            int first = Collections.min(
                    IntStream.range(0, all.size() - 1).boxed().toList(),
                    Comparator.comparingLong(
                            i -> all.get(i + 1).from() - all.get(i).to()));
            UnsettledPeriod second = all.remove(first + 1);
            all.set(first, new UnsettledPeriod(all.get(first).from(), second.to()));
        }
        return all;
    }

    private void save(List<UnsettledPeriod> next) {
        periods = List.copyOf(next);
        rows.changes().put(table, KEY, new Row(periods)).commit();
    }
}
