package io.stillframe.meta.leader;

import io.stillframe.range.MetaLease;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A term that never ends, over rows in a map. */
record MemoryLease(SortedMap<String, byte[]> stored) implements MetaLease {
    @Override
    public long term() {
        return 1;
    }

    @Override
    public SortedMap<String, byte[]> initialRows() {
        return new TreeMap<>(stored);
    }

    @Override
    public CompletableFuture<Void> commit(Map<String, byte[]> rows) {
        rows.forEach((key, row) -> stored.compute(key, (_, _) -> row));
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<List<byte[]>> read(String from, String to) {
        return CompletableFuture.completedFuture(
                List.copyOf(stored.subMap(from, to).values()));
    }

    @Override
    public boolean isHeld() {
        return true;
    }

    @Override
    public CompletableFuture<Boolean> confirm() {
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public CompletableFuture<Void> ended() {
        return new CompletableFuture<>();
    }
}
