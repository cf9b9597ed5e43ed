package io.stillframe.storage;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a short page of the state at one timestamp by merging the base with the heads, and looking each head up. Unlike
 * a {@link MergeScan}, it costs no more when there are many buckets.
 */
final class HeadScan {
    /** A key with no live version at the timestamp may have cost a seek in every bucket, which bytes do not show. */
    private static final int MISSES_MAX = 256;

    private final Engine.View snapshot;
    private final List<Bucket> buckets;
    private final PageRequest request;
    private final PageBuilder page;
    private final Deque<Version> base = new ArrayDeque<>();
    private int misses;

    private HeadScan(Engine.View snapshot, List<Bucket> buckets, PageRequest request) {
        this.snapshot = snapshot;
        this.buckets = buckets;
        this.request = request;
        this.page = new PageBuilder(request.limits());
    }

    static Page read(Engine.View snapshot, List<Bucket> buckets, PageRequest request) {
        HeadScan scan = new HeadScan(snapshot, buckets, request);
        // Reading the base first gives the heads a near end. A fold leaves long runs of deleted heads behind it, and
        // the engine would step through them all in search of one more.
        Key horizon = scan.readBase();
        Key stop = scan.merge(horizon == null ? request.span() : request.span().withEnd(horizon));
        Key resume = stop != null ? stop : horizon;
        return scan.page.finish(resume == null ? null : Cursor.at(resume));
    }

    /** Reads as much of the base as could fit in the page, and returns its next key. */
    private @Nullable Key readBase() {
        PageBuilder budget = new PageBuilder(request.limits());
        try (Run run = new Run(snapshot, Rows.MAIN_SECTION, 0, request.span(), request.caching(), budget)) {
            run.seek(request.cursor().key(), 0);
            while (!run.isExhausted() && !budget.isFull()) {
                base.add(run.take());
                budget.add(base.getLast());
            }
            return run.isExhausted() ? null : run.key();
        }
    }

    /** Returns the first key of the span that did not fit. */
    private @Nullable Key merge(Span span) {
        Engine.Bounds bounds = Rows.bounds(Rows.MAIN_SECTION, span);
        try (Engine.Scanner heads = snapshot.scan(Table.HEAD, bounds, request.caching())) {
            for (byte[] row = heads.seekAtOrAfter(bounds.start()); row != null; row = heads.next()) {
                Key key = Rows.key(row);
                Key stop = addBaseBefore(key);
                if (stop != null || page.isFull() || misses >= MISSES_MAX) {
                    return stop != null ? stop : key;
                }
                if (!base.isEmpty() && base.getFirst().key().equals(key)) {
                    base.removeFirst();
                }
                Head head = Head.decode(key, heads.value());
                offer(PointReads.asOf(
                        snapshot, buckets, key, head, request.selection().to()));
            }
        }
        return addBaseBefore(null);
    }

    /** Returns the first of those keys that did not fit. */
    private @Nullable Key addBaseBefore(@Nullable Key end) {
        while (!base.isEmpty() && (end == null || base.getFirst().key().isBefore(end))) {
            if (page.isFull()) {
                return base.getFirst().key();
            }
            offer(base.removeFirst());
        }
        return null;
    }

    private void offer(Version version) {
        Cursor cursor = request.cursor();
        page.charge(version.logicalBytes());
        if (version.isLive()
                && (version.timestamp() > cursor.afterTimestamp()
                        || !version.key().equals(cursor.key()))) {
            page.add(version);
        } else {
            misses++;
        }
    }
}
