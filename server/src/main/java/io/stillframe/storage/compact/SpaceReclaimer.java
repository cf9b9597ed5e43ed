package io.stillframe.storage.compact;

import io.stillframe.protocol.Span;
import io.stillframe.storage.base.Engine;
import io.stillframe.storage.memtable.FreezePolicy;
import io.stillframe.storage.memtable.MemtableView;
import io.stillframe.storage.read.CurrentLayers;
import io.stillframe.storage.read.Demand;
import io.stillframe.storage.read.Layers;
import io.stillframe.storage.read.SpanSizes;
import io.stillframe.storage.run.Catalog;
import java.time.Duration;

/** Now and then, makes the catalog durable, and gives the space of what was compacted or cleared back to the file system, even when idle. */
public final class SpaceReclaimer {
    private static final Duration PERIOD = Duration.ofSeconds(3);

    /**
     * Files go a few at a time. A file system that discards their blocks holds up the log's syncs until it has, and a large
     * compaction frees gigabytes at once. See journal/tail-of-0.8.0.md.
     */
    private static final Duration DELETION_PAUSE = Duration.ofMillis(200);

    private static final long DELETION_BYTES_MIN = 4 << 20;

    /** A step takes at least this share of what waits, so deleting keeps up with any rate of compaction. */
    private static final int DELETION_STEPS = 150;

    /** A smaller engine is not worth shrinking. */
    private static final long HEADROOM_BYTES_MIN = 4 << 20;

    /** Nor is one on a disk that has this many times its headroom to spare. */
    private static final int AMPLE_SPARE_PER_HEADROOM = 4;

    private final Engine engine;
    private final CurrentLayers current;
    private final Catalog catalog;
    private final Maintenance maintenance;
    private final FreezePolicy policy;
    private final Demand demand;
    private final StoreThreads threads;
    private volatile long spareBytes = Long.MAX_VALUE;
    private volatile boolean shortOfSpace;

    /** For the tidy thread. */
    private boolean deleting;

    public SpaceReclaimer(
            Engine engine,
            CurrentLayers current,
            Catalog catalog,
            Maintenance maintenance,
            FreezePolicy policy,
            Demand demand,
            StoreThreads threads) {
        this.engine = engine;
        this.current = current;
        this.catalog = catalog;
        this.maintenance = maintenance;
        this.policy = policy;
        this.demand = demand;
        this.threads = threads;
    }

    public void start() {
        threads.tidyAfter(PERIOD, this::tidy);
    }

    /** Any thread. */
    public void setDiskSpace(long newSpareBytes, boolean isShort) {
        spareBytes = newSpareBytes;
        shortOfSpace = isShort;
    }

    /** The engine compacts only as it is written to, so its garbage could keep a disk full for good. */
    private void shrinkEngine() {
        long headroom = engine.headroomBytes();
        long spare = spareBytes;
        if (headroom >= HEADROOM_BYTES_MIN && (shortOfSpace || spare < AMPLE_SPARE_PER_HEADROOM * headroom)) {
            engine.shrink(headroom + Math.min(0, spare));
        }
    }

    private void deleteSome() {
        long bytes = catalog.deletableBytes();
        boolean needsRoom = shortOfSpace || spareBytes < bytes;
        catalog.deleteFiles(needsRoom ? bytes : Math.max(DELETION_BYTES_MIN, bytes / DELETION_STEPS));
        deleting = catalog.deletableBytes() > 0;
        if (deleting) {
            threads.tidyAfter(DELETION_PAUSE, this::deleteSome);
        }
    }

    private void tidy() {
        demand.endPeriod(PERIOD.toSeconds());
        maintenance.freezeIf(MemtableView::changesSpans);
        catalog.dropIdleReadAhead();
        catalog.checkpointKeepingFiles();
        if (!deleting) {
            deleteSome();
        }
        shrinkEngine();
        try (Layers layers = current.pin()) {
            policy.setStoreBytes(new SpanSizes(layers).estimateBytes(Span.ALL));
        }
        start();
    }
}
