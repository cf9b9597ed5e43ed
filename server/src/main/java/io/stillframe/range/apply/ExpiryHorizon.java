package io.stillframe.range.apply;

import io.stillframe.mvcc.ExpiryGuard;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaWalk;
import io.stillframe.storage.Store;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells the store which expired values it may collect.
 *
 * <p>An entry judges deadlines by its own stamp. A replica that lags, or replays its log after a crash, would differ from
 * the others if it had collected a value that such an entry still sees. So a value goes only once its replica has flushed
 * an entry stamped at or after the deadline. An idle range has none, so while the store asks in vain, this has the ranges
 * sealed that are behind the GC threshold. That is at most one entry in each retention. See {@code journal/expiry.md}.
 */
public final class ExpiryHorizon implements ExpiryGuard {
    public static final Duration TICK = Duration.ofMillis(500);
    private static final int SEALS_PER_TICK = 128;

    private record Reach(Span span, long timestamp) {}

    private final ReplicaWalk walk;
    private final Store store;
    private final Flusher flusher;
    private final Map<Replica, Reach> flushed = new ConcurrentHashMap<>();
    private final Map<Replica, Reach> flushing = new HashMap<>();
    private final Queue<Replica> unsealed = new ArrayDeque<>();
    private volatile boolean wanted;
    private boolean surveying;

    public ExpiryHorizon(ReplicaWalk walk, Store store, Flusher flusher) {
        this.walk = walk;
        this.store = store;
        this.flusher = flusher;
    }

    @Override
    public boolean mayCollect(Key key, long deadline) {
        Replica replica = walk.replicas().floor(key);
        Reach reach = replica == null ? null : flushed.get(replica);
        if (reach != null && deadline <= reach.timestamp() && reach.span().contains(key)) {
            return true;
        }
        wanted = true;
        return false;
    }

    /** A copy may be of an older state than the one that it replaces. */
    public void onNewState(Replica replica) {
        flushed.remove(replica);
        flushing.remove(replica);
    }

    public void tick() {
        if (wanted && !surveying && unsealed.isEmpty()) {
            wanted = false;
            survey(store.gcThreshold());
        }
        for (int i = 0; i < SEALS_PER_TICK && !unsealed.isEmpty(); i++) {
            unsealed.remove().askForSeal(store.gcThreshold());
        }
    }

    private void survey(long threshold) {
        surveying = true;
        walk.each(
                List.copyOf(flushed.keySet()),
                this::forgetIfGone,
                () -> walk.all(replica -> survey(replica, threshold), () -> surveying = false));
    }

    private void forgetIfGone(Replica replica) {
        if (replica.isGone()) {
            flushed.remove(replica);
        }
    }

    private void survey(Replica replica, long threshold) {
        if (!replica.descriptor().holdsKeys()
                || !replica.hasData()
                || hasFlushed(replica, threshold)
                || flushing.containsKey(replica)) {
            return;
        }
        Reach applied = new Reach(replica.shape().span(), replica.view().appliedAt());
        if (applied.timestamp() < threshold) {
            unsealed.add(replica);
        } else {
            flushing.put(replica, applied);
            flusher.whenFlushed(() -> onFlushed(replica, applied));
        }
    }

    private boolean hasFlushed(Replica replica, long threshold) {
        Reach reach = flushed.get(replica);
        return reach != null
                && reach.timestamp() >= threshold
                && reach.span().contains(replica.shape().span());
    }

    private void onFlushed(Replica replica, Reach reach) {
        if (flushing.remove(replica, reach)) {
            flushed.put(replica, reach);
        }
    }
}
