package io.stillframe.range.apply;

import io.stillframe.environment.Knob;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaScheduler;
import io.stillframe.range.replica.ReplicaWalk;
import io.stillframe.range.state.RangeState;
import io.stillframe.storage.Store;
import io.stillframe.wal.Wal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Flushes the store, and then lets the log drop the entries whose effects are on disk.
 *
 * <p>The store has no log of its own, so after a crash each range replays from its last flushed entry. The applied
 * indexes are noted before a flush begins and released when it ends, unless the replica's state was replaced meanwhile.
 * Whatever else must not run ahead of the disk, such as freeing a buried range's log, waits for the same flush. See
 * {@code journal/write-ahead-log.md}.
 */
public final class Flusher {
    public static final Duration TICK = Duration.ofMillis(200);

    /** About how much log a restart replays. */
    private static final Knob UNFLUSHED_BYTES_MAX = Knob.limit("unflushed bytes", 192 << 20);

    private static final Knob UNFLUSHED_MAX =
            Knob.time("age of the last flush", Duration.ofMinutes(1), Duration.ofMillis(200));

    /** A checkpoint holds 52 bytes for each replica, and reshaping flushes several times a second. */
    private static final Knob CHECKPOINT_GAP =
            Knob.time("gap between the log's checkpoints", Duration.ofSeconds(10), Duration.ofMillis(200));

    private record Mark(Replica replica, RangeState state, long appliedIndex) {}

    private final LocalNode node;
    private final ReplicaWalk walk;
    private final Store store;
    private final Wal wal;
    private final ReplicaScheduler scheduler;
    private final LogRoom room;
    private final LogHolds logHolds;
    private final Executor worker;
    private List<Runnable> waiting = new ArrayList<>();
    private boolean flushing;
    private LogRoom.Mark flushed = LogRoom.Mark.START;
    private long flushedNanos;
    private long checkpointNanos;

    public Flusher(
            LocalNode node,
            ReplicaWalk walk,
            Store store,
            Wal wal,
            ReplicaScheduler scheduler,
            LogRoom room,
            LogHolds logHolds) {
        this.node = node;
        this.walk = walk;
        this.store = store;
        this.wal = wal;
        this.scheduler = scheduler;
        this.room = room;
        this.logHolds = logHolds;
        this.worker = node.environment().newBackgroundWorkers("flush", 1);
        this.flushedNanos = node.loop().nanoTime();
        this.checkpointNanos = flushedNanos;
    }

    /** Runs the task once every batch that the writer has finished is on disk. Callers share a flush. */
    public void whenFlushed(Runnable task) {
        waiting.add(task);
    }

    public void tick() {
        long unflushedBytes = room.written().bytes() - flushed.bytes();
        boolean old = unflushedBytes > 0 && node.loop().nanoTime() - flushedNanos > node.valueOf(UNFLUSHED_MAX);
        boolean large = unflushedBytes > Math.min(node.valueOf(UNFLUSHED_BYTES_MAX), room.flushAfterBytes());
        if (!flushing && (old || large || !waiting.isEmpty())) {
            flush();
        }
    }

    private void flush() {
        flushing = true;
        flushed = room.written();
        flushedNanos = node.loop().nanoTime();
        List<Runnable> tasks = waiting;
        waiting = new ArrayList<>();
        List<Mark> marks = new ArrayList<>();
        walk.all(
                replica -> {
                    if (replica.appliedIndex() > replica.releasedIndex()) {
                        marks.add(new Mark(replica, replica.state(), replica.appliedIndex()));
                    }
                },
                () -> flushStore(marks, tasks));
    }

    private void flushStore(List<Mark> marks, List<Runnable> tasks) {
        if (!scheduler.isStopped()) {
            worker.execute(() -> {
                store.flush();
                node.loop().execute(() -> walk.each(marks, this::release, () -> onReleased(tasks)));
            });
        }
    }

    private void release(Mark mark) {
        Replica replica = mark.replica();
        // A stalled one may have to start again from its leader's baseline, which is a little before the stall.
        if (!scheduler.isStopped() && !replica.isGone() && replica.state() == mark.state() && !replica.isStalled()) {
            replica.releaseLogThrough(Math.min(mark.appliedIndex(), logHolds.droppableThrough(replica)));
        }
    }

    private void onReleased(List<Runnable> tasks) {
        flushing = false;
        room.onFlushed(flushed);
        if (scheduler.isStopped()) {
            return;
        }
        tasks.forEach(Runnable::run);
        if (node.loop().nanoTime() - checkpointNanos > node.valueOf(CHECKPOINT_GAP)) {
            checkpointNanos = node.loop().nanoTime();
            wal.checkpoint();
        }
    }
}
