package io.stillframe.range.apply;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.environment.Knob;
import io.stillframe.protocol.Key;
import io.stillframe.raft.Entry;
import io.stillframe.range.DamageWatch;
import io.stillframe.range.replica.Custody;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.RangeLoop;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaQueue;
import io.stillframe.range.replica.ReplicaScheduler;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.replica.Stopwatch;
import io.stillframe.range.state.Applied;
import io.stillframe.range.state.ApplyTask;
import io.stillframe.range.state.LargeWrite;
import io.stillframe.range.state.LogCommand;
import io.stillframe.range.state.RangeState;
import io.stillframe.storage.Store;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Hands one loop's committed entries to its store writer in bounded batches, taking the ranges in turn. A range whose next write
 * needs the disk is parked until {@link ColdKeys} has read for it. One that lacks {@link LogRoom} for it waits likewise.
 *
 * <p>An entry that changes the range, or needs more than the store, goes in a task of its own: a merge needs the right
 * half idle, a parcel its file, and a very large write a thread. Only that range waits for it.
 * Such a task is made on the node's loop, and applied while no other writer runs. See
 * {@code journal/cold-conditional-writes.md}.
 */
public final class Applier {
    private static final Knob BATCH_BYTES = Knob.limit("bytes of a batch", 512 << 10);
    private static final Knob RANGE_BYTES = Knob.limit("bytes of a range in a batch", 128 << 10);
    private static final int ENTRY_OVERHEAD_BYTES = 64;

    /** One batch is applied while the next waits, so that the writer never waits for the loop. */
    private static final Knob BATCHES_IN_FLIGHT_MAX = Knob.limit("batches in flight", 2);

    private static final Knob FALLEN_BEHIND = Knob.time("fallen behind", Duration.ofSeconds(3), Duration.ofMillis(50));

    private static final Duration ROOM_PAUSE = Duration.ofMillis(100);

    /** Longer than it takes to flush what is in flight, delete what that outdates, and measure the disk. */
    private static final Duration ROOM_PATIENCE = Duration.ofSeconds(10);

    /** Hears of results, and of an entry that this node cannot apply. */
    public interface Listener {
        void onApplied(Replica replica, ApplyTask task, Applied result);

        void onMergeImpossible(Replica left);

        void onParcelMissing(Replica replica);

        void onStalled(Replica replica);
    }

    /** One commit of the store's, with a task for each of some replicas. */
    private static final class Batch {
        final List<Replica> replicas;
        final List<ApplyTask> tasks;
        final List<ColdKeys.Resumption> resumed = new ArrayList<>(0);
        long bytes;
        boolean concernsNode;

        Batch(int expectedTasks) {
            replicas = new ArrayList<>(expectedTasks);
            tasks = new ArrayList<>(expectedTasks);
        }

        void add(Replica replica, ApplyTask task) {
            concernsNode |= goesAlone(task.entries().getFirst());
            replica.onDispatched(task.entries().getLast().index());
            bytes += bytesOf(task.entries())
                    + (long) ENTRY_OVERHEAD_BYTES * task.entries().size();
            replicas.add(replica);
            tasks.add(task);
        }
    }

    /** How long its writer has been at work without finishing anything. */
    public final Stopwatch writerBusy;

    private final LocalNode node;
    private final ReplicaTable replicas;
    private final Store store;
    private final StoreWriter writer;
    private final LogRoom room;
    private final RangeLoop loop;
    private final ReplicaScheduler scheduler;
    private final ApplyMeter meter;
    private final Parcels parcels;
    private final DamagedWrites damagedWrites;
    private final Listener listener;
    private final ReplicaQueue ready = new ReplicaQueue(ReplicaQueue.Purpose.APPLY);
    private final Stopwatch backlog;
    private final LargeWrites largeWrites;
    private final ColdKeys coldKeys;
    private final DamageWatch damage;
    private final Deque<ColdKeys.Resumption> resumable = new ArrayDeque<>();
    private int batchesInFlight;

