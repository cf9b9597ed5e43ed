package io.stillframe.range.state;

import static java.util.Objects.requireNonNull;

import io.stillframe.environment.Environment;
import io.stillframe.environment.NodeMemory;
import io.stillframe.environment.Tuning;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.Store;
import io.stillframe.storage.run.CopiedSlice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Every change that ranges make to the store, each as one atomic batch. Keys that no replica or remnant claims are always empty.
 * Only the store's writers call this, once the node has started. Several may {@link #apply} plain writes at once, to
 * different ranges. Everything else runs alone.
 */
public final class RangeStore {
    private static final Key TOMBSTONES = Key.of("gone/");
    private static final int PAGE_BYTES_PER_ENTRY = 64;

    private final Store store;
    private final Tuning tuning;
    private final int writers;
    private final Journal journal;
    private volatile long highestBuriedId = -1;

    /**
     * What the store held at start-up.
     *
     * @param tombstones of the ranges that have a state or a log, if they have ever left this node
     */
    public record Recovered(List<RangeState> states, Map<Long, Tombstone> tombstones) {}

    public RangeStore(Store store) {
        this(
                store,
                Tuning.USUAL,
                NodeMemory.ofThisProcess().budget(NodeMemory.Share.RECEIPTS).limitBytes());
    }

    public RangeStore(Store store, Environment environment) {
        this(
                store,
                environment,
                environment.memory().budget(NodeMemory.Share.RECEIPTS).limitBytes(),
                environment.rangeLoops());
    }

    RangeStore(Store store, Tuning tuning, long receiptBytesMax) {
        this(store, tuning, receiptBytesMax, 1);
    }

    RangeStore(Store store, Tuning tuning, long receiptBytesMax, int writers) {
        this.journal = new Journal(store, tuning, receiptBytesMax, writers);
        this.tuning = tuning;
        this.writers = writers;
        this.store = store;
    }

    public Recovered recover() {
        return recover(Set.of());
    }

    public Recovered recover(Set<Long> rangesWithLogs) {
        try (Store.Snapshot snapshot = store.snapshot()) {
            Map<Long, RangeState> states = journal.recover(snapshot);
            states.values().forEach(RangeState::publishHolds);
            Overtaking.allIn(snapshot).keySet().forEach(id -> requireNonNull(states.get(id)).trust = Trust.OVERTAKEN);
            List<Key> orphans = Tail.recover(snapshot, states);
            if (!orphans.isEmpty()) {
                commit((batch, _) -> orphans.forEach(batch::deleteSystem));
            }
            Map<Long, Tombstone> tombstones = new TreeMap<>();
            snapshot.forEachSystem(Span.ofPrefix(TOMBSTONES), (key, row) -> {
                long id = Journal.numberOf(key);
                highestBuriedId = Math.max(highestBuriedId, id);
                if (states.containsKey(id) || rangesWithLogs.contains(id)) {
                    tombstones.put(id, Tombstone.decode(row));
                }
            });
            return new Recovered(List.copyOf(states.values()), tombstones);
        }
    }

    /** No range with a higher id has a tombstone in the store. Any thread may call this. */
    public long highestBuriedId() {
        return highestBuriedId;
    }

    public Tombstone tombstone(long rangeId) {
        List<Tombstone> found = new ArrayList<>();
        if (rangeId <= highestBuriedId) {
            try (Store.Snapshot snapshot = store.snapshot()) {
                Span row = Span.ofPrefix(Journal.numbered(TOMBSTONES, rangeId));
                snapshot.forEachSystem(row, (_, bytes) -> found.add(Tombstone.decode(bytes)));
            }
        }
        return found.isEmpty() ? Tombstone.NONE : found.getFirst();
    }

    public void putTombstone(long rangeId, Tombstone tombstone) {
        commit((batch, _) -> putTombstone(rangeId, tombstone, batch));
    }

    public void found(List<RangeState> states) {
        commit((_, page) -> states.forEach(state -> page.save(state)));
    }

    /** For a disk that has room. */
    public List<Applied> apply(List<ApplyTask> tasks) {
        return apply(tasks, _ -> true);
    }

    /**
     * Applies committed entries, each task in one batch. No range has two tasks in one call.
     *
     * @param diskRoom takes room for the bytes that an entry writes again. A task stops where it finds none
     */
    public List<Applied> apply(List<ApplyTask> tasks, LongPredicate diskRoom) {
        List<Applied> results = new ArrayList<>(tasks.size());
        ReplyRoom replies = new ReplyRoom(writers);
        int entries = tasks.stream().mapToInt(task -> task.entries().size()).sum();
        journal.claim(tasks);
        while (results.size() < tasks.size()) {
            commit(new JournalPage(PAGE_BYTES_PER_ENTRY * (entries + tasks.size())), (batch, page) -> {
                do {
                    results.add(apply(tasks.get(results.size()), batch, page, replies, diskRoom));
                } while (results.size() < tasks.size() && !page.isFull(tuning));
            });
        }
        for (int i = 0; i < results.size(); i++) {
            results.set(i, onceCommitted(tasks.get(i).state(), results.get(i)));
        }
        journal.release(tasks);
        return results;
    }

