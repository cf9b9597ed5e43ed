package io.stillframe.range.txn;

import io.stillframe.protocol.TryId;
import io.stillframe.range.hold.CommitStamps;
import io.stillframe.range.replica.LocalNode;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What a node's coordinators share, so that to ranges and other nodes they are one. Any thread may use it. */
final class Tries {
    private final LocalNode node;

    /** The tries that may yet commit, and the decisions that are being passed on. */
    private final Set<TryId> live = ConcurrentHashMap.newKeySet();

    private final AtomicLong lastNumber = new AtomicLong();
    private @Nullable CommitStamps stamps;

    Tries(LocalNode node) {
        this.node = node;
    }

    synchronized CommitStamps stamps() {
        stamps = stamps == null
                ? new CommitStamps(node.id(), node.environment().newRandom().nextLong())
                : stamps;
        return stamps;
    }

    TryId begin(CommitStamps own) {
        TryId id = new TryId(own.coordinator(), lastNumber.incrementAndGet());
        live.add(id);
        return id;
    }

    /** False if some coordinator is passing its decision on already. */
    boolean adopt(TryId id) {
        return live.add(id);
    }

    void end(TryId id) {
        live.remove(id);
    }

    boolean isLive(TryId id) {
        return live.contains(id);
    }
}
