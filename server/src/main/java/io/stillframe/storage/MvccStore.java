package io.stillframe.storage;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The store, over any engine. This class only joins its parts; {@link Table} describes the layout. */
final class MvccStore implements Store {
    private static final byte[] FORMAT_ROW = Rows.bookkeeping("format");
    private static final byte[] FORMAT = {1};

    private final Engine engine;
    private final Background background;
    private final BucketPolicy policy = new BucketPolicy();
    private final Buckets buckets;
    private final GcThreshold threshold;
    private final LatestCache cache;
    private final StoreWriter writer;
    private final Collector collector;

    MvccStore(Engine engine, long cacheBytes, Background background) {
        checkFormat(engine);
        this.engine = engine;
        this.background = background;
        buckets = new Buckets(engine.live(), policy);
        threshold = new GcThreshold(engine.live());
        cache = new LatestCache(cacheBytes, engine::sequence);
        writer = new StoreWriter(engine, buckets, threshold, cache);
        collector = new Collector(engine, writer, cache, policy::storeBytes, background);
        collector.start();
        new Housekeeper(engine, writer, buckets, policy, background).start();
    }

    @Override
    public Batch batch() {
        return new StoreBatch(this, writer);
    }

    @Override
    public Version latest(Key key) {
        Version cached = cache.get(key);
        if (cached != null) {
            return cached;
        }
        // Pinning takes a lock in the engine, so it is left for when the key changes between the two lookups.
        long ticket = cache.ticket(key);
        Version version = PointReads.latest(engine.live(), key);
        if (version == null || cache.ticket(key) != ticket) {
            try (Snapshot snapshot = snapshot()) {
                return snapshot.get(key, Long.MAX_VALUE);
            }
        }
        cache.fill(version, ticket);
        return version;
    }

    @Override
    public @Nullable Version cachedLatest(Key key) {
        return cache.get(key);
    }

    @Override
    public Snapshot snapshot() {
        return StoreSnapshot.pin(engine, buckets, threshold);
    }

    @Override
    public void flush() {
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
        return collector.collectedVersions();
    }

    @Override
    public long estimateBytes(Span span) {
        return new SpanSizes(engine, buckets.list()).estimateBytes(span);
    }

    @Override
    public @Nullable Key middleKey(Span span) {
        return new SpanSizes(engine, buckets.list()).middleKey(span);
    }

    @Override
    public void close() {
        background.stop();
        engine.close();
    }

    int bucketCount() {
        return buckets.list().size();
    }

    private static void checkFormat(Engine engine) {
        byte[] format = engine.live().get(Table.SYSTEM, FORMAT_ROW);
        if (format == null) {
            Engine.Writes writes = engine.writes();
            writes.put(Table.SYSTEM, FORMAT_ROW, FORMAT);
            writes.commit();
        } else if (!Arrays.equals(format, FORMAT)) {
            throw new IllegalStateException("The store has format " + Arrays.toString(format)
                    + ", which this release cannot read. Start the node with the release that wrote it.");
        }
    }
}