    private Applied onceCommitted(RangeState state, Applied result) {
        state.publishHolds();
        RangeState born = result.born();
        if (born != null) {
            born.publishHolds();
        }
        return result.with(born == null ? Tombstone.NONE : tombstone(born.shape.id()), state.heldKeys());
    }

    private Applied apply(
            ApplyTask task, Store.Batch batch, JournalPage page, ReplyRoom replies, LongPredicate diskRoom) {
        RangeState state = task.state();
        long receiptBytesBefore = state.receiptBytesInMemory();
        RangeShape before = state.shape;
        LogForm formBefore = state.form;
        UnreadableKeys unreadableBefore = state.unreadable;
        boolean staysConfirmed = state.isConfirmed()
                && !task.hasData()
                && (task.absorbed() == null || task.absorbed().isConfirmed());
        Applied result = new EntryApplier(task, batch, page, replies, diskRoom).run();
        page.countReceipts(state.receiptBytesInMemory() - receiptBytesBefore);
        if (staysConfirmed) {
            state.confirm();
            if (result.born() != null) {
                result.born().confirm();
            }
        }
        if (state.shape == before && state.form == formBefore && state.unreadable.equals(unreadableBefore)) {
            page.addPosition(state);
        } else {
            page.save(state);
        }
        if (result.born() != null) {
            page.countReceipts(result.born().receiptBytesInMemory());
            page.save(result.born());
        }
        if (task.absorbed() != null) {
            bury(task.absorbed(), Tombstone.MERGED_AWAY, batch, page);
        }
        return result;
    }

    public void saveTrust(RangeState state, Trust trust, long confirmedIndex) {
        state.trust = trust;
        state.confirmedIndex = confirmedIndex;
        commit((_, page) -> page.save(state));
    }

    /** Notes for each state an index up to which it has been confirmed. */
    public void confirm(Map<RangeState, Long> indexes) {
        commit((_, page) -> indexes.forEach((state, index) -> {
            if (state.applied.index() == index && state.confirmedIndex != index) {
                state.confirmedIndex = index;
                page.addPosition(state);
            }
        }));
    }

    /** A range's state as a snapshot has it. It reads megabytes. Any thread may call this. */
    public static @Nullable RangeState stateIn(Store.Snapshot snapshot, long rangeId) {
        return Journal.read(snapshot, rangeId);
    }

    /** Deletes the old state's keys, and puts a new state in its place, with no keys yet. Returns the old one's remnants. */
    public List<RangeState> replace(@Nullable RangeState old, RangeState fresh, Spared spared) {
        if (old == null) {
            commit((_, page) -> page.save(fresh));
            return List.of();
        }
        return erase(old, spared, (batch, page) -> {
            forget(old, batch, page);
            page.save(fresh);
        });
    }

    /** Deletes a replica that is no member as of the tombstone's generation. Returns its remnants. */
    public List<RangeState> destroy(RangeState state, Tombstone tombstone, Spared spared) {
        return erase(state, spared, (batch, page) -> bury(state, tombstone, batch, page));
    }

    private List<RangeState> erase(RangeState old, Spared spared, BiConsumer<Store.Batch, JournalPage> ending) {
        List<RangeState> remnants = spared.remnants().stream().map(old::partFor).toList();
        Overtaking overtaking = remnants.isEmpty() ? null : handDown(old, spared.tail(), remnants);
        commit((batch, page) -> {
            if (old.shape.descriptor().holdsKeys()) {
                clearAllBut(remnants, old.shape.span(), batch);
            } else {
                batch.clearSystem(MetaRows.SPAN);
            }
            ending.accept(batch, page);
            for (RangeState remnant : remnants) {
                if (overtaking != null) {
                    overtaking.save(remnant, batch);
                }
                page.save(remnant);
            }
        });
        return remnants;
    }

    /** Saves the remnants' tails, in small batches that mean nothing until the remnants exist. Returns what else they inherit. */
    private @Nullable Overtaking handDown(RangeState old, @Nullable Tail logged, List<RangeState> remnants) {
        try (Store.Snapshot snapshot = store.snapshot()) {
            Tail whole = logged == null ? Tail.read(snapshot, old.shape.id()) : logged;
            if (whole != null) {
                for (RangeState remnant : remnants) {
                    remnant.tailEnd = whole.ahead().applied;
                    whole.within(remnant.shape.descriptor())
                            .save((key, row) -> commit((batch, _) -> batch.putSystem(key, row)));
                }
            }
            return Overtaking.allIn(snapshot).get(old.shape.id());
        }
    }

