package io.stillframe.storage.base;

import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.Snapshot;

/** Reads RocksDB, either at a snapshot or live. */
final class RocksView implements Engine.View {
    private final RocksHandle handle;
    private final @Nullable Snapshot snapshot;
    private final ReadOptions pointOptions;
    private final Runnable unpin;
    private boolean closed;

    private RocksView(RocksHandle handle, @Nullable Snapshot snapshot, Runnable unpin) {
        this.handle = handle;
        this.snapshot = snapshot;
        this.unpin = unpin;
        this.pointOptions = new ReadOptions().setSnapshot(snapshot);
    }

    static RocksView live(RocksHandle handle) {
        return new RocksView(handle, null, () -> {});
    }

    static RocksView pinned(RocksHandle handle) {
        RocksDB database = handle.acquire();
        Snapshot snapshot = database.getSnapshot();
        return new RocksView(handle, snapshot, () -> {
            database.releaseSnapshot(snapshot);
            handle.release();
        });
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] row) {
        checkOpen();
        return handle.<byte @Nullable []>call(database -> database.get(handle.family(table), pointOptions, row));
    }

    @Override
    public Engine.Scanner scan(Table table, Engine.Bounds bounds) {
        checkOpen();
        ReadOptions options = new ReadOptions().setSnapshot(snapshot).setFillCache(false);
        return new RocksScanner(handle, table, bounds, options);
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            pointOptions.close();
            unpin.run();
        }
    }

    private void checkOpen() {
        if (closed) {
            throw new IllegalStateException("The store or snapshot is closed.");
        }
    }
}
