package io.stillframe.range.state;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.Store;
import io.stillframe.storage.row.Clearing;
import io.stillframe.storage.run.CopiedSlice;
import io.stillframe.storage.run.Parcel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A batch that reads the store, and only lists what it is given. See {@link Remains}. */
final class TailBatch implements Store.Batch {

    private static final int VERSION_OVERHEAD_BYTES = 200;

    /** The metadata group's rows are among them, as {@link MetaRows} carries those. */
    final List<Version> versions = new ArrayList<>();

    private final Map<Key, Version> newest = new HashMap<>();
    private final Store store;
    private long heapBytes;

    TailBatch(Store store) {
        this.store = store;
    }

    long heapBytes() {
        return heapBytes;
    }

    List<Version> take() {
        List<Version> taken = List.copyOf(versions);
        versions.clear();
        newest.clear();
        heapBytes = 0;
        return taken;
    }

    @Override
    public void put(Version version) {
        heapBytes += version.logicalBytes() + VERSION_OVERHEAD_BYTES;
        versions.add(version);
        newest.put(version.key(), version);
    }

    @Override
    public Version latest(Key key) {
        Version own = newest.get(key);
        return own != null ? own : store.latest(key);
    }

    @Override
    public Version cachedLatest(Key key) {
        return latest(key);
    }

    @Override
    public void putSystem(Key key, byte[] value) {
        versions.add(new Version(key, 0, value));
    }

    @Override
    public void deleteSystem(Key key) {
        versions.add(Version.absent(key));
    }

    @Override
    public void ingest(Parcel parcel, List<Span> parts, long timestamp) {
        throw unsupported();
    }

    @Override
    public void adopt(CopiedSlice slice, long fileId) {
        throw unsupported();
    }

    @Override
    public void clear(Clearing clearing) {
        throw unsupported();
    }

    @Override
    public void clearSystem(Span span) {
        throw unsupported();
    }

    @Override
    public void raiseGcThreshold(long threshold) {
        throw unsupported();
    }

    @Override
    public void commit() {
        throw unsupported();
    }

    private static UnsupportedOperationException unsupported() {
        return new UnsupportedOperationException("a log's tail only writes rows");
    }
}