    public Applier(
            LocalNode node,
            ReplicaTable replicas,
            Store store,
            StoreWriter writer,
            LogRoom room,
            RangeLoop loop,
            LargeWrites largeWrites,
            ApplyMeter meter,
            ColdKeys coldKeys,
            DamageWatch damage,
            Parcels parcels,
            DamagedWrites damagedWrites,
            Listener listener) {
        this.node = node;
        this.replicas = replicas;
        this.store = store;
        this.writer = writer;
        this.room = room;
        this.loop = loop;
        this.scheduler = loop.scheduler();
        this.writerBusy = new Stopwatch(node.loop());
        this.meter = meter;
        this.parcels = parcels;
        this.damagedWrites = damagedWrites;
        this.listener = listener;
        this.backlog = new Stopwatch(node.loop());
        this.coldKeys = coldKeys;
        this.damage = damage;
        this.largeWrites = largeWrites;
    }

    public void enqueue(Replica replica) {
        if (replica.dispatchedIndex() < replica.raft.commit() && ready.add(replica)) {
            scheduler.requestRound();
        }
    }

    /** Whether committed entries have been piling up for long, so that this node should take no more for now. */
    public boolean hasFallenBehind() {
        return backlog.elapsedNanos() > node.valueOf(FALLEN_BEHIND);
    }

    public void dispatch() {
        while (batchesInFlight < node.valueOf(BATCHES_IN_FLIGHT_MAX) && !(ready.isEmpty() && resumable.isEmpty())) {
            dispatchBatch();
            if (ready.isEmpty()) {
                backlog.stop();
            } else {
                backlog.start();
            }
        }
    }

    private void dispatchBatch() {
        Batch batch = new Batch(resumable.size() + ready.size());
        while (batch.bytes < node.valueOf(BATCH_BYTES) && !resumable.isEmpty()) {
            ColdKeys.Resumption resumption = resumable.remove();
            batch.add(resumption.custody().replica, resumption.task());
            batch.resumed.add(resumption);
        }
        while (batch.bytes < node.valueOf(BATCH_BYTES) && !ready.isEmpty()) {
            Replica replica = ready.remove();
            ApplyTask task = nextTask(replica);
            if (task != null) {
                batch.add(replica, task);
            }
        }
        // Only now, so that no range has two tasks in the batch.
        batch.resumed.forEach(resumption -> resumption.custody().letGo());
        if (!batch.tasks.isEmpty()) {
            handToWriter(batch);
        }
    }

    /** It waits for no place among the batches, since a busy loop would always have taken that first. */
    private void dispatchAlone(Replica replica) {
        ApplyTask task = scheduler.isStopped() ? null : nextTask(replica);
        if (task != null) {
            Batch alone = new Batch(1);
            alone.add(replica, task);
            handToWriter(alone);
        }
    }

    private void handToWriter(Batch batch) {
        batchesInFlight++;
        writerBusy.start();
        if (batch.concernsNode) {
            writer.call(stored -> stored.apply(batch.tasks, room::tryRewrite), results -> onApplied(batch, results));
        } else {
            writer.apply(loop, batch.tasks, room, results -> onApplied(batch, results));
        }
        batch.replicas.forEach(this::enqueue);
    }

