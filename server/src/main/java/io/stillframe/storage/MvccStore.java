package io.stillframe.storage;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.disk.DiskFailureException;
import io.stillframe.governor.Flow;
import io.stillframe.mvcc.ExpiryGuard;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.base.Engine;
import io.stillframe.storage.cache.LatestCache;
import io.stillframe.storage.compact.Maintenance;
import io.stillframe.storage.compact.SpaceReclaimer;
import io.stillframe.storage.compact.StoreThreads;
import io.stillframe.storage.lookup.LatestVersions;
import io.stillframe.storage.lookup.Lookups;
import io.stillframe.storage.memtable.Change;
import io.stillframe.storage.memtable.FreezePolicy;
import io.stillframe.storage.read.CurrentLayers;
import io.stillframe.storage.read.Demand;
import io.stillframe.storage.read.Layers;
import io.stillframe.storage.read.SpanSizes;
import io.stillframe.storage.run.Catalog;
import io.stillframe.storage.run.GcThreshold;
import io.stillframe.storage.run.ParcelFiles;
import io.stillframe.storage.run.Run;
import io.stillframe.storage.run.SegmentFolder;
import io.stillframe.storage.run.Segments;
import io.stillframe.storage.run.Slice;
import io.stillframe.storage.run.StoreFormat;
import io.stillframe.storage.run.StoreSizes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Snapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The store, over any engine and folder. This class only joins its parts; {@link Layers} describes the layout. */
final class MvccStore implements Store {
    private static final Logger LOG = LoggerFactory.getLogger(MvccStore.class);

    private final Engine engine;
    private final StoreSizes sizes;
    private final SegmentFolder folder;
    private final StoreThreads threads;
    private final FreezePolicy policy = new FreezePolicy();
    private final Demand demand = new Demand();
    private final GcThreshold threshold;
    private final Segments segments;
    private final Catalog catalog;
    private final ParcelFiles parcels;
    private final CurrentLayers current;
    private final Maintenance maintenance;
    private final SpaceReclaimer reclaimer;
    private final LatestVersions latest;
    private final Lookups lookups;
    private final List<StoreSnapshot> standing = new CopyOnWriteArrayList<>();

    MvccStore(Engine engine, SegmentFolder folder, StoreSizes sizes, StoreThreads threads) {
        int format = StoreFormat.read(engine, folder);
        this.engine = engine;
        this.sizes = sizes;
        this.folder = folder;
        this.threads = threads;
        threshold = new GcThreshold(engine.live());
        LatestCache cache = new LatestCache(sizes.cacheBytes());
        segments = new Segments(folder, sizes);
        catalog = new Catalog(engine, segments, sizes, threshold);
        StoreFormat.bringUpToDate(format, engine, catalog);
        parcels = new ParcelFiles(folder, sizes, catalog.unlistedParcels());
        current = new CurrentLayers(catalog.stored(), sizes.tableBytes(), policy, threshold);
        latest = new LatestVersions(current, cache, demand);
        lookups = new Lookups(latest, folder, threads);
        maintenance = new Maintenance(current, catalog, cache, sizes, policy, demand, threshold, threads);
        maintenance.start();
        reclaimer = new SpaceReclaimer(engine, current, catalog, maintenance, policy, demand, threads);
        reclaimer.start();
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
        return latest.find(key);
    }

    @Override
    public void fetchLatest(Key key, Consumer<Version> then, Consumer<DamagedStoreException> onDamage) {
        lookups.start(key, then, onDamage);
    }

    @Override
    public void prefetch(Key key, Runnable then) {
        lookups.prefetch(key, then);
    }

    @Override
    public boolean hasDamage() {
        return segments.damaged().mayCostRows();
    }

    @Override
    public Set<Span> damagedAmong(List<Span> spans) {
        try (Layers layers = current.pin()) {
            List<Run> runs = new ArrayList<>(layers.stored().runs());
            layers.recent().forEach(table -> runs.add(table.parcels()));
            return segments.damaged().examine(runs, spans);
        }
    }

    @Override
    public @Nullable Version cachedLatest(Key key) {
        return latest.findCached(key);
    }

    @Override
    public Snapshot snapshot() {
        return new StoreSnapshot(current, threshold, demand, sizes);
    }

    @Override
    public Snapshot standingSnapshot() {
        StoreSnapshot snapshot = new StoreSnapshot(current, threshold, demand, sizes);
        standing.removeIf(StoreSnapshot::isClosed);
        standing.add(snapshot);
        return snapshot;
    }

    @Override
    public void flush() {
        maintenance.flushEverything();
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
    public void setExpiryGuard(ExpiryGuard guard) {
        threshold.setExpiryGuard(guard);
    }

    @Override
    public void setRetentionNanos(long retentionNanos) {
        policy.setRetentionNanos(retentionNanos);
    }

    @Override
    public void setDiskSpace(long spareBytes, boolean isShort) {
        maintenance.setDiskSpace(spareBytes, isShort);
        reclaimer.setDiskSpace(spareBytes, isShort);
    }

    @Override
    public long headroomBytes() {
        return engine.headroomBytes();
    }

    @Override
    public void setCompactionPace(Flow flow) {
        maintenance.setPace(flow);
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
        try (Layers layers = current.pin()) {
            return new SpanSizes(layers).estimateBytes(span);
        }
    }

    @Override
    public @Nullable Key middleKey(Span span) {
        try (Layers layers = current.pin()) {
            return new SpanSizes(layers).middleKey(span);
        }
    }

    @Override
    public void close() {
        if (!threads.stop()) {
            return;
        }
        try {
            standing.forEach(StoreSnapshot::close);
            lookups.close();
            maintenance.flushEverything();
        } catch (DamagedStoreException | DiskFailureException e) {
            LOG.warn("The store closes without its newest batches, as in a crash. {}", e.getMessage());
        } finally {
            maintenance.close();
            // This comes first, since it ends any long compaction that the tidy thread has asked of RocksDB.
            engine.close();
            threads.awaitTidying();
            folder.close();
        }
    }

    /** Also below the GC threshold, where only kept history is whole. */
    Version find(Key key, long asOf) {
        try (Layers layers = current.pin()) {
            return layers.find(key, asOf);
        }
    }

    Catalog catalog() {
        return catalog;
    }

    Segments segments() {
        return segments;
    }

    void commit(List<Change> changes, List<Slice> ingested, long newestTimestamp, long rowBytes) {
        demand.onWritten(rowBytes);
        if (current.commit(changes, ingested, newestTimestamp)) {
            maintenance.onFrozen();
        }
    }

    List<Run> runs() {
        return current.layers().stored().runs();
    }
}
