package io.stillframe.storage;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Invariants;
import io.stillframe.storage.StoreWriter.Change;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Only remembers its changes. Buckets are chosen at the commit, so GC may run while a batch is open. */
final class StoreBatch implements Store.Batch {
    private final Store store;
    private final StoreWriter writer;
    private final List<Change> changes = new ArrayList<>();
    private final Map<Key, Version> newest = new LinkedHashMap<>();
    private final List<Span> cleared = new ArrayList<>();
    private boolean committed;

    StoreBatch(Store store, StoreWriter writer) {
        this.store = store;
        this.writer = writer;
    }

    @Override
    public void put(Version version) {
        add(new Change.Put(version));
        newest.put(version.key(), version);
    }

    @Override
    public Version latest(Key key) {
        Version own = newest.get(key);
        if (own != null) {
            return own;
        }
        for (Span span : cleared) {
            if (span.contains(key)) {
                return Version.absent(key);
            }
        }
        return store.latest(key);
    }

    @Override
    public void clear(Span span) {
        if (span.endsAfter(span.start())) {
            add(new Change.Clear(span));
            cleared.add(span);
            newest.keySet().removeIf(span::contains);
        }
    }

    @Override
    public void putSystem(Key key, byte[] value) {
        add(new Change.PutSystem(key, value));
    }

    @Override
    public void deleteSystem(Key key) {
        add(new Change.DeleteSystem(key));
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
        if (!changes.isEmpty()) {
            writer.commit(changes, newest);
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
