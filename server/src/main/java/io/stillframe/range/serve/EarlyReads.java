package io.stillframe.range.serve;

import io.stillframe.environment.NodeMemory;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.state.WriteEvaluator;
import io.stillframe.storage.Store;

/**
 * Has a leader read a conditional write's keys into the cache while the write is being replicated, so that its range
 * seldom has to be parked for {@link ColdKeys}. It is only a hint, and nothing waits for it.
 */
public final class EarlyReads {
    /** This runs on a network loop, so larger writes do without. */
    private static final int KEYS_MAX = 8;

    private static final int TASK_BYTES = 128;

    private final ReplicaTable replicas;
    private final Store store;
    private final MemoryBudget queued;

    public EarlyReads(LocalNode node, ReplicaTable replicas, Store store) {
        this.replicas = replicas;
        this.store = store;
        MemoryBudget conditions = node.environment().memory().budget(NodeMemory.Share.CONDITIONS);
        this.queued = conditions.branch("early reads", conditions.limitBytes() / 4);
    }

    /** Any thread. */
    void start(Write write) {
        if (write.conditions().size() + write.steps().size() > KEYS_MAX) {
            return;
        }
        for (Key key : WriteEvaluator.keysRead(write)) {
            long bytes = (long) key.length() + TASK_BYTES;
            if (isServedHere(key) && store.cachedLatest(key) == null && queued.tryTake(bytes)) {
                store.fetchLatest(key, _ -> queued.release(bytes), _ -> queued.release(bytes));
            }
        }
    }

    /** The logical bytes of the key's newest version, or -1 if that has not been read. */
    int storedBytes(Key key) {
        Version cached = store.cachedLatest(key);
        return cached == null ? -1 : cached.logicalBytes();
    }

    private boolean isServedHere(Key key) {
        Replica replica = replicas.floor(key);
        return replica != null && replica.view().serves(key);
    }
}
