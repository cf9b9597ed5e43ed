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

    private void tidy() {
        demand.endPeriod(PERIOD.toSeconds());
        maintenance.freezeIf(MemtableView::changesSpans);
        catalog.dropIdleReadAhead();
        catalog.checkpoint();
        shrinkEngine();
        try (Layers layers = current.pin()) {
            policy.setStoreBytes(new SpanSizes(layers).estimateBytes(Span.ALL));
        }
        start();
    }
}
