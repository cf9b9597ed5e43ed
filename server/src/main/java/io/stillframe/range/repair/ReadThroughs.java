package io.stillframe.range.repair;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Span;
import io.stillframe.range.replica.Replica;
import io.stillframe.storage.Store;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads survivors from end to end, to find the damage that no request has met. */
final class ReadThroughs {

    private static final int AT_ONCE_MAX = 4;
    private static final PageLimits STEP = new PageLimits(1 << 20, 8 << 10);

    private enum Verdict {
        AWAITED,
        SOUND,
        DAMAGED
    }

    private final Workshop shop;
    private final Map<Replica, Verdict> verdicts = new WeakHashMap<>();
    private final Deque<CompletableFuture<?>> lanes =
            new ArrayDeque<>(Collections.nCopies(AT_ONCE_MAX, CompletableFuture.allOf()));

    ReadThroughs(Workshop shop) {
        this.shop = shop;
    }

    boolean foundDamaged(Replica replica) {
        return verdicts.get(replica) == Verdict.DAMAGED;
    }

    /** The first call starts the reading. */
    boolean foundSound(Replica replica) {
        if (verdicts.putIfAbsent(replica, Verdict.AWAITED) == null) {
            Span span = replica.shape().span();
            lanes.add(lanes.remove()
                    .thenCompose(_ -> shop.walk(
                            Cursor.at(span.start()),
                            from -> shop.read(() -> read(from, span)).<@Nullable Cursor>thenApply(Page::resume)))
                    .handle((_, failure) -> {
                        if (failure == null || failure.getCause() instanceof DamagedStoreException) {
                            verdicts.put(replica, failure == null ? Verdict.SOUND : Verdict.DAMAGED);
                        } else {
                            verdicts.remove(replica);
                        }
                        return true;
                    }));
        }
        return verdicts.get(replica) == Verdict.SOUND;
    }

    private Page read(Cursor from, Span span) {
        try (Store.Snapshot snapshot = shop.store().snapshot()) {
            return snapshot.read(from, span.end(), Selection.history(snapshot.gcThreshold(), Long.MAX_VALUE), STEP);
        }
    }
}
