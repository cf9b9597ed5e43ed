package io.stillframe.range.replica;

import io.stillframe.range.peer.Outbox;
import io.stillframe.runtime.Loop;
import io.stillframe.wal.Wal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Does the work of all replicas in rounds. A round runs after whatever the loop had queued, so under load it gathers
 * many proposals into one frame for each peer and one log write. One timer ticks the replicas that are awake; an idle
 * replica is in no list here. See {@code journal/pacing-and-collector.md}.
 */
public final class ReplicaScheduler {
    private static final Duration TICK = Duration.ofMillis(10);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(1);

    /**
     * Leaders send no more often than this. Each frame costs every replica a wake-up, an fsync and a reply, so pacing
     * the source saves them all. Answers are never held back, and nor is a write that follows a quiet moment.
     */
    private static final long FLUSH_GAP_NANOS = 500_000;

    /** How long the log has been writing without finishing anything. */
    final Stopwatch syncing;

    private final Loop loop;
    private final Wal wal;
    private final Outbox outbox;
    private final LongConsumer onLogDurable;

    private final ReplicaQueue toFlush = new ReplicaQueue(ReplicaQueue.Purpose.FLUSH);
    private final ReplicaQueue toTick = new ReplicaQueue(ReplicaQueue.Purpose.TICK);
    private List<Runnable> afterSync = new ArrayList<>();
    private Runnable eachRound = () -> {};
    private long flushedNanos;
    private boolean flushQueued;
    private boolean roundQueued;
    private boolean outboxRetryQueued;
    private boolean tickQueued;
    private int syncsInFlight;
    private boolean stopped;

    public ReplicaScheduler(Loop loop, Wal wal, Outbox outbox, LongConsumer onLogDurable) {
        this.loop = loop;
        this.wal = wal;
        this.outbox = outbox;
        this.onLogDurable = onLogDurable;
        this.syncing = new Stopwatch(loop);
        this.flushedNanos = loop.nanoTime();
    }

    public void onEachRound(Runnable task) {
        eachRound = task;
    }

    public void stop() {
        stopped = true;
    }

    public boolean isStopped() {
        return stopped;
    }

    void wake(Replica replica) {
        if (toFlush.add(replica)) {
            requestFlush();
        }
        keepTicking(replica);
    }

    void keepTicking(Replica replica) {
        toTick.add(replica);
        if (!tickQueued) {
            tickQueued = true;
            loop.schedule(TICK, this::tick);
        }
    }

    public void whenDurable(Runnable task) {
        afterSync.add(task);
        requestRound();
    }

    /** For the rare steps that must wait until the store's writer has done with a replica. */
    public void retrySoon(Runnable step) {
        loop.schedule(RETRY_PAUSE, step);
    }

    public void requestRound() {
        if (!roundQueued) {
            roundQueued = true;
            loop.execute(this::runRound);
        }
    }

    private void requestFlush() {
        if (flushQueued) {
            return;
        }
        flushQueued = true;
        long waitNanos = FLUSH_GAP_NANOS - (loop.nanoTime() - flushedNanos);
        if (waitNanos > 0) {
            loop.schedule(Duration.ofNanos(waitNanos), this::flushReplicas);
        } else {
            loop.execute(this::flushReplicas);
        }
    }

    private void flushReplicas() {
        if (stopped) {
            return;
        }
        int syncsWanted = afterSync.size();
        while (!toFlush.isEmpty()) {
            toFlush.remove().flush();
        }
        flushQueued = false;
        // Only new entries ask for a sync. A flush that had none to send does not make the next one wait.
        if (afterSync.size() > syncsWanted) {
            flushedNanos = loop.nanoTime();
        }
    }

    private void runRound() {
        if (stopped) {
            return;
        }
        roundQueued = false;
        flushOutbox();
        sync();
        eachRound.run();
    }

    private void flushOutbox() {
        if (outbox.flush(loop.nanoTime()) && !outboxRetryQueued) {
            outboxRetryQueued = true;
            loop.schedule(RETRY_PAUSE, () -> {
                outboxRetryQueued = false;
                requestRound();
            });
        }
    }

    private void sync() {
        if (afterSync.isEmpty()) {
            return;
        }
        List<Runnable> tasks = afterSync;
        afterSync = new ArrayList<>();
        syncsInFlight++;
        syncing.start();
        wal.sync(() -> {
            syncing.restartIf(--syncsInFlight > 0);
            if (!stopped) {
                onLogDurable.accept(wal.durablePosition());
                tasks.forEach(Runnable::run);
            }
        });
    }

    private void tick() {
        if (stopped) {
            return;
        }
        tickQueued = false;
        for (int left = toTick.size(); left > 0; left--) {
            Replica replica = toTick.remove();
            if (replica.tick()) {
                keepTicking(replica);
            }
        }
    }
}
