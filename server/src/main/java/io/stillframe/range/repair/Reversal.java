package io.stillframe.range.repair;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.range.ClosedPeriod;
import io.stillframe.range.replica.Replica;
import io.stillframe.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gives the keys that a restore wrote in a survivor their former values, just after the survivor's newest version. It is
 * safe to repeat.
 */
record Reversal(Workshop shop, Replica survivor, ClosedPeriod restore, long appliedAt) {

    private static final int STEP_BYTES = 1 << 20;
    private static final int STEP_VERSIONS = 2048;

    private record Step(List<Version> versions, @Nullable Cursor next) {}

    CompletableFuture<Void> run() {
        return restore.since() < appliedAt
                ? shop.walk(Cursor.at(restore.span().start()), this::step)
                : CompletableFuture.allOf();
    }

    private CompletableFuture<@Nullable Cursor> step(Cursor from) {
        return shop.read(() -> read(from))
                .thenCompose(
                        step -> shop.overtake(survivor, step.versions()).<@Nullable Cursor>thenApply(_ -> step.next()));
    }

    private Step read(Cursor from) {
        try (Store.Snapshot snapshot = shop.store().snapshot()) {
            Page page = snapshot.read(
                    from,
                    restore.span().end(),
                    Selection.changes(restore.since(), appliedAt),
                    new PageLimits(STEP_BYTES, STEP_VERSIONS));
            List<Version> versions = new ArrayList<>();
            long bytes = 0;
            for (Key key : page.versions().stream().map(Version::key).distinct().toList()) {
                if (bytes >= STEP_BYTES) {
                    return new Step(versions, Cursor.at(key));
                }
                if (shop.store().latest(key).timestamp() <= appliedAt) {
                    Version former = snapshot.get(key, restore.since());
                    versions.add(new Version(key, appliedAt + 1, former.value(), former.expires()));
                    bytes += versions.getLast().logicalBytes();
                }
            }
            return new Step(versions, page.resume());
        }
    }
}
