package io.stillframe.backup.restore;

import io.stillframe.protocol.Span;
import java.util.concurrent.CompletableFuture;

/** The live keys that the cluster holds behind a fence, now or at a timestamp. */
final class StoredRows implements RestoreRows {
    /** Deletes for so many of the longest keys still fit in one request. */
    private static final int KEYS_PER_CHUNK = 1_000;

    private final Fence fence;
    private final long asOf;
    private Span rest;

    StoredRows(Fence fence, Span span, long asOf) {
        this.fence = fence;
        this.rest = span;
        this.asOf = asOf;
    }

    @Override
    public CompletableFuture<Chunk> next(int bytes) {
        return fence.scan(rest, asOf, KEYS_PER_CHUNK).thenApply(page -> {
            if (page.resume() != null) {
                rest = rest.withStart(page.resume());
            }
            return Chunk.of(page.versions(), page.resume());
        });
    }
}
