package io.stillframe.range.apply;

import io.stillframe.environment.NodeMemory;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.state.Applied;
import io.stillframe.range.state.RangeState;
import io.stillframe.storage.Store;
import io.stillframe.storage.memtable.Memtable;
import io.stillframe.wal.Wal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps for each replica a <i>baseline</i>: a recent state that a majority has confirmed, and the log from there on. A leader
 * that can no longer be compared is copied as of its baseline, so the receiver applies the unconfirmed entries itself.
 *
 * <p>All ranges share a few snapshots of the store. One is taken at each tick, and closed once every replica has a confirmed
 * state in a later one, which takes a second or two. A baseline is lost in a restart, or if it would hold too much memory or
 * log. See {@code journal/bugs/uncompared-leader-is-copied.md}.
 */
public final class Baselines {
    public static final Duration TICK = Duration.ofMillis(500);

    private static final int SNAPSHOTS_MAX = 32;

    /** They may keep flushed memtables of this share of the store's heap alive, which is three full ones. */
    private static final int STORE_HEAP_DIVISOR = 4;

    /** A snapshot with several users. It belongs to the range loop, although any thread may read the snapshot itself. */
    public static final class Pin {
        public final Store.Snapshot snapshot;
        private final long loggedBytes;
        private int users = 1;

        private Pin(Store.Snapshot snapshot, long loggedBytes) {
            this.snapshot = snapshot;
            this.loggedBytes = loggedBytes;
        }

        public void release() {
            if (--users == 0) {
                snapshot.close();
            }
        }
    }

    public record Baseline(Pin pin, long index) {}

    private static final class Trail {
        @Nullable
        Baseline confirmed;

        /** It stays until it is confirmed, or a replica that is compared late would never have one. */
        @Nullable
        Baseline next;

        void advanceTo(long confirmedIndex) {
            if (next != null && next.index() <= confirmedIndex) {
                confirmed = next;
                next = null;
            }
        }
    }

    private final Store store;
    private final Wal wal;
    private final StoreWriter writer;
    private final LogRoom room;
    private final long heapBytesMax;

    /** A replica with data that is not here has its present state confirmed, and in the newest snapshot. */
    private final Map<Replica, Trail> trails = new LinkedHashMap<>();

    /** Oldest first, and empty unless it runs. */
    private final List<Pin> pins = new ArrayList<>();

    private boolean taking;

    public Baselines(LocalNode node, Store store, Wal wal, StoreWriter writer, LogRoom room) {
        this.store = store;
        this.wal = wal;
        this.writer = writer;
        this.room = room;
        this.heapBytesMax =
                node.environment().memory().budget(NodeMemory.Share.STORE).limitBytes() / STORE_HEAP_DIVISOR;
    }

    /** Before any of the replicas has applied an entry. */
    public void start(Collection<Replica> recovered) {
        pins.add(new Pin(store.standingSnapshot(), wal.writtenBytes()));
        recovered.stream().filter(replica -> !replica.isConfirmed()).forEach(this::onNewState);
    }

    public void stop() {
        trails.clear();
        pins.forEach(Pin::release);
        pins.clear();
    }

    public void onNewState(Replica replica) {
        if (!pins.isEmpty()) {
            trails.put(replica, new Trail());
        }
    }

    public void onApplied(Replica replica, Applied result) {
        if (!pins.isEmpty() && !trails.containsKey(replica)) {
            Trail trail = new Trail();
            trail.confirmed = new Baseline(
                    pins.getLast(), replica.appliedIndex() - result.outcomes().size());
            trails.put(replica, trail);
        }
    }

    /** For a replica whose present state is not confirmed. The caller releases the pin. */
    public @Nullable Baseline borrow(Replica replica) {
        Baseline baseline = of(replica);
        if (baseline == null || baseline.index() < replica.log.baseIndex()) {
            return null;
        }
        baseline.pin().users++;
        return baseline;
    }

    /** The last entry that the replica's log may drop. */
    long droppableThrough(Replica replica) {
        Baseline baseline = of(replica);
        return baseline == null ? Long.MAX_VALUE : baseline.index();
    }

    /** The writer takes the snapshot, so that the loop hears of it after just those entries that are in it. */
    public void tick() {
        if (!taking) {
            taking = true;
            writer.call(_ -> store.standingSnapshot(), this::onSnapshot);
        }
    }

    private @Nullable Baseline of(Replica replica) {
        Trail trail = trails.get(replica);
        if (trail == null) {
            return null;
        }
        trail.advanceTo(replica.confirmedIndex());
        return trail.confirmed;
    }

    private void onSnapshot(Store.Snapshot snapshot) {
        taking = false;
        if (pins.isEmpty()) {
            snapshot.close();
            return;
        }
        Pin newest = new Pin(snapshot, wal.writtenBytes());
        pins.add(newest);
        saveConfirmations();
        trails.keySet().removeIf(replica -> !replica.hasData() || replica.isConfirmed());
        trails.forEach((replica, trail) -> {
            trail.advanceTo(replica.confirmedIndex());
            if (replica.trust().isUnfit()) {
                trail.confirmed = null;
                trail.next = null;
            } else if (trail.confirmed != null && !room.mayKeep(replica.log, trail.confirmed.index())) {
                trail.confirmed = null;
            } else if (trail.next == null || trail.next.index() == replica.appliedIndex()) {
                trail.next = new Baseline(newest, replica.appliedIndex());
            }
        });
        releaseUnused();
        while (pins.size() > 1 && holdsTooMuch()) {
            giveUp(pins.removeFirst());
        }
    }

    /** So a range that is not being written needs no baseline after a restart. */
    private void saveConfirmations() {
        Map<RangeState, Long> indexes = new LinkedHashMap<>();
        for (Replica replica : trails.keySet()) {
            if (replica.isConfirmed() && replica.appliedHash() != 0 && !replica.isHeld()) {
                indexes.put(replica.state(), replica.appliedIndex());
            }
        }
        if (!indexes.isEmpty()) {
            writer.run(stored -> stored.confirm(indexes), () -> {});
        }
    }

    private void releaseUnused() {
        Set<Pin> used = new HashSet<>(List.of(pins.getLast()));
        for (Trail trail : trails.values()) {
            if (trail.confirmed != null) {
                used.add(trail.confirmed.pin());
            }
            if (trail.next != null) {
                used.add(trail.next.pin());
            }
        }
        pins.stream().filter(pin -> !used.contains(pin)).forEach(Pin::release);
        pins.retainAll(used);
    }

    private boolean holdsTooMuch() {
        return pins.size() > SNAPSHOTS_MAX
                || !room.mayKeepLogFrom(pins.getFirst().loggedBytes)
                || flushedHeapBytes() > heapBytesMax;
    }

    private long flushedHeapBytes() {
        List<Memtable> inUse = pins.getLast().snapshot.memtables();
        return pins.stream()
                .flatMap(pin -> pin.snapshot.memtables().stream())
                .distinct()
                .filter(table -> !inUse.contains(table))
                .mapToLong(Memtable::rowBytes)
                .sum();
    }

    private void giveUp(Pin pin) {
        for (Trail trail : trails.values()) {
            if (trail.confirmed != null && trail.confirmed.pin() == pin) {
                trail.confirmed = null;
            }
            if (trail.next != null && trail.next.pin() == pin) {
                trail.next = null;
            }
        }
        pin.release();
    }
}
