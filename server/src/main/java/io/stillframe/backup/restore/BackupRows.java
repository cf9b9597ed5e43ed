package io.stillframe.backup.restore;

import io.stillframe.archive.format.VersionSource;
import io.stillframe.backup.work.Blocking;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Rows that are read from a collection. */
final class BackupRows implements RestoreRows {
    /** Counts for a row's objects and framing, so that a chunk of tiny rows is not huge. */
    static final int ROW_OVERHEAD_BYTES = 32;

    private final Blocking blocking;
    private final Supplier<VersionSource> open;
    private @Nullable Iterator<Version> keys;

    /** The source is opened on a worker, with the first chunk. */
    BackupRows(Blocking blocking, Supplier<VersionSource> open) {
        this.blocking = blocking;
        this.open = open;
    }

    @Override
    public CompletableFuture<Chunk> next(int bytes) {
        return blocking.call(() -> read(bytes));
    }

    private Chunk read(int bytes) {
        Iterator<Version> source = keys == null ? open.get() : keys;
        keys = source;
        List<Version> rows = new ArrayList<>();
        long rowBytes = 0;
        while (rowBytes < bytes && source.hasNext()) {
            rows.add(source.next());
            rowBytes += rows.getLast().logicalBytes() + ROW_OVERHEAD_BYTES;
        }
        return Chunk.of(rows, source.hasNext() ? rows.getLast().key().next() : null);
    }
}
