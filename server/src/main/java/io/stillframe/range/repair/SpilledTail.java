package io.stillframe.range.repair;

import io.stillframe.environment.Knob;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.range.RepairPort.Base;
import io.stillframe.range.RepairPort.Trace;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.state.Remains;
import io.stillframe.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The versions of a survivor's log, if they are too many for memory. They then go into the store as they are replayed, are
 * compared with the backups there, and are taken out again if those disagree.
 */
final class SpilledTail {

    private static final Knob IN_MEMORY = Knob.limit("bytes of a log's tail in memory", 8 << 20);
    private static final PageLimits STEP = new PageLimits(1 << 20, 8 << 10);

    private final RebuildTools shop;
    private final Replica replica;
    private final Span span;
    private final Remains remains;
    private final Predicate<Key> inside;
    private final List<Trace> straddling = new ArrayList<>();
    private boolean stored;
    private boolean contradicted;

    /** How many more versions the backups have shown than have been counted in the store. */
    private long surplus;

    /** The versions after the first time and up to the second are not counted, since a full shows only what they led to. */
    private long uncountedAfter;

    private long uncountedThrough;

    /** {@code inside} picks the keys of the new ranges. */
    SpilledTail(RebuildTools shop, Replica replica, Remains remains, Predicate<Key> inside) {
        this.shop = shop;
        this.replica = replica;
        this.span = replica.shape().span();
        this.remains = remains;
        this.inside = inside;
    }

    /** Afterwards the versions are either all in the remains, or all in the store. */
    CompletableFuture<Void> replay() {
        return shop.tails()
                .run(replica, remains, () -> makeRoom().thenApply(_ -> true))
                .thenCompose(_ -> stored ? spill() : CompletableFuture.allOf());
    }

    private CompletableFuture<Void> makeRoom() {
        if (remains.tailBytes() > shop.node().valueOf(IN_MEMORY)
                && (stored || Retraction.isPossible(remains, shop.store().gcThreshold()))) {
            return spill();
        }
        // A tail that could not be taken out again stays in memory.
        if (remains.tailBytes() > shop.tails().heapBytesMax()) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "the replica of range %d is older than the retained history, and the writes in its log do not fit in memory. Start that node with a larger heap"
                            .formatted(replica.id));
        }
        return CompletableFuture.allOf();
    }

    private CompletableFuture<Void> spill() {
        stored = true;
        return shop.read(() -> {
                    List<Version> versions = remains.takeTailVersions();
                    Traces.ofStraddling(versions, 0, inside).forEach(straddling::add);
                    return versions;
                })
                .thenCompose(versions -> shop.overtake(replica, versions));
    }

    boolean isStored() {
        return stored;
    }

    boolean isContradicted() {
        return contradicted;
    }

    /** See {@link Traces#ofStraddling}. */
    Stream<Trace> straddlingAfter(long timestamp) {
        return straddling.stream().filter(write -> write.commit() > timestamp);
    }

    /** Waits for the disk. A version up to {@code reached} may have been in an earlier backup too. */
    void compare(List<Version> saved, long reached) {
        try (Store.Snapshot snapshot = shop.store().snapshot()) {
            for (Version version : saved) {
                if (stored && !contradicted && remains.lacks(version)) {
                    contradicted = !version.equals(snapshot.get(version.key(), version.timestamp()));
                    surplus += version.timestamp() > reached ? 1 : 0;
                }
            }
        }
    }

    /** Takes in how a page of the store compares with a full. */
    void note(Comparison page, Base base) {
        contradicted |= !page.missed().isEmpty();
        uncountedAfter = base.keptThrough();
        uncountedThrough = base.at();
    }

    /** Takes the versions out of the store, unless those up to the time are just the ones that were compared. */
    CompletableFuture<Void> judge(long through) {
        if (!stored) {
            return CompletableFuture.allOf();
        }
        return shop.walk(
                        Cursor.at(span.start()),
                        from -> shop.read(() -> count(from, through)).<@Nullable Cursor>thenApply(Page::resume))
                .thenCompose(_ -> {
                    contradicted |= surplus != 0;
                    return contradicted ? takeOut() : CompletableFuture.allOf();
                });
    }

    private Page count(Cursor from, long through) {
        try (Store.Snapshot snapshot = shop.store().snapshot()) {
            Page page = snapshot.read(from, span.end(), Selection.changes(remains.sealedAt(), through), STEP);
            surplus -= page.versions().stream()
                    .filter(version -> remains.lacks(version) && inside.test(version.key()))
                    .filter(version -> version.timestamp() <= uncountedAfter || version.timestamp() > uncountedThrough)
                    .count();
            return page;
        }
    }

    private CompletableFuture<Void> takeOut() {
        return Retraction.of(shop, replica).thenAccept(gone -> {
            if (!gone) {
                throw new StillframeException(
                        ErrorCode.UNAVAILABLE, "the backups contradict the log of range " + replica.id);
            }
            stored = false;
        });
    }
}
