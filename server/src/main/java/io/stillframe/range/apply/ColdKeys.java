package io.stillframe.range.apply;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.environment.NodeMemory;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.raft.Entry;
import io.stillframe.range.replica.Custody;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.state.ApplyTask;
import io.stillframe.range.state.LargeWrite;
import io.stillframe.range.state.RangeState;
import io.stillframe.storage.Store;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Reads from the disk what conditional writes need, so that a store writer never has to.
 *
 * <p>The writer stops a range at the first write whose keys are not in memory, and names the keys that it and the writes
 * behind it lack. That range then applies nothing until they have been read here, side by side. Since nothing else
 * changes a range's keys, what was read is still the newest when the range goes on, so no cache has to keep it and no
 * write has to invalidate it. Writes to hot keys never come here, and a replay after a crash takes the same way as
 * live traffic. The designs that lost are in journal/cold-conditional-writes.md.
 */
public final class ColdKeys {
    /** A range with a long backlog leaves the disk to the others too. */
    private static final int READS_PER_RANGE_MAX = 16;

    private static final int VERSION_OVERHEAD_BYTES = 128;

    /** For writes whose values find no room. Each waits for the disk. */
    private static final int EVALUATORS = 16;

    private final LocalNode node;
    private final Store store;
    private final MemoryBudget budget;
    private final Executor evaluators;

    /** Those whose last fetch found no room. They read one key at a time, so that little is read in vain. */
    private final Set<Replica> cramped = Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

    /** A task with which a parked replica can go on, and the memory that it holds until it has been applied. */
    record Resumption(Custody custody, ApplyTask task, long heldBytes) {}

    public ColdKeys(LocalNode node, Store store) {
        this.node = node;
        this.store = store;
        this.budget = node.environment().memory().budget(NodeMemory.Share.CONDITIONS);
        this.evaluators = node.environment().newWorkers("read", EVALUATORS);
    }

    /** Answers on the replica's loop, with a task that has at least the first of the entries, unless that one needs a damaged key. */
    void fetch(
            Custody custody,
            List<Entry> waiting,
            List<Key> keys,
            Consumer<Resumption> then,
            Consumer<DamagedStoreException> onDamage) {
        Fetch fetch = new Fetch(custody, waiting, keys, then, onDamage);
        for (int lane = 0; lane < fetch.lanes; lane++) {
            fetch.startLane(lane);
        }
    }

    void release(Resumption resumption) {
        budget.release(resumption.heldBytes());
    }

    private final class Fetch {
        private final Custody custody;
        private final Replica replica;
        private final RangeState state;
        private final List<Key> keys;
        private final Consumer<Resumption> then;
        private final Consumer<DamagedStoreException> onDamage;
        private final int lanes;
        private final AtomicInteger lanesDone = new AtomicInteger();
        private final AtomicLong heldBytes = new AtomicLong();
        private final Map<Key, Version> versions = new ConcurrentHashMap<>();
        private final List<Entry> entries;

        /** Set once a value finds no room, or cannot be read. */
        private volatile boolean givenUp;

        Fetch(
                Custody custody,
                List<Entry> waiting,
                List<Key> keys,
                Consumer<Resumption> then,
                Consumer<DamagedStoreException> onDamage) {
            this.onDamage = onDamage;
            this.custody = custody;
            this.replica = custody.replica;
            this.state = replica.state();
            this.keys = keys;
            this.then = then;
            this.lanes = cramped.contains(replica) ? 1 : Math.min(keys.size(), READS_PER_RANGE_MAX);
            this.entries = hold(Applier.bytesOf(waiting)) ? List.copyOf(waiting) : List.of(waiting.getFirst());
        }

        /** It reads one key and queues again, so that gets take turns with a long backlog. */
        void startLane(int position) {
            store.fetchLatest(keys.get(position), version -> onRead(position, version), _ -> {
                givenUp = true;
                goOn(position);
            });
        }

        private void onRead(int position, Version version) {
            if (!givenUp && hold((long) version.logicalBytes() + VERSION_OVERHEAD_BYTES)) {
                versions.put(keys.get(position), version);
            }
            goOn(position);
        }

        private void goOn(int position) {
            if (position + lanes < keys.size() && !givenUp) {
                startLane(position + lanes);
            } else if (lanesDone.incrementAndGet() == lanes) {
                // The range parks again at the first write whose keys are still lacking.
                ApplyTask task = new ApplyTask(state, entries, null, null, versions);
                if (!givenUp || task.hasFetchedForFirstEntry()) {
                    resume(task);
                } else {
                    evaluators.execute(this::evaluateFirst);
                }
            }
        }

        private void resume(ApplyTask task) {
            Resumption resumption = new Resumption(custody, task, heldBytes.get());
            replica.loop.strand().execute(() -> {
                if (givenUp) {
                    cramped.add(replica);
                } else {
                    cramped.remove(replica);
                }
                then.accept(resumption);
            });
        }

        private boolean hold(long bytes) {
            if (!budget.tryTake(bytes)) {
                givenUp = true;
                return false;
            }
            heldBytes.addAndGet(bytes);
            return true;
        }

        /** Without all its values, the first write is worked out here, where they need not be kept. */
        private void evaluateFirst() {
            Entry first = entries.getFirst();
            try {
                resume(new ApplyTask(state, List.of(first), null, LargeWrite.evaluate(state, first, store), Map.of()));
            } catch (DamagedStoreException damage) {
                budget.release(heldBytes.get());
                node.loop().execute(() -> onDamage.accept(damage));
            }
        }
    }
}
