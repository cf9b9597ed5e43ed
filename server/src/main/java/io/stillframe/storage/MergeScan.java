package io.stillframe.storage;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.Engine.Caching;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page by merging the buckets that the selection touches, and the base if it needs that.
 *
 * <p>While a bucket is being folded, some of its versions are in the base too. Both are at or below the selection's
 * start, where only the newest run that has the key counts, so the page is the same however far the fold has come.
 */
final class MergeScan implements AutoCloseable {
    private final Cursor cursor;
    private final Selection selection;
    private final PageBuilder page;
    private final List<Run> opened = new ArrayList<>();
    private final PriorityQueue<Run> waiting = new PriorityQueue<>();

    /** The runs that hold the key being read, oldest first. */
    private final List<Run> holders = new ArrayList<>();

    private MergeScan(Cursor cursor, Selection selection, PageLimits limits) {
        this.cursor = cursor;
        this.selection = selection;
        this.page = new PageBuilder(limits);
    }

    static Page read(Engine.View snapshot, List<Bucket> buckets, PageRequest request) {
        try (MergeScan scan = new MergeScan(request.cursor(), request.selection(), request.limits())) {
            if (request.selection().withBase()) {
                scan.open(snapshot, Rows.MAIN_SECTION, request.span(), request.caching());
            }
            for (Bucket bucket : buckets) {
                if (bucket.mayHold(request.selection())) {
                    scan.open(snapshot, bucket.id(), request.span(), request.caching());
                }
            }
            return scan.page.finish(scan.readKeys());
        }
    }

    @Override
    public void close() {
        opened.forEach(Run::close);
    }

    private void open(Engine.View snapshot, long section, Span span, Caching caching) {
        Run run = new Run(snapshot, section, opened.size(), span, caching, page);
        opened.add(run);
        run.seek(span.start(), 0);
        requeue(run);
    }

    /** Returns where the next page starts. */
    private @Nullable Cursor readKeys() {
        while (!waiting.isEmpty()) {
            Key key = waiting.element().key();
            if (page.isFull()) {
                return Cursor.at(key);
            }
            holders.clear();
            do {
                holders.add(waiting.remove());
            } while (!waiting.isEmpty() && waiting.element().key().equals(key));
            Cursor resume = readKey(key, key.equals(cursor.key()) ? cursor.afterTimestamp() : 0);
            if (resume != null) {
                return resume;
            }
            for (Run run : holders) {
                run.skip(key, Long.MAX_VALUE);
                requeue(run);
            }
        }
        return null;
    }

    /** Adds the key's versions after the given timestamp. Returns a cursor if the page fills before their end. */
    private @Nullable Cursor readKey(Key key, long after) {
        long start = Math.max(selection.from(), after);
        long newestAdded = after;
        if (selection.withBase() && after < selection.from()) {
            Version base = takeNewest(key, start);
            if (base != null && base.isLive() && base.timestamp() > after) {
                page.add(base);
                newestAdded = base.timestamp();
            }
        }
        for (Run run : holders) {
            run.skip(key, start);
            while (run.isAt(key, selection.to())) {
                if (newestAdded > after && page.isFull()) {
                    return new Cursor(key, newestAdded);
                }
                Version version = run.take();
                page.add(version);
                newestAdded = version.timestamp();
            }
        }
        return null;
    }

    private @Nullable Version takeNewest(Key key, long bound) {
        for (int i = holders.size() - 1; i >= 0; i--) {
            if (holders.get(i).isAt(key, bound)) {
                return holders.get(i).takeNewest(bound);
            }
        }
        return null;
    }

    private void requeue(Run run) {
        if (!run.isExhausted()) {
            waiting.add(run);
        }
    }
}
