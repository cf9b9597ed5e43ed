package io.stillframe.meta.leader;

import io.stillframe.meta.Founding;
import io.stillframe.meta.MetaTable;
import io.stillframe.meta.calls.Internal;
import io.stillframe.meta.placement.Directory;
import io.stillframe.meta.placement.DirectoryEntry;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.MetaLease;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the directory's descriptors in the metadata group for one term, and hands out range ids. Leaders and load are not stored.
 *
 * <p>The {@link RangeSurvey} and the rows may each know what the other does not. So a term first reads every row into the
 * survey, and then writes all that differs. It writes no descriptor before that, since the row might be the newer.
 */
public final class DirectoryStore {
    static final String IDS_RESERVED = "range-ids-reserved";
    private static final int IDS_PER_RESERVATION = 256;
    private static final int ROWS_PER_TURN = 256;
    private static final Duration PAUSE = Duration.ofNanos(100_000);

    /** Rows are named by decimal ids. One read takes those that differ only in this many last digits. */
    private static final int DIGITS_PER_READ = 5;

    final Rows rows;
    final RangeSurvey survey;
    private final MetaLease lease;
    private final Loop loop;
    private final MetaTable<RangeDescriptor> table;
    private final Directory directory;
    private final CompletableFuture<Void> loaded = new CompletableFuture<>();

    /** By id, the ranges that are known to have a row. */
    private final BitSet stored = new BitSet();

    private final SequencedSet<Long> outdated = new LinkedHashSet<>();
    private LongConsumer onNews = _ -> {};
    private long lastId;
    private CompletableFuture<Void> reservation = CompletableFuture.completedFuture(null);

    public DirectoryStore(MetaLease lease, Loop loop, RangeSurvey survey) {
        this.lease = lease;
        this.loop = loop;
        this.survey = survey;
        directory = survey.directory;
        rows = new Rows(lease, loop);
        table = rows.table(MetaLease.DIRECTORY.replace("/", ""), RangeDescriptor.class);
        lastId = Math.max(Founding.FIRST_RANGE_ID, rows.number(IDS_RESERVED));
    }

    /** Runs {@code lead} at once if the survey is warm, and otherwise when the rows have been read. */
    public void open(Founding founding, Runnable lead) {
        survey.store = this;
        lease.ended().thenRunAsync(this::close, loop);
        if (rows.isNew()) {
            offer(founding.firstRanges().stream()
                    .map(DirectoryStore::leaderless)
                    .toList());
            onLoaded();
            lead.run();
        } else if (survey.isWarm()) {
            // Every node is told the metadata group's voters, so that row cannot wait.
            String ownRow = MetaLease.DIRECTORY + RangeDescriptor.META_ID;
            read(List.of(ownRow, ownRow + "0"), () -> {
                read(boundsOfReads(), this::onLoaded);
                lead.run();
            });
        } else {
            read(boundsOfReads(), () -> {
                onLoaded();
                lead.run();
            });
        }
    }

    /** Completes once the directory has all that earlier leaders stored. */
    CompletableFuture<Void> loaded() {
        return loaded.copy();
    }

    boolean isLoaded() {
        return loaded.isDone() && !loaded.isCompletedExceptionally();
    }

    Directory directory() {
        return directory;
    }

    /** Names the listener that hears of each range on which a leaseholder has reported. */
    void onNews(LongConsumer listener) {
        onNews = listener;
    }

    void offer(List<Route> routes) {
        survey.offer(routes, loop.nanoTime());
    }

    /** See {@link RangeSurvey#hear}. */
    boolean hear(Internal.ReportRanges report) {
        report.changed().forEach(range -> onNews.accept(range.route().range().id()));
        return survey.hear(report, loop.nanoTime());
    }

    void onChanged(List<Long> rangeIds) {
        if (isLoaded()) {
            write(rangeIds);
        } else {
            outdated.addAll(rangeIds);
        }
    }

