package io.stillframe.storage;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Snapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The store, over any engine and folder. This class only joins its parts; {@link Layers} describes the layout. */
final class MvccStore implements Store {
    private static final Logger LOG = LoggerFactory.getLogger(MvccStore.class);

    private final Engine engine;
    private final SegmentFolder folder;
    private final Background background;
    private final FreezePolicy policy = new FreezePolicy();
    private final ScanDemand scans = new ScanDemand();
    private final GcThreshold threshold;
    private final LatestCache cache;
    private final Segments segments;
    private final ParcelFiles parcels;
    private final Front front;
    private final Maintenance maintenance;

    MvccStore(Engine engine, SegmentFolder folder, StoreSizes sizes, Background background) {
        StoreFormat.check(engine, folder);
        this.engine = engine;
        this.folder = folder;
        this.background = background;
        threshold = new GcThreshold(engine.live());
        cache = new LatestCache(sizes.cacheBytes());
        segments = new Segments(folder, sizes.indexBytes());
        Catalog catalog = new Catalog(engine, segments, sizes, threshold);
        parcels = new ParcelFiles(folder, sizes, catalog.unlistedParcels());
        front = new Front(catalog.stored(), sizes.tableBytes(), policy, threshold);
        maintenance = new Maintenance(front, catalog, cache, sizes, policy, scans, threshold, background);
        maintenance.start();
        new Housekeeper(engine, segments, front, maintenance, policy, scans, background).start();
    }

    @Override
    public Batch batch() {
        return new StoreBatch(this);
    }

    @Override
    public ParcelFiles parcels() {
        return parcels;
    }

    @Override
    public Version latest(Key key) {
        long hash = Row.hash(key);
        // The ticket comes before the layers: a table that is drained in between is then either read or noticed.
        long ticket = cache.ticket(hash);
        try (Layers layers = front.pin()) {
            if (layers.hasRecentParcelAt(key)) {
                return layers.find(key, Long.MAX_VALUE);
            }
            Version version = inMemory(layers, key, hash);
            if (version == null) {
                version = layers.stored().find(key, hash, Long.MAX_VALUE);
                cache.fill(version, hash, ticket);
            }
            return version;
        }
    }

    @Override
    public @Nullable Version cachedLatest(Key key) {
        Layers layers = front.layers();
        return layers.hasRecentParcelAt(key) ? null : inMemory(layers, key, Row.hash(key));
    }

    @Override
    public Snapshot snapshot() {
        return new StoreSnapshot(front, threshold, scans);
    }

    @Override
    public void flush() {
        maintenance.drainEverything();
        engine.flush();
    }

    @Override
    public long gcThreshold() {
        return threshold.get();
    }

    @Override
    public void raiseGcThreshold(long raised) {
        threshold.raise(raised);
    }

    @Override
    public void setRetentionNanos(long retentionNanos) {
        policy.setRetentionNanos(retentionNanos);
    }

    @Override
    public void setShortOfSpace(boolean isShort) {
        maintenance.setShortOfSpace(isShort);
    }

    @Override
    public void expectBackup() {
        policy.expectBackup();
    }

    @Override
    public long collectedVersions() {
        return maintenance.collectedVersions();
    }

    @Override
    public long estimateBytes(Span span) {
        try (Layers layers = front.pin()) {
            return new SpanSizes(engine, layers).estimateBytes(span);
        }
    }

    @Override
    public @Nullable Key middleKey(Span span) {
        try (Layers layers = front.pin()) {
            return new SpanSizes(engine, layers).middleKey(span);
        }
    }

    @Override
    public void close() {
        if (!background.stop()) {
            return;
        }
        try {
            maintenance.drainEverything();
        } catch (DamagedStoreException | DiskFailureException e) {
            LOG.warn("The store closes without its newest batches, as in a crash. {}", e.getMessage());
        } finally {
            maintenance.close();
            engine.close();
            folder.close();
        }
    }

    Segments segments() {
        return segments;
    }

    void commit(List<Change> changes, List<Slice> ingested, long newestTimestamp) {
        if (front.commit(changes, ingested, newestTimestamp)) {
            maintenance.onFrozen();
        }
    }

    int runCount() {
        return front.layers().stored().runs().size();
    }

    private @Nullable Version inMemory(Layers layers, Key key, long hash) {
        Version recent = layers.findRecent(key, hash, Long.MAX_VALUE);
        return recent != null ? recent : cache.get(key, hash);
    }
}
