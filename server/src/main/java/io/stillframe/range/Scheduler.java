package io.stillframe.range;

import io.stillframe.range.peer.Outbox;
import io.stillframe.runtime.Loop;
import io.stillframe.wal.Wal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Does the work of all replicas in rounds. A round runs after whatever the loop had queued, so under load it gathers
 * many proposals into one frame for each peer and one log write, and when idle it adds no delay. One timer ticks the
 * replicas that are awake; an idle replica is in no list here.
 */
final class Scheduler {
    private static final Duration TICK = Duration.ofMillis(10);

    /** How long the log has been writing without finishing anything. */
    final Stopwatch syncing;

    private final Loop loop;
    private final Wal wal;
    private final Outbox outbox;

    private List<Replica> toFlush = new ArrayList<>();
    private List<Replica> toTick = new ArrayList<>();
    private List<Runnable> afterSync = new ArrayList<>();
    private Runnable eachRound = () -> {};
    private boolean roundQueued;
    private boolean tickQueued;
    private int syncsInFlight;
    private boolean stopped;
    private long lastRound;
    private static final long GAP = Long.getLong("sf.gap", 0) * 1000;

    Scheduler(Loop loop, Wal wal, Outbox outbox) {
        this.loop = loop;
        this.wal = wal;
        this.outbox = outbox;
        this.syncing = new Stopwatch(loop);
    }

    void onEachRound(Runnable task) {
        eachRound = task;
    }

    void stop() {
        stopped = true;
    }

    boolean isStopped() {
        return stopped;
    }

    void wake(Replica replica) {
        if (!replica.flushQueued) {
            replica.flushQueued = true;
            toFlush.add(replica);
            requestRound();
        }
        keepTicking(replica);
    }

    void keepTicking(Replica replica) {
        if (!replica.tickQueued) {
            replica.tickQueued = true;
            toTick.add(replica);
        }
        if (!tickQueued) {
            tickQueued = true;
            loop.schedule(TICK, this::tick);
        }
    }

    void whenDurable(Runnable task) {
        afterSync.add(task);
        requestRound();
    }

    void requestRound() {
        if (!roundQueued) {
            roundQueued = true;
            long wait = GAP - (loop.nanoTime() - lastRound);
            if (wait > 0 && GAP > 0) loop.schedule(Duration.ofNanos(wait), this::runRound);
            else loop.execute(this::runRound);
        }
    }

    private void runRound() {
        if (stopped) {
            return;
        }
        while (!toFlush.isEmpty()) {
            List<Replica> replicas = toFlush;
            toFlush = new ArrayList<>();
            for (Replica replica : replicas) {
                replica.flushQueued = false;
                replica.flush();
            }
        }
        roundQueued = false;
        lastRound = loop.nanoTime();
        outbox.flush();
        sync();
        eachRound.run();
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
                tasks.forEach(Runnable::run);
            }
        });
    }

    private void tick() {
        if (stopped) {
            return;
        }
        tickQueued = false;
        List<Replica> replicas = toTick;
        toTick = new ArrayList<>();
        for (Replica replica : replicas) {
            replica.tickQueued = false;
            if (replica.tick()) {
                keepTicking(replica);
            }
        }
    }
}
