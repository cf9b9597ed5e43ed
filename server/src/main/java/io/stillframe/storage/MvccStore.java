package io.stillframe.storage;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The store, over any engine and folder. This class only joins its parts; {@link Layers} describes the layout. */
final class MvccStore implements Store {
    private static final Logger LOG = LoggerFactory.getLogger(MvccStore.class);
    private static final byte[] FORMAT_ROW = Rows.bookkeeping("format");
    private static final byte[] FORMAT = {3};

    private final Engine engine;
    private final SegmentFolder folder;
    private final Background background;
    private final FreezePolicy policy = new FreezePolicy();
    private final GcThreshold threshold;
    private final LatestCache cache;
    private final Front front;
    private final Maintenance maintenance;

    MvccStore(Engine engine, SegmentFolder folder, StoreSizes sizes, Background background) {
        checkFormat(engine, folder);
        this.engine = engine;
        this.folder = folder;
        this.background = background;
        threshold = new GcThreshold(engine.live());
        cache = new LatestCache(sizes.cacheBytes());
        Segments segments = new Segments(folder, sizes.indexBytes());
        Catalog catalog = new Catalog(engine, segments, sizes, threshold);
        front = new Front(catalog.stored(), sizes.tableBytes(), policy, threshold);
        maintenance = new Maintenance(front, catalog, cache, sizes, policy, threshold, background);
        maintenance.start();
        new Housekeeper(engine, segments, front, maintenance, policy, background).start();
    }

    @Override
    public Batch batch() {
        return new StoreBatch(this);
    }

    @Override
    public Version latest(Key key) {
        long hash = Row.hash(key);
        // The ticket comes before the layers: a table that is drained in between is then either read or noticed.
        long ticket = cache.ticket(hash);
        try (Layers layers = front.pin()) {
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
        return inMemory(front.layers(), key, Row.hash(key));
    }

    @Override
    public Snapshot snapshot() {
        return new StoreSnapshot(front, threshold);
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

    void commit(List<Change> changes, long newestTimestamp) {
        if (front.commit(changes, newestTimestamp)) {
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

    private static void checkFormat(Engine engine, SegmentFolder folder) {
        byte[] format = engine.live().get(Table.SYSTEM, FORMAT_ROW);
        if (format == null) {
            if (!folder.list().isEmpty()) {
                throw new DamagedStoreException(
                        "it has history segments, but the tables that list them are gone", null);
            }
            Engine.Writes writes = engine.writes();
            writes.put(Table.SYSTEM, FORMAT_ROW, FORMAT);
            writes.commit();
            engine.flush();
        } else if (!Arrays.equals(format, FORMAT)) {
            throw new IllegalStateException("The store has format " + Arrays.toString(format)
                    + ", which this release cannot read. Start the node with the release that wrote it.");
        }
    }
}
