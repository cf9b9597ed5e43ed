package io.stillframe.range.apply;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.protocol.Key;
import io.stillframe.raft.Entry;
import io.stillframe.raft.Leadership;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.state.Applied;
import io.stillframe.range.state.ApplyTask;
import io.stillframe.range.state.LargeWrite;
import io.stillframe.range.state.RangeState;
import io.stillframe.range.state.UnreadableKeys;
import io.stillframe.storage.Store;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/** Fails a committed write that reads a damaged key, where the range has no other replica to apply it. */
public final class DamagedWrites {
    private final LocalNode node;
    private final Store store;
    private final StoreWriter writer;
    private final Flusher flusher;
    private final Executor reader;

    public DamagedWrites(LocalNode node, Store store, StoreWriter writer, Flusher flusher) {
        this.node = node;
        this.store = store;
        this.writer = writer;
        this.flusher = flusher;
        this.reader = node.environment().newWorkers("read", 1);
    }

    /** An entry of an earlier term may have been applied and confirmed before a crash. */
    boolean mayFail(Replica replica, Entry entry) {
        Leadership leadership = replica.raft.leadership();
        return leadership != null
                && entry.index() >= leadership.firstIndex()
                && replica.descriptor().members().equals(List.of(node.id()));
    }

    /**
     * A replay might be able to read the key. So the replica stays held, and nobody hears of the failure, until it is on disk. The
     * keys that cannot be read go there with it, so that the writes behind it need no flush.
     *
     * @param awaited keys that those writes read
     */
    void fail(
            Replica replica,
            Entry entry,
            List<Key> awaited,
            DamagedStoreException found,
            BiConsumer<ApplyTask, Applied> onceFlushed) {
        RangeState state = replica.state();
        String reason = found.getMessage() + " No other node has this range.";
        replica.onDispatched(entry.index());
        node.offLoop(reader, () -> UnreadableKeys.find(state, entry, awaited, store, reason), unreadable -> {
            if (!replica.isGone() && !replica.loop.scheduler().isStopped()) {
                LargeWrite failing = LargeWrite.failing(entry, reason, unreadable);
                applyAndFlush(new ApplyTask(state, List.of(entry), null, failing, Map.of()), onceFlushed);
            }
        });
    }

    private void applyAndFlush(ApplyTask task, BiConsumer<ApplyTask, Applied> then) {
        writer.call(
                stored -> stored.apply(List.of(task)).getFirst(),
                result -> flusher.whenFlushed(() -> then.accept(task, result)));
    }
}
