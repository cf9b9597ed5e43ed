package io.stillframe.storage.compact;

import io.stillframe.protocol.Span;
import io.stillframe.storage.base.Engine;
import io.stillframe.storage.base.EngineRows;
import io.stillframe.storage.base.Table;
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

    /** A compaction rewrites whole files, which is not worth it to free less than this. */
    private static final long RECLAIMED_BYTES_MIN = 1 << 20;

    private final Engine engine;
    private final CurrentLayers current;
    private final Catalog catalog;
    private final Maintenance maintenance;
    private final FreezePolicy policy;
    private final Demand demand;
    private final StoreThreads threads;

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

    private void tidy() {
        demand.endPeriod(PERIOD.toSeconds());
        maintenance.freezeIf(MemtableView::changesSpans);
        catalog.dropIdleReadAhead();
        catalog.checkpoint();
        catalog.takeDeletedFromBase().forEach(this::reclaim);
        try (Layers layers = current.pin()) {
            policy.setStoreBytes(new SpanSizes(engine, layers).estimateBytes(Span.ALL));
        }
        start();
    }

    private void reclaim(Span span) {
        if (engine.estimateBytes(Table.BASE, EngineRows.bounds(span)) >= RECLAIMED_BYTES_MIN) {
            engine.compact(Table.BASE, EngineRows.bounds(span));
        }
    }
}
