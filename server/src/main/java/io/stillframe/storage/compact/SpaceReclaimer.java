package io.stillframe.storage.compact;

import io.stillframe.protocol.Span;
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

    private final CurrentLayers current;
    private final Catalog catalog;
    private final Maintenance maintenance;
    private final FreezePolicy policy;
    private final Demand demand;
    private final StoreThreads threads;

    public SpaceReclaimer(
            CurrentLayers current,
            Catalog catalog,
            Maintenance maintenance,
            FreezePolicy policy,
            Demand demand,
            StoreThreads threads) {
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
        try (Layers layers = current.pin()) {
            policy.setStoreBytes(new SpanSizes(layers).estimateBytes(Span.ALL));
        }
        start();
    }
}