    private @Nullable ApplyTask nextTask(Replica replica) {
        long from = replica.dispatchedIndex() + 1;
        if (!replica.mayApply() || from > replica.raft.commit()) {
            return null;
        }
        List<Entry> entries = replica.log.entries(
                from, replica.raft.commit(), (int) node.valueOf(RANGE_BYTES), () -> enqueue(replica));
        if (entries.isEmpty()) {
            return null;
        }
        if (goesAlone(entries.getFirst()) && !node.loop().inLoop()) {
            node.loop().execute(() -> dispatchAlone(replica));
            return null;
        }
        Entry first = entries.getFirst();
        if (first.kind() == Entry.Kind.CONTROL
                && LogCommand.decode(first.payload()) instanceof LogCommand.Merge merge) {
            RangeState right = claimRight(replica, merge);
            return right == null ? null : new ApplyTask(replica.state(), List.of(first), right);
        }
        if (LargeWrite.isIn(first)) {
            applyLargeWrite(replica, first);
            return null;
        }
        if (LogCommand.Ingest.isIn(first)
                && !claimParcel(replica, (LogCommand.Ingest) LogCommand.decode(first.payload()))) {
            return null;
        }
        int count = 1;
        while (!goesAlone(first) && count < entries.size() && !goesAlone(entries.get(count))) {
            count++;
        }
        return new ApplyTask(replica.state(), firstOf(entries, count), null);
    }

    /** Only its own range waits while the write is worked out. */
    private void applyLargeWrite(Replica replica, Entry entry) {
        if (replica.isApplying() || largeWrites.isBusy()) {
            scheduler.retrySoon(() -> enqueue(replica));
            return;
        }
        Custody custody = replica.hold(Custody.Reason.LARGE_WRITE);
        replica.onDispatched(entry.index());
        RangeState state = replica.state();
        largeWrites.begin(() -> {
            try {
                LargeWrite large = LargeWrite.evaluate(state, entry, store);
                node.loop().execute(() -> onEvaluated(custody, entry, large));
            } catch (DamagedStoreException found) {
                node.loop().execute(() -> {
                    largeWrites.end();
                    onDamage(custody, entry, List.of(), found);
                });
            }
        });
    }

    private void onEvaluated(Custody custody, Entry entry, LargeWrite large) {
        Replica replica = custody.replica;
        custody.letGo();
        if (!scheduler.isStopped()) {
            Batch alone = new Batch(1);
            alone.add(replica, new ApplyTask(replica.state(), List.of(entry), null, large, Map.of()));
            handToWriter(alone);
        }
    }

    /** Whether the entry can be applied now. Only an idle replica's shape tells whether it needs its file. */
    private boolean claimParcel(Replica replica, LogCommand.Ingest ingest) {
        if (replica.isApplying()) {
            scheduler.retrySoon(() -> enqueue(replica));
            return false;
        }
        if (ingest.fits(replica.shape()) && !parcels.take(ingest.parcel())) {
            listener.onParcelMissing(replica);
            return false;
        }
        replica.load.countWritten(ingest.parcel().rowBytes(), replica.shape());
        return true;
    }

    /** The right half's state, once it is frozen and idle. After a restart it may first have entries to replay. */
    private @Nullable RangeState claimRight(Replica left, LogCommand.Merge merge) {
        Replica right = replicas.get(merge.rightId());
        boolean leftIsIdle = !left.isApplying();
        if (leftIsIdle && right != null && right.isStalled() && !right.isStranded()) {
            left.stall();
            listener.onStalled(left);
        } else if (leftIsIdle
                && (right == null
                        || !right.hasData()
                        || right.isStranded()
                        || right.raft.commit() < merge.freezeIndex())) {
            listener.onMergeImpossible(left);
        } else if (leftIsIdle && right != null && right.isQuiet()) {
            right.hold(Custody.Reason.MERGE);
            return right.state();
        } else {
            scheduler.retrySoon(() -> enqueue(left));
        }
        return null;
    }

    private void onApplied(Batch batch, List<Applied> results) {
        writerBusy.restartIf(--batchesInFlight > 0);
        if (LargeWrite.isIn(batch.tasks.getFirst().entries().getFirst())) {
            largeWrites.end();
        }
        batch.resumed.forEach(coldKeys::release);
        if (scheduler.isStopped()) {
            return;
        }
        for (int i = 0; i < results.size(); i++) {
            parkIfCold(batch.replicas.get(i), batch.tasks.get(i), results.get(i));
            parkIfLacking(batch.replicas.get(i), results.get(i));
        }
        dispatch();
        for (int i = 0; i < results.size(); i++) {
            report(batch.replicas.get(i), batch.tasks.get(i), results.get(i));
        }
    }

