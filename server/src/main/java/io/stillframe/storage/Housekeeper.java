package io.stillframe.storage;

import io.stillframe.protocol.Span;
import java.time.Duration;

/**
 * Now and then, gives the space of what was deleted back to the file system, and measures the store. An engine that
 * takes no writes would otherwise keep its deletions in memory, and the deleted rows on disk, for ever.
 */
final class Housekeeper {
    private static final Duration PERIOD = Duration.ofSeconds(5);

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
        background.onWorker(() -> {
            if (reclaim) {
                engine.flush();
                engine.compact(Table.LOG, dropped);
            }
            policy.setStoreBytes(new SpanSizes(engine, buckets.list()).estimateBytes(Span.ALL));
            start();
        });
    }
}
