package io.stillframe.range.reshape;

import io.stillframe.raft.RaftLog;
import io.stillframe.range.apply.Flusher;
import io.stillframe.range.apply.StoreWriter;
import io.stillframe.range.replica.ReplicaScheduler;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.state.Tombstone;
import io.stillframe.wal.Wal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The ranges that have left this node. They cost no memory: each is a small row in the store, which is read when a
 * message about a range with no replica here needs it. A tombstone can never be dropped, since nothing bounds how late
 * a deposed leader may offer a state in which this node still votes ({@code journal/memory.md}).
 *
 * <p>Rows are read on the store's writer, and so after every burial that was asked for earlier. A burial that comes
 * during a read cancels it, which to the peer is a lost message.
 */
public final class Tombstones {
    private static final int WAITING_MAX = 4096;

    private final ReplicaTable replicas;
    private final Wal wal;
    private final StoreWriter writer;
    private final ReplicaScheduler scheduler;
    private final Flusher flusher;
    private final Map<Long, List<Consumer<Tombstone>>> reading = new HashMap<>();
    private int waiting;
    private long highestLeftId = -1;

    public Tombstones(ReplicaTable replicas, Wal wal, StoreWriter writer, ReplicaScheduler scheduler, Flusher flusher) {
        this.replicas = replicas;
        this.wal = wal;
        this.writer = writer;
        this.scheduler = scheduler;
        this.flusher = flusher;
    }

    /** Runs the task now or later, if the range then has no replica here. Under a flood it may not run at all. */
    public void find(long rangeId, Consumer<Tombstone> task) {
        if (rangeId > Math.max(highestLeftId, writer.highestBuriedId())) {
            task.accept(Tombstone.NONE);
        } else if (waiting < WAITING_MAX) {
            waiting++;
            reading.computeIfAbsent(rangeId, this::startReading).add(task);
        }
    }

    private List<Consumer<Tombstone>> startReading(long rangeId) {
        List<Consumer<Tombstone>> tasks = new ArrayList<>();
        writer.call(stored -> stored.tombstone(rangeId), tombstone -> {
            waiting -= tasks.size();
            if (reading.get(rangeId) == tasks) {
                reading.remove(rangeId);
                tasks.stream().takeWhile(_ -> isAbsent(rangeId)).forEach(task -> task.accept(tombstone));
            }
        });
        return tasks;
    }

    /** Call it as a replica leaves, once its tombstone has been given to the writer. */
    void onLeft(long rangeId) {
        highestLeftId = Math.max(highestLeftId, rangeId);
        reading.remove(rangeId);
    }

    /** For a log that was found at the start without its replica. It may have a later vote than the tombstone. */
    void buryLog(long rangeId, Tombstone found) {
        Tombstone tombstone = found.withVoteOf(wal.log(rangeId));
        writer.run(stored -> stored.putTombstone(rangeId, tombstone), () -> onWritten(rangeId, tombstone));
    }

    /** Frees the range's log once the tombstone is on disk: from then on this node neither votes nor acknowledges. */
    void onWritten(long rangeId, Tombstone tombstone) {
        flusher.whenFlushed(() -> {
            RaftLog log = wal.log(rangeId);
            // Otherwise the range has been back meanwhile, and its next tombstone will free the log.
            boolean hasVote =
                    tombstone.isMergedAway() || tombstone.withVoteOf(log).equals(tombstone);
            if (isAbsent(rangeId) && hasVote) {
                if (log.lastIndex() > 0) {
                    log.reset(0, 0, 0);
                }
                wal.forget(rangeId);
            }
        });
    }

    private boolean isAbsent(long rangeId) {
        return replicas.get(rangeId) == null && !scheduler.isStopped();
    }
}
