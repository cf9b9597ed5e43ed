package io.stillframe.peers;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import io.stillframe.workload.Driver;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Gathers a load's puts into batches, for stores that would take minutes over single ones. Never used when timing. */
final class BulkLoader implements Driver {
    /** The most that etcd takes in one transaction. */
    private static final int BATCH_KEYS_MAX = 128;

    private final Loop loop;
    private final Target target;
    private SortedMap<Key, byte[]> batch = new TreeMap<>();
    private CompletableFuture<Long> batchWritten = new CompletableFuture<>();

    interface Target extends Driver {
        CompletableFuture<Long> putAll(SortedMap<Key, byte[]> values);
    }

    private BulkLoader(Loop loop, Target target) {
        this.loop = loop;
        this.target = target;
    }

    static Driver wrapIf(boolean loading, Loop loop, Target target) {
        return loading ? new BulkLoader(loop, target) : target;
    }

    @Override
    public CompletableFuture<Version> get(Key key) {
        return target.get(key);
    }

    @Override
    public CompletableFuture<Long> put(Key key, byte[] value) {
        CompletableFuture<Long> written = batchWritten;
        batch.put(key, value);
        if (batch.size() == 1) {
            loop.execute(this::flush);
        } else if (batch.size() == BATCH_KEYS_MAX) {
            flush();
        }
        return written;
    }

    @Override
    public void close() {
        target.close();
    }

    private void flush() {
        if (!batch.isEmpty()) {
            target.putAll(batch).whenComplete(Futures.into(batchWritten));
            batch = new TreeMap<>();
            batchWritten = new CompletableFuture<>();
        }
    }
}
