package io.stillframe.range.state;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Every change that ranges make to the store, each as one atomic batch. Keys that no replica claims are always empty.
 * Only the store's writer calls this, once the node has started.
 */
public final class RangeStore {
    /** The generation in the tombstone of a range that was merged away, and so can never return. */
    public static final long MERGED_AWAY = Long.MAX_VALUE;

    private static final Key TOMBSTONES = Key.of("gone/");

    private final Store store;
    private final Journal journal = new Journal();

    /**
     * What the store held at start-up.
     *
     * @param tombstones for each range that has left this node, the last generation known to exclude it
     */
    public record Recovered(List<RangeState> states, Map<Long, Long> tombstones) {}

    public RangeStore(Store store) {
        this.store = store;
    }

    public Recovered recover() {
        try (Store.Snapshot snapshot = store.snapshot()) {
            Map<Long, Long> tombstones = new TreeMap<>();
            snapshot.forEachSystem(
                    Span.ofPrefix(TOMBSTONES),
                    (key, row) -> tombstones.put(Journal.numberOf(key), new ByteReader(row).readLong()));
            return new Recovered(List.copyOf(journal.recover(snapshot).values()), tombstones);
        }
    }

    public void found(List<RangeState> states) {
        commit(batch -> states.forEach(state -> journal.save(state, batch)));
    }

    /** Applies committed entries. No range has two tasks in one call. */
    public List<Applied> apply(List<ApplyTask> tasks) {
        List<Applied> results = new ArrayList<>(tasks.size());
        ReplyRoom replies = new ReplyRoom();
        commit(batch -> tasks.forEach(task -> results.add(apply(task, batch, replies))));
        return results;
    }

    private Applied apply(ApplyTask task, Store.Batch batch, ReplyRoom replies) {
        RangeState state = task.state();
        RangeShape before = state.shape;
        Applied result = new EntryApplier(task, batch, journal, replies).run();
        if (state.shape == before) {
            journal.addPosition(state);
        } else {
            journal.save(state, batch);
        }
        if (result.born() != null) {
            journal.save(result.born(), batch);
        }
        if (task.absorbed() != null) {
            bury(task.absorbed(), MERGED_AWAY, batch);
        }
        return result;
    }

    /** Deletes the old state's keys, and puts a new state in its place, with no keys yet. */
    public void replace(@Nullable RangeState old, RangeState fresh) {
        commit(batch -> {
            if (old != null) {
                clear(old.shape.descriptor(), batch);
                journal.forget(old, batch);
            }
            journal.save(fresh, batch);
        });
    }

    /** Deletes a replica that is no member as of this generation. */
    public void destroy(RangeState state, long generation) {
        commit(batch -> {
            clear(state.shape.descriptor(), batch);
            bury(state, generation, batch);
        });
    }

    /** Adds part of a copy to a hollow replica. The sender has collected history below its threshold. */
    public void fill(RangeDescriptor range, List<Version> versions, long gcThreshold) {
        commit(batch -> {
            if (range.holdsKeys()) {
                batch.raiseGcThreshold(gcThreshold);
                versions.forEach(batch::put);
            } else {
                MetaRows.write(versions, batch);
            }
        });
    }

    /** Gives a hollow replica the state that goes with its copied keys. */
    public void complete(RangeState copied) {
        commit(batch -> journal.save(copied, batch));
    }

    private void bury(RangeState state, long generation, Store.Batch batch) {
        journal.forget(state, batch);
        byte[] row = new ByteWriter(Long.BYTES).writeLong(generation).toBytes();
        batch.putSystem(Journal.numbered(TOMBSTONES, state.shape.id()), row);
    }

    private static void clear(RangeDescriptor range, Store.Batch batch) {
        if (range.holdsKeys()) {
            batch.clear(range.span());
        } else {
            batch.clearSystem(MetaRows.SPAN);
        }
    }

    private void commit(Consumer<Store.Batch> changes) {
        Store.Batch batch = store.batch();
        changes.accept(batch);
        journal.endPage(batch);
        batch.commit();
    }
}
