package io.stillframe.storage;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Invariants;
import io.stillframe.storage.memtable.Change;
import io.stillframe.storage.row.Clearing;
import io.stillframe.storage.row.Row;
import io.stillframe.storage.run.CopiedSlice;
import io.stillframe.storage.run.Parcel;
import io.stillframe.storage.run.Slice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Only remembers its changes, until the commit. */
final class StoreBatch implements Store.Batch {
    private final MvccStore store;
    private final List<Change> changes = new ArrayList<>();
    private final List<Slice> ingested = new ArrayList<>();
    private long newestTimestamp;
    private long rowBytes;
    private boolean committed;

    /** The effect of the first changes. It catches up only when it is asked, so blind writes never pay for it. */
    private final Map<Key, Version> newest = new HashMap<>();

    private final List<Clearing> cleared = new ArrayList<>();
    private int changesIndexed;

    StoreBatch(MvccStore store) {
        this.store = store;
    }

    @Override
    public void put(Version version) {
        Invariants.check(version.timestamp() > 0, "a version has a timestamp");
        Invariants.check(version.key().length() <= Character.MAX_VALUE, "a key's length fits in a row");
        add(new Change.Put(version));
        rowBytes += Row.bytesOf(version);
        newestTimestamp = Math.max(newestTimestamp, version.timestamp());
    }

    @Override
    public void ingest(Parcel parcel, List<Span> parts, long timestamp) {
        checkOpen();
        for (Slice slice : store.catalog().slicesOf(parcel, timestamp)) {
            ingested.addAll(parts.equals(List.of(parcel.span())) ? List.of(slice) : slice.partsIn(parts));
        }
        newestTimestamp = Math.max(newestTimestamp, timestamp);
    }

    @Override
    public void adopt(CopiedSlice slice, long fileId) {
        checkOpen();
        ingested.add(slice.in(fileId, store.segments()));
        newestTimestamp = Math.max(newestTimestamp, ingested.getLast().segment().newest());
    }

    @Override
    public Version latest(Key key) {
        Version cached = cachedLatest(key);
        if (cached != null) {
            return cached;
        }
        return cleared.isEmpty() ? store.latest(key) : beneathClears(key);
    }

    @Override
    public @Nullable Version cachedLatest(Key key) {
        while (changesIndexed < changes.size()) {
            index(changes.get(changesIndexed++));
        }
        Version own = newest.get(key);
        if (own != null) {
            return own;
        }
        for (int i = cleared.size() - 1; i >= 0; i--) {
            if (cleared.get(i).span().contains(key)) {
                return cleared.get(i).takesAll() ? Version.absent(key) : null;
            }
        }
        return store.cachedLatest(key);
    }

    @Override
    public void clear(Clearing clearing) {
        Span span = clearing.span();
        if (span.endsAfter(span.start())) {
            add(new Change.Clear(clearing));
        }
    }

    @Override
    public void putSystem(Key key, byte[] value) {
        add(new Change.SetSystem(key, value));
    }

    @Override
    public void deleteSystem(Key key) {
        add(new Change.SetSystem(key, null));
    }

    @Override
    public void clearSystem(Span span) {
        if (span.endsAfter(span.start())) {
            add(new Change.ClearSystem(span));
        }
    }

    @Override
    public void raiseGcThreshold(long threshold) {
        add(new Change.RaiseThreshold(threshold));
    }

    @Override
    public void commit() {
        checkOpen();
        committed = true;
        if (!changes.isEmpty() || !ingested.isEmpty()) {
            store.commit(changes, ingested, newestTimestamp, rowBytes);
        }
    }

    private Version beneathClears(Key key) {
        long bound = Long.MAX_VALUE;
        for (Change change : changes.reversed()) {
            if (change instanceof Change.Clear(Clearing clearing)
                    && clearing.span().contains(key)) {
                bound = Math.min(bound, clearing.after());
            } else if (change instanceof Change.Put(Version own) && own.key().equals(key) && own.timestamp() <= bound) {
                return own;
            }
        }
        return store.find(key, bound);
    }

    private void index(Change change) {
        if (change instanceof Change.Put(Version version)) {
            newest.put(version.key(), version);
        } else if (change instanceof Change.Clear(Clearing clearing)) {
            cleared.add(clearing);
            newest.keySet().removeIf(clearing.span()::contains);
        }
    }

    private void add(Change change) {
        checkOpen();
        changes.add(change);
    }

    private void checkOpen() {
        Invariants.check(!committed, "a batch is not used after its commit");
    }
}
