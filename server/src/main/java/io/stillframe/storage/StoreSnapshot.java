package io.stillframe.storage;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import java.util.List;
import java.util.function.BiConsumer;

/** A pinned state of the engine, with the buckets that it may hold and the threshold that it satisfies. */
final class StoreSnapshot implements Store.Snapshot {
    /** Opening a bucket for a merge costs about as much as looking up this many keys. */
    private static final int LOOKUPS_PER_BUCKET = 4;

    private final Engine.View view;
    private final List<Bucket> buckets;
    private final long gcThreshold;

    private StoreSnapshot(Engine.View view, List<Bucket> buckets, long gcThreshold) {
        this.view = view;
        this.buckets = buckets;
        this.gcThreshold = gcThreshold;
    }

    /** Pins first and reads the threshold afterwards. The other way round, GC could run in between. */
    static StoreSnapshot pin(Engine engine, Buckets buckets, GcThreshold threshold) {
        while (true) {
            List<Bucket> listed = buckets.list();
            Engine.View view = engine.snapshot();
            if (buckets.list() == listed) {
                return new StoreSnapshot(view, listed, threshold.get());
            }
            view.close();
        }
    }

    @Override
    public long gcThreshold() {
        return gcThreshold;
    }

    @Override
    public Version get(Key key, long asOf) {
        checkRetained(asOf);
        return PointReads.asOf(view, buckets, key, asOf);
    }

    @Override
    public Page read(Cursor cursor, Key end, Selection selection, PageLimits limits) {
        checkRetained(selection.from());
        PageRequest request = new PageRequest(cursor, end, selection, limits);
        if (!request.span().endsAfter(cursor.key())) {
            return new Page(List.of(), null, 0);
        }
        return request.isForeground() && limits.versions() <= buckets.size() * LOOKUPS_PER_BUCKET
                ? HeadScan.read(view, buckets, request)
                : MergeScan.read(view, buckets, request);
    }

    @Override
    public void forEachSystem(Span span, BiConsumer<Key, byte[]> action) {
        Engine.Bounds bounds = Rows.bounds(Rows.MAIN_SECTION, span);
        try (Engine.Scanner rows = view.scan(Table.SYSTEM, bounds, Engine.Caching.BYPASS)) {
            for (byte[] row = rows.seekAtOrAfter(bounds.start()); row != null; row = rows.next()) {
                action.accept(Rows.key(row), Rows.rest(rows.value()));
            }
        }
    }

    @Override
    public void close() {
        view.close();
    }

    private void checkRetained(long timestamp) {
        if (timestamp < gcThreshold) {
            throw new StillframeException(
                    ErrorCode.TOOOLD,
                    "Timestamp " + timestamp + " is older than the retained history, which starts at " + gcThreshold
                            + ". Use a later timestamp, or raise history.retention to keep more from now on.");
        }
    }
}