    /** Adds part of a copy to a hollow replica. The sender has collected history below its threshold. */
    public void fill(RangeDescriptor range, List<Version> versions, long gcThreshold) {
        commit((batch, _) -> {
            if (range.holdsKeys()) {
                batch.raiseGcThreshold(gcThreshold);
                versions.forEach(batch::put);
            } else {
                MetaRows.write(versions, batch);
            }
        });
    }

    /** The same for a file of the copy, which is durable here under this number. */
    public void fill(CopiedSlice slice, long fileId, long gcThreshold) {
        commit((batch, _) -> {
            batch.raiseGcThreshold(gcThreshold);
            batch.adopt(slice, fileId);
        });
    }

    /** Gives a hollow replica the state that goes with its copied keys, and any receipts that came apart from it. */
    public void complete(RangeState copied, byte[] receipts) {
        if (receipts.length > 0) {
            copied.decodeReceipts(receipts);
        }
        copied.publishHolds();
        commit((_, page) -> page.save(copied));
    }

    /** Adds versions that come from no log to a hollow replica. */
    public void add(List<Version> versions) {
        commit((batch, _) -> versions.forEach(batch::put));
    }

    /** Adds such versions to a replica that has data. {@code trust} is what it had just before. */
    public void overtake(RangeState state, Trust trust, List<Version> versions) {
        commit((batch, _) -> {
            if (trust != Trust.OVERTAKEN) {
                new Overtaking(trust, true).save(state, batch);
            }
            versions.forEach(batch::put);
        });
    }

    /** Clears some keys of an overtaken replica, and then adds the versions. */
    public void rewrite(RangeState state, Overtaking progress, Span cleared, List<Version> versions) {
        commit((batch, _) -> {
            progress.save(state, batch);
            batch.clear(cleared);
            versions.forEach(batch::put);
        });
    }

    /** An overtaken replica has only its own versions again. */
    public void reinstate(RangeState state, Trust former) {
        commit((batch, page) -> {
            Overtaking.forget(state, batch);
            state.trust = former;
            page.save(state);
        });
    }

    /**
     * Gives a replica's keys to its heirs, which are in key order, and deletes those that none of them has.
     *
     * @param rest the hollow state that the replica goes on with, or null to bury it
     */
    public void succeed(
            @Nullable RangeState former,
            @Nullable RangeState rest,
            Tombstone tombstone,
            List<RangeState> heirs,
            List<Version> versions,
            List<Version> rows) {
        commit((batch, page) -> {
            if (former != null && former.shape.descriptor().holdsKeys()) {
                clearAllBut(heirs, former.shape.span(), batch);
                if (rest == null) {
                    bury(former, tombstone, batch, page);
                } else {
                    forget(former, batch, page);
                    page.save(rest);
                }
            } else if (former != null) {
                forget(former, batch, page);
            }
            versions.forEach(batch::put);
            MetaRows.write(rows, batch);
            for (RangeState heir : heirs) {
                RepairedStates.leftToUndo(heir).forEach(batch::clear);
                heir.publishHolds();
                page.save(heir);
            }
        });
    }

    private static void clearAllBut(List<RangeState> heirs, Span whole, Store.Batch batch) {
        Key from = whole.start();
        for (RangeState heir : heirs) {
            if (from.isBefore(heir.shape.span().start())) {
                batch.clear(new Span(from, heir.shape.span().start()));
            }
            from = heir.shape.span().end();
        }
        if (heirs.isEmpty() || heirs.getLast().shape.span().endsBefore(whole)) {
            batch.clear(whole.withStart(from));
        }
    }

    private static void forget(RangeState state, Store.Batch batch, JournalPage page) {
        Overtaking.forget(state, batch);
        page.forget(state);
    }

    private void bury(RangeState state, Tombstone tombstone, Store.Batch batch, JournalPage page) {
        forget(state, batch, page);
        if (state.shape.isRemnant()) {
            batch.clearSystem(Tail.rowsOf(state.shape.id()));
        } else {
            putTombstone(state.shape.id(), tombstone, batch);
        }
    }

    private void putTombstone(long rangeId, Tombstone tombstone, Store.Batch batch) {
        highestBuriedId = Math.max(highestBuriedId, rangeId);
        batch.putSystem(Journal.numbered(TOMBSTONES, rangeId), tombstone.encode());
    }

    private void commit(BiConsumer<Store.Batch, JournalPage> changes) {
        commit(new JournalPage(PAGE_BYTES_PER_ENTRY), changes);
    }

    private void commit(JournalPage page, BiConsumer<Store.Batch, JournalPage> changes) {
        Store.Batch batch = store.batch();
        changes.accept(batch, page);
        journal.commit(page, batch);
    }
}
