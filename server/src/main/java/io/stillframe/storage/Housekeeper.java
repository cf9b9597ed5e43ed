package io.stillframe.storage;

import io.stillframe.protocol.Span;
import java.time.Duration;
import java.util.List;

/**
 * Now and then, gives the space of what was deleted back to the file system, and measures the store. An engine that
 * takes no writes would otherwise keep its deletions in memory, and the deleted rows on disk, for ever.
 */
final class Housekeeper {
    private static final Duration PERIOD = Duration.ofSeconds(5);

    /** A compaction rewrites whole files, which is not worth it to free less than this. */
    private static final long RECLAIMED_BYTES_MIN = 1 << 20;

    private final Engine engine;
    private final StoreWriter writer;
    private final Buckets buckets;
    private final BucketPolicy policy;
    private final Background background;

    /** Starts out of date, in case the store last stopped between a deletion and its compaction. */
    private long deletionsReclaimed = -1;

    Housekeeper(Engine engine, StoreWriter writer, Buckets buckets, BucketPolicy policy, Background background) {
        this.engine = engine;
        this.writer = writer;
        this.buckets = buckets;
        this.policy = policy;
        this.background = background;
    }

    void start() {
        background.onWriterAfter(PERIOD, this::tidy);
    }

    private void tidy() {
        boolean reclaim = writer.deletions() != deletionsReclaimed;
        deletionsReclaimed = writer.deletions();
        Engine.Bounds dropped = buckets.droppedRows();
        List<Span> cleared = writer.takeClearedSpans();
        background.onWorker(() -> {
            if (reclaim) {
                engine.flush();
                engine.compact(Table.LOG, dropped);
                cleared.forEach(this::reclaim);
            }
            policy.setStoreBytes(new SpanSizes(engine, buckets.list()).estimateBytes(Span.ALL));
            start();
        });
    }

    private void reclaim(Span span) {
        reclaim(Table.BASE, Rows.bounds(Rows.MAIN_SECTION, span));
        reclaim(Table.HEAD, Rows.bounds(Rows.MAIN_SECTION, span));
        for (Bucket bucket : buckets.list()) {
            reclaim(Table.LOG, Rows.bounds(bucket.id(), span));
        }
    }

    private void reclaim(Table table, Engine.Bounds bounds) {
        if (engine.estimateBytes(table, List.of(bounds)) >= RECLAIMED_BYTES_MIN) {
            engine.compact(table, bounds);
        }
    }
}