    /**
     * For each replica, the descriptor that has overtaken it, if there is one.
     *
     * @param hasOutlived whether a voter has shown itself since the node returned
     */
    Internal.NewerRanges newerThan(int node, List<Route> replicas, IntPredicate hasOutlived) {
        Predicate<DirectoryEntry> inDoubt =
                range -> 2 * range.voters().stream().filter(hasOutlived::test).count()
                        <= range.voters().size();
        Predicate<DirectoryEntry> mayNeedNode =
                inDoubt.or(range -> range.voters().contains(node));
        List<Internal.Newer> newer = new ArrayList<>();
        for (Route replica : replicas) {
            RangeDescriptor range = replica.range();
            DirectoryEntry sameId = directory.get(range.id());
            DirectoryEntry current =
                    sameId != null ? sameId : directory.at(range.span().start());
            if (current != null && current.range().generation() > range.generation()) {
                newer.add(new Internal.Newer(
                        range.id(),
                        current.range(),
                        isAnyAfter(current, range.span(), mayNeedNode),
                        inDoubt.test(current)));
            }
        }
        return new Internal.NewerRanges(newer);
    }

    /** Whether any of the span after the first range is in a range that is unknown, or is such a range. */
    private boolean isAnyAfter(DirectoryEntry first, Span span, Predicate<DirectoryEntry> such) {
        DirectoryEntry last = first;
        while (last.span().endsBefore(span)) {
            last = directory.at(last.span().end());
            if (last == null || such.test(last)) {
                return true;
            }
        }
        return false;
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

    private void close() {
        if (survey.store == this) {
            survey.store = null;
        }
        loaded.completeExceptionally(new StillframeException(ErrorCode.UNAVAILABLE, "the metadata leader changed"));
    }

    private List<String> boundsOfReads() {
        int digits = Long.toString(Math.max(lastId, directory.size())).length() - DIGITS_PER_READ;
        long first = digits > 0 ? Math.powExact(10L, digits - 1) : 0;
        List<String> bounds = new ArrayList<>(List.of(MetaLease.DIRECTORY));
        LongStream.range(first + 1, 10 * first).forEach(start -> bounds.add(MetaLease.DIRECTORY + start));
        bounds.add(MetaLease.DIRECTORY + Character.MAX_VALUE);
        return bounds;
    }

    private void read(List<String> bounds, Runnable then) {
        if (bounds.size() < 2) {
            then.run();
            return;
        }
        lease.read(bounds.get(0), bounds.get(1))
                .thenAccept(values -> loop.execute(() ->
                        takeIn(values.iterator(), () -> read(bounds.subList(1, bounds.size()), then))));
    }

    private void takeIn(Iterator<byte[]> values, Runnable then) {
        if (lease.ended().isDone()) {
            return;
        }
        for (int i = 0; i < ROWS_PER_TURN && values.hasNext(); i++) {
            RangeDescriptor row = Json.fromBytes(values.next(), RangeDescriptor.class);
            offer(List.of(leaderless(row)));
            stored.set(Math.toIntExact(row.id()));
            if (row.equals(descriptorOf(row.id()))) {
                outdated.remove(row.id());
            } else {
                outdated.add(row.id());
            }
        }
        loop.schedule(PAUSE, values.hasNext() ? () -> takeIn(values, then) : then);
    }

    private void onLoaded() {
        loaded.complete(null);
        writeOutdated();
    }

    private void writeOutdated() {
        List<Long> some = outdated.stream().limit(ROWS_PER_TURN).toList();
        some.forEach(outdated::remove);
        writeAndGoOn(some, outdated.isEmpty() ? () -> writeMissing(Key.EMPTY) : this::writeOutdated);
    }

    private void writeMissing(Key from) {
        List<DirectoryEntry> page = directory.page(from, ROWS_PER_TURN);
        Key end = page.isEmpty() ? Key.EMPTY : page.getLast().span().end();
        List<Long> missing = page.stream()
                .map(DirectoryEntry::id)
                .filter(id -> !stored.get(Math.toIntExact(id)))
                .toList();
        writeAndGoOn(missing, end.isEmpty() ? () -> {} : () -> writeMissing(end));
    }

    private void writeAndGoOn(List<Long> rangeIds, Runnable next) {
        if (!lease.ended().isDone()) {
            write(rangeIds).thenRun(() -> loop.schedule(PAUSE, next));
        }
    }

    private CompletableFuture<Void> write(List<Long> rangeIds) {
        Rows.Batch changes = rows.changes();
        for (long id : rangeIds) {
            changes.store(table, Long.toString(id), descriptorOf(id));
            stored.set(Math.toIntExact(id));
        }
        return changes.commit();
    }

    private @Nullable RangeDescriptor descriptorOf(long rangeId) {
        DirectoryEntry state = directory.get(rangeId);
        return state == null ? null : state.range();
    }

    private static Route leaderless(RangeDescriptor range) {
        return new Route(range, RangeDescriptor.NO_NODE, 0);
    }
}
