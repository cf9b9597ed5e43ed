package io.stillframe.range.repair;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.protocol.Span;
import io.stillframe.range.replica.Replica;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;

/** Reads survivors from end to end, to find the damage that no request has met. */
final class ReadThroughs {

    private static final int AT_ONCE_MAX = 4;

    private enum Verdict {
        AWAITED,
        SOUND,
        DAMAGED
    }

    private final RebuildTools shop;
    private final Map<Replica, Verdict> verdicts = new WeakHashMap<>();
    private final Deque<CompletableFuture<?>> lanes =
            new ArrayDeque<>(Collections.nCopies(AT_ONCE_MAX, CompletableFuture.allOf()));

    ReadThroughs(RebuildTools shop) {
        this.shop = shop;
    }

    boolean foundDamaged(Replica replica) {
        return verdicts.get(replica) == Verdict.DAMAGED;
    }

    /** The first call starts the reading. */
    boolean foundSound(Replica replica) {
        if (verdicts.putIfAbsent(replica, Verdict.AWAITED) == null) {
            Span span = replica.shape().span();
            lanes.add(lanes.remove().thenCompose(_ -> shop.readThrough(span)).handle((_, failure) -> {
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
}