    private void parkIfCold(Replica replica, ApplyTask task, Applied result) {
        if (result.coldKeys().isEmpty()) {
            return;
        }
        List<Entry> waiting = result.outcomes().isEmpty()
                ? task.entries()
                : task.entries()
                        .subList(result.outcomes().size(), task.entries().size());
        Custody custody = replica.hold(Custody.Reason.COLD_KEYS);
        coldKeys.fetch(
                custody,
                waiting,
                result.coldKeys(),
                resumption -> {
                    replica.onColdKeysRead();
                    resumable.add(resumption);
                    scheduler.requestRound();
                },
                found -> onDamage(custody, waiting.getFirst(), result.coldKeys(), found));
    }

    private void parkIfLacking(Replica replica, Applied result) {
        if (result.lackedBytes() > 0) {
            Custody custody = replica.hold(Custody.Reason.LACK_OF_ROOM);
            // A later task of the replica's may still be with the writer, which will do nothing with it.
            writer.run(_ -> {}, () -> loop.strand().execute(() -> awaitRoom(custody, result.lackedBytes())));
        }
    }

    private void awaitRoom(Custody custody, long bytes) {
        Replica replica = custody.replica;
        custody.letGo();
        replica.awaitRoom();
        resumeWithRoom(replica, replica.state(), bytes, node.loop().nanoTime());
    }

    private void resumeWithRoom(Replica replica, RangeState state, long bytes, long sinceNanos) {
        if (scheduler.isStopped() || replica.isGone() || replica.state() != state) {
            return;
        }
        if (room.mayRewrite(bytes)) {
            replica.onRoom();
            return;
        }
        if (node.loop().nanoTime() - sinceNanos > ROOM_PATIENCE.toNanos()) {
            room.noteLongWait();
        }
        loop.strand().schedule(ROOM_PAUSE, () -> resumeWithRoom(replica, state, bytes, sinceNanos));
    }

    /** A task of the replica's may still be with the writer, which will do nothing with it. */
    private void onDamage(Custody custody, Entry entry, List<Key> awaited, DamagedStoreException found) {
        Replica replica = custody.replica;
        damage.noted(found);
        writer.run(_ -> {}, () -> {
            if (damagedWrites.mayFail(replica, entry)) {
                damagedWrites.fail(replica, entry, awaited, found, (task, result) -> onFailed(custody, task, result));
            } else {
                custody.letGo();
                replica.stall();
                listener.onStalled(replica);
            }
        });
    }

    private void onFailed(Custody custody, ApplyTask task, Applied result) {
        Replica replica = custody.replica;
        if (!replica.isGone()) {
            custody.letGo();
            report(replica, task, result);
            enqueue(replica);
        }
    }

    private void report(Replica replica, ApplyTask task, Applied result) {
        if (!result.outcomes().isEmpty()) {
            replica.load.countWritten(
                    bytesOf(firstOf(task.entries(), result.outcomes().size())), replica.shape());
            meter.onApplied(task.entries().getFirst().timestamp(), replica.raft.leadership() != null);
            listener.onApplied(replica, task, result);
        }
    }

    /** A change to the range does, so that the loop hears of each one. */
    private static boolean goesAlone(Entry entry) {
        return entry.kind().changesGroup() || LargeWrite.isIn(entry) || LogCommand.Ingest.isIn(entry);
    }

    private static List<Entry> firstOf(List<Entry> entries, int count) {
        return count == entries.size() ? entries : entries.subList(0, count);
    }

    static long bytesOf(List<Entry> entries) {
        long bytes = 0;
        for (int i = 0; i < entries.size(); i++) {
            bytes += entries.get(i).payload().length;
        }
        return bytes;
    }
}
