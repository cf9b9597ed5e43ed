package io.stillframe.backup.restore;

import io.stillframe.archive.Archive;
import io.stillframe.archive.Chain;
import io.stillframe.backup.work.Blocking;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A span's live keys in a chain of backups. */
final class BackupRows implements RowSource {
    /** Counts for a row's objects and framing, so that a chunk of tiny rows is not huge. */
    private static final int ROW_OVERHEAD_BYTES = 32;

    private final Blocking blocking;
    private final Archive archive;
    private final Chain chain;
    private final Span span;
    private @Nullable Iterator<Version> keys;

    BackupRows(Blocking blocking, Archive archive, Chain chain, Span span) {
        this.blocking = blocking;
        this.archive = archive;
        this.chain = chain;
        this.span = span;
    }

    @Override
    public CompletableFuture<Chunk> next(int bytes) {
        return blocking.call(() -> read(bytes));
    }

    private Chunk read(int bytes) {
        Iterator<Version> source = keys == null ? archive.liveKeys(chain, span) : keys;
        keys = source;
        List<Version> rows = new ArrayList<>();
        long rowBytes = 0;
        while (rowBytes < bytes && source.hasNext()) {
            rows.add(source.next());
            rowBytes += rows.getLast().logicalBytes() + ROW_OVERHEAD_BYTES;
        }
        return new Chunk(rows, source.hasNext() ? rows.getLast().key().next() : null);
    }
}
