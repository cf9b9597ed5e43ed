package io.stillframe.backup.restore;

import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.concurrent.CompletableFuture;

/** A delete for each live key behind a fence. */
final class DeleteRows implements RowSource {
    /** So many of the longest keys still fit in one request. */
    private static final int KEYS_PER_CHUNK = 1_000;

    private final Fence fence;
    private Span rest;

    DeleteRows(Fence fence, Span span) {
        this.fence = fence;
        this.rest = span;
    }

    @Override
    public CompletableFuture<Chunk> next(int bytes) {
        return fence.scan(rest, Request.LATEST, KEYS_PER_CHUNK).thenApply(page -> {
            if (page.resume() != null) {
                rest = rest.withStart(page.resume());
            }
            return new Chunk(
                    page.versions().stream()
                            .map(row -> Version.absent(row.key()))
                            .toList(),
                    page.resume());
        });
    }
}
