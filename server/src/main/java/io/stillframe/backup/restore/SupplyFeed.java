package io.stillframe.backup.restore;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Loads and opens an online restore's keys through the log. Unlike a {@link LogFeed}, it also names the keys between its rows. */
final class SupplyFeed implements SpanWriter {
    private final Fence fence;
    private final RestoreRows source;
    private Span rest;

    SupplyFeed(Fence fence, RestoreRows source, Span span) {
        this.fence = fence;
        this.source = source;
        this.rest = span;
    }

    /** Parcels open only the keys from their first to their last. This opens those between, once all rows before them are in. */
    static SpanWriter openingGaps(Fence fence, SpanWriter parcels, Span span) {
        SupplyFeed gaps = new SupplyFeed(fence, RestoreRows.NONE, span);
        return bytes -> parcels.next(bytes)
                .thenCompose(step -> gaps.supplyUpTo(step.resume(), List.of()).thenApply(_ -> step));
    }

    @Override
    public CompletableFuture<Step> next(int bytes) {
        return source.next(Math.min(bytes, LogFeed.CHUNK_BYTES_MAX))
                .thenCompose(chunk -> supplyUpTo(chunk.resume(), chunk.rows())
                        .thenApply(_ -> new Step(chunk.restored().logicalBytes(), chunk.restored(), chunk.resume())));
    }

    private CompletableFuture<Void> supplyUpTo(@Nullable Key resume, List<Version> rows) {
        if (resume == null) {
            return fence.supply(rest, rows);
        }
        if (resume.equals(rest.start())) {
            return CompletableFuture.allOf();
        }
        Span part = rest.withEnd(resume);
        rest = rest.withStart(resume);
        return fence.supply(part, rows);
    }
}
