package io.stillframe.backup.restore;

import io.stillframe.backup.work.Totals;
import io.stillframe.protocol.Step;
import java.util.concurrent.CompletableFuture;

/** Sends rows through their range's log. That is slow, but needs only a majority of its members. */
record LogFeed(Fence fence, RestoreRows source) implements SpanWriter {
    /** One log entry. Larger ones would hold up other ranges' writes on the same nodes. */
    static final int CHUNK_BYTES_MAX = 512 << 10;

    @Override
    public CompletableFuture<Step> next(int bytes) {
        return source.next(Math.min(bytes, CHUNK_BYTES_MAX)).thenCompose(chunk -> {
            long movedBytes = Math.max(
                    chunk.restored().logicalBytes(), Totals.of(chunk.rows(), 0).logicalBytes());
            return fence.load(chunk.rows()).thenApply(_ -> new Step(movedBytes, chunk.restored(), chunk.resume()));
        });
    }
}
