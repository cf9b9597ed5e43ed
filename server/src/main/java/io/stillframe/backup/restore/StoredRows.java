package io.stillframe.backup.restore;

import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Rows that are read from the cluster, behind a fence. */
final class StoredRows implements RestoreRows {
    /** Deletes for so many of the longest keys still fit in one request. */
    private static final int KEYS_PER_CHUNK = 1_000;

    private final Function<Span, CompletableFuture<Response.Rows>> scan;
    private Span rest;

    private StoredRows(Span span, Function<Span, CompletableFuture<Response.Rows>> scan) {
        this.rest = span;
        this.scan = scan;
    }

    /** The live keys, now or at a timestamp. */
    static StoredRows at(Fence fence, Span span, long asOf) {
        return new StoredRows(span, part -> fence.scan(part, asOf, KEYS_PER_CHUNK));
    }

    /** The puts and deletes that undo what was written after the timestamp. */
    static StoredRows undoing(Fence fence, Span span, long undoTo) {
        return new StoredRows(span, part -> fence.scanUndoing(part, undoTo, KEYS_PER_CHUNK));
    }

    @Override
    public CompletableFuture<Chunk> next(int bytes) {
        return scan.apply(rest).thenApply(page -> {
            if (page.resume() != null) {
                rest = rest.withStart(page.resume());
            }
            return Chunk.of(page.versions(), page.resume());
        });
    }
}
