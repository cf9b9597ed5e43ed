package io.stillframe.range.repair;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.state.Overtaking;
import io.stillframe.range.state.RangeState;
import io.stillframe.range.state.Remains;
import io.stillframe.range.state.Trust;
import io.stillframe.storage.Store;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes the versions that a repair has added out of a held survivor. The store deletes no single version, so each stretch
 * of keys that has some is cleared, and gets the survivor's own back in the same batch.
 */
final class Retraction {

    private static final PageLimits STEP = new PageLimits(2 << 20, 16 << 10);

    /** {@code cleared} is null if the stretch needs no change. */
    private record Step(
            @Nullable Span cleared,
            List<Version> own,
            @Nullable Cursor next) {}

    private final RebuildTools shop;
    private final RangeState state;
    private final Span span;
    private final Store.Snapshot snapshot;
    private final Remains remains;
    private final Overtaking overtaking;
    private final boolean possible;

    /** Waits for the disk. */
    private Retraction(RebuildTools shop, RangeState state, Store.Snapshot snapshot) {
        this.shop = shop;
        this.state = state;
        this.snapshot = snapshot;
        span = state.shape().span();
        remains = new Remains(shop.store(), state.shape().id());
        overtaking = requireNonNull(Overtaking.allIn(snapshot).get(state.shape().id()));
        possible = overtaking.whole()
                && isPossible(remains, snapshot.gcThreshold())
                && shop.store().damagedAmong(List.of(span)).isEmpty();
    }

    /** An added version at or below the threshold lets the store collect the one that it replaced. */
    static boolean isPossible(Remains remains, long gcThreshold) {
        return gcThreshold <= remains.sealedAt();
    }

    /** Gives whether the replica now has exactly its own versions. If not, it stays overtaken. */
    static CompletableFuture<Boolean> of(RebuildTools shop, Replica replica) {
        if (replica.trust() != Trust.OVERTAKEN) {
            return completedFuture(true);
        }
        RangeState state = replica.state();
        return shop.read(shop.store()::snapshot)
                .thenCompose(snapshot -> shop.read(() -> new Retraction(shop, state, snapshot))
                        .thenCompose(retraction -> retraction.run(replica))
                        .whenComplete((_, _) -> snapshot.close()));
    }

    private CompletableFuture<Boolean> run(Replica replica) {
        if (!possible) {
            return completedFuture(false);
        }
        return shop.walk(Cursor.at(span.start()), this::step)
                .thenCompose(_ -> shop.write(stored -> stored.reinstate(state, overtaking.former())))
                .thenApply(_ -> {
                    replica.reinstate(overtaking.former());
                    return true;
                });
    }

    private CompletableFuture<@Nullable Cursor> step(Cursor from) {
        return shop.read(() -> read(from)).thenCompose(step -> {
            Span cleared = step.cleared();
            Overtaking progress = new Overtaking(overtaking.former(), !isInsideKey(step.next()));
            return (cleared == null
                            ? CompletableFuture.allOf()
                            : shop.write(stored -> stored.rewrite(state, progress, cleared, step.own())))
                    .<@Nullable Cursor>thenApply(_ -> step.next());
        });
    }

    private Step read(Cursor from) {
        Page page = snapshot.read(from, span.end(), Selection.history(snapshot.gcThreshold(), Long.MAX_VALUE), STEP);
        List<Version> versions = page.versions();
        Cursor next = page.resume();
        // Only a key whose history fills a step is rewritten in several, and only if it has to be.
        if (next != null && isInsideKey(next)) {
            Key last = next.key();
            if (!last.equals(from.key())) {
                versions.removeIf(version -> version.key().equals(last));
                next = Cursor.at(last);
            } else if (!isInsideKey(from) && !remains.lacks(shop.store().latest(last))) {
                return new Step(null, List.of(), Cursor.at(last.next()));
            }
        }
        boolean changes = versions.removeIf(remains::lacks) || isInsideKey(from) || isInsideKey(next);
        Span begun = new Span(firstUnread(from), next == null ? span.end() : firstUnread(next));
        return new Step(changes ? begun : null, versions, next);
    }

    private static boolean isInsideKey(@Nullable Cursor cursor) {
        return cursor != null && cursor.afterTimestamp() > 0;
    }

    private static Key firstUnread(Cursor cursor) {
        return isInsideKey(cursor) ? cursor.key().next() : cursor.key();
    }
}
