package io.stillframe.range.replica;

import static io.stillframe.runtime.Invariants.check;

import io.stillframe.environment.Tuning;
import io.stillframe.runtime.Loop;
import io.stillframe.wal.Wal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Does the work of one loop's replicas in rounds. A round runs after whatever the loop had queued, so under load it gathers
 * many proposals into one frame for each peer and one log write. One timer ticks the replicas that are awake, in slices; an idle
 * replica is in no list here. See {@code journal/pacing-and-collector.md}.
 */
public final class ReplicaScheduler {
    private static final Duration TICK = Duration.ofMillis(10);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(1);

    /** How long the log has been writing without finishing anything. */
    final Stopwatch syncing;

    final CampaignWindow campaigns;

    private final Loop loop;
    private final Tuning tuning;
    private final ReplicaTable replicas;
    private final Wal wal;
    private final FlushPace pace;
    private final LongConsumer onLogDurable;

    private final ReplicaQueue toFlush = new ReplicaQueue(ReplicaQueue.Purpose.FLUSH);
    private final ReplicaQueue toTick = new ReplicaQueue(ReplicaQueue.Purpose.TICK);
    private List<Runnable> afterSync = new ArrayList<>();
    private Runnable eachRound = () -> {};

    private boolean flushQueued;
    private boolean roundQueued;
    private boolean tickQueued;
    private int syncsInFlight;
    private boolean stopped;

    public ReplicaScheduler(
            Loop loop, Tuning tuning, ReplicaTable replicas, Wal wal, FlushPace pace, LongConsumer onLogDurable) {
        this.tuning = tuning;
        this.replicas = replicas;
        this.campaigns = new CampaignWindow(loop, tuning);
        this.loop = loop;
        this.wal = wal;
        this.pace = pace;
        this.onLogDurable = onLogDurable;
        this.syncing = new Stopwatch(loop);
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
        checkInLoop();

        toTick.add(replica);
        requestTick();
    }

    private void requestTick() {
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
        checkInLoop();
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
        long waitNanos = pace.waitNanos();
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
            pace.onFlushed();
        }
    }

    private void runRound() {
        if (stopped) {
            return;
        }
        roundQueued = false;
        sync();
        eachRound.run();
    }

    private void sync() {
        if (afterSync.isEmpty()) {
            return;
        }
        List<Runnable> tasks = afterSync;
        afterSync = new ArrayList<>(tasks.size());
        syncsInFlight++;
        syncing.start();
        wal.syncOnStrand(() -> {
            if (!stopped) {
                onLogDurable.accept(wal.durablePosition());
            }
            loop.dispatch(() -> onSynced(tasks));
        });
    }

    private void onSynced(List<Runnable> tasks) {
        syncing.restartIf(--syncsInFlight > 0);
        if (!stopped) {
            tasks.forEach(Runnable::run);
        }
    }

    /** Whatever changes a replica soon wakes it or syncs its log, so the simulator notices a task on the wrong loop. */
    void checkInLoop() {
        check(loop.inLoop(), "a replica is used only on its own loop, or on the node's");
    }

    private void tick() {
        campaigns.advance(toTick::add);
        tickSlice(toTick.size());
    }

    private void tickSlice(int due) {
        if (stopped) {
            return;
        }
        int count = Math.min(due, ReplicaWalk.sliceSize(tuning));
        replicas.countVisits(count);
        for (int i = 0; i < count; i++) {
            Replica replica = toTick.remove();
            if (replica.tick()) {
                toTick.add(replica);
            }
        }
        if (due > count) {
            loop.schedule(ReplicaWalk.PAUSE, () -> tickSlice(due - count));
            return;
        }
        tickQueued = false;
        if (!toTick.isEmpty() || campaigns.hasLine()) {
            requestTick();
        }
    }
}
