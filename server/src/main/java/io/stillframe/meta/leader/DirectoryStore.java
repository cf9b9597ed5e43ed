package io.stillframe.meta.leader;

import io.stillframe.meta.Founding;
import io.stillframe.meta.MetaTable;
import io.stillframe.meta.calls.Internal;
import io.stillframe.meta.placement.Directory;
import io.stillframe.meta.placement.DirectoryEntry;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** Keeps the directory's descriptors in the metadata group, and hands out range ids. Leaders and load are not stored. */
final class DirectoryStore {
    private static final String IDS_RESERVED = "range-ids-reserved";
    private static final int IDS_PER_RESERVATION = 256;

    private final Rows rows;
    private final Loop loop;
    private final MetaTable<RangeDescriptor> table;
    private final Directory directory = new Directory();
    private LongConsumer onNews = _ -> {};
    private long lastId;
    private CompletableFuture<Void> reservation = CompletableFuture.completedFuture(null);

    DirectoryStore(Rows rows, Loop loop) {
        this.rows = rows;
        this.loop = loop;
        table = rows.table("meta.ranges", RangeDescriptor.class);
        table.rows().values().forEach(range -> directory.offer(leaderless(range), loop.nanoTime()));
        StoredTable.of(table).rows.clear();
        lastId = Math.max(Founding.FIRST_RANGE_ID, rows.number(IDS_RESERVED));
    }

    void found(Founding founding, Rows.Batch changes) {
        founding.firstRanges().forEach(range -> offer(leaderless(range), changes));
    }

    Directory directory() {
        return directory;
    }

    /** Names the listener that hears of each range on which a leaseholder has reported. */
    void onNews(LongConsumer listener) {
        onNews = listener;
    }

    void offer(List<Route> routes) {
        Rows.Batch changes = rows.changes();
        routes.forEach(route -> offer(route, changes));
        changes.commit();
    }

    void hear(List<Internal.RangeReport> reports) {
        offer(reports.stream().map(Internal.RangeReport::route).toList());
        for (Internal.RangeReport report : reports) {
            if (report.figures() != null) {
                directory.measure(report.route(), report.figures(), loop.nanoTime());
            }
            onNews.accept(report.route().range().id());
        }
    }

    /** For each replica, the descriptor that has overtaken it, if there is one. */
    Internal.NewerRanges newerThan(List<Route> replicas) {
        List<Internal.Newer> newer = new ArrayList<>();
        for (Route replica : replicas) {
            RangeDescriptor range = replica.range();
            DirectoryEntry sameId = directory.get(range.id());
            DirectoryEntry current =
                    sameId != null ? sameId : directory.at(range.span().start());
            if (current != null && current.range().generation() > range.generation()) {
                newer.add(new Internal.Newer(range.id(), current.range()));
            }
        }
        return new Internal.NewerRanges(newer);
    }

    /** An id that no leader has handed out, or ever will. */
    CompletableFuture<Long> newRangeId() {
        long id = ++lastId;
        if (id > rows.number(IDS_RESERVED)) {
            reservation =
                    rows.changes().set(IDS_RESERVED, id + IDS_PER_RESERVATION).commit();
        }
        return reservation.thenApply(_ -> id);
    }

    private void offer(Route route, Rows.Batch changes) {
        for (long id : directory.offer(route, loop.nanoTime())) {
            DirectoryEntry state = directory.get(id);
            changes.store(table, Long.toString(id), state == null ? null : state.range());
        }
    }

    private static Route leaderless(RangeDescriptor range) {
        return new Route(range, RangeDescriptor.NO_NODE, 0);
    }
}
