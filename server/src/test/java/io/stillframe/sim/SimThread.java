package io.stillframe.sim;

import io.stillframe.runtime.Invariants;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A thread: it runs its tasks in order, after random delays. A task itself takes no time. */
final class SimThread implements Executor {
    /** How long a thread takes to get to its tasks: usually up to the first figure, rarely up to the second. The third is for trails. */
    enum Kind {
        LOOP(100_000, 5_000_000, 1_000),
        WORKER(1_000_000, 50_000_000, 1_500_000);

        private final long usualNanos;
        private final long rareNanos;
        private final long fixedNanos;

        Kind(long usualNanos, long rareNanos, long fixedNanos) {
            this.fixedNanos = fixedNanos;
            this.usualNanos = usualNanos;
            this.rareNanos = rareNanos;
        }
    }

    private static final int TASKS_PER_TURN_MAX = 8;

    private final Simulator simulator;
    private final SimProcess process;
    private final String name;
    private final Kind kind;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Runnable turn = this::takeTurn;
    private boolean awake;
    private boolean running;

    SimThread(Simulator simulator, SimProcess process, String name, Kind kind) {
        this.simulator = simulator;
        this.process = process;
        this.name = name;
        this.kind = kind;
    }

    @Override
    public void execute(Runnable task) {
        Trail trail = simulator.followsTrails() ? Trail.current() : null;
        execute(task, trail == null || running ? trail : Trail.after(Trail.Step.THREAD_CHANGE, "to " + this));
    }

    @Override
    public String toString() {
        return name + " of " + process.machine().name();
    }

    void execute(Runnable task, @Nullable Trail trail) {
        if (!process.isAlive()) {
            return;
        }
        tasks.add(trail == null ? task : () -> Trail.within(trail, task));
        if (!awake) {
            awake = true;
            scheduleTurn();
        }
    }

    boolean isRunning() {
        return running;
    }

    private void scheduleTurn() {
        if (simulator.followsTrails()) {
            simulator.after(kind.fixedNanos, turn);
            return;
        }
        long delayMax = simulator.chance(simulator.threadPauseRate()) ? kind.rareNanos : kind.usualNanos;
        simulator.after(simulator.random().nextLong(delayMax), turn);
    }

    private void takeTurn() {
        long heldNanos = heldUntilNanos() - simulator.nowNanos();
        if (heldNanos > 0) {
            simulator.after(heldNanos, this::scheduleTurn);
            return;
        }
        int count = 1 + simulator.random().nextInt(TASKS_PER_TURN_MAX);
        for (int i = 0; i < count && process.isAlive() && !tasks.isEmpty(); i++) {
            run(tasks.remove());
        }
        awake = process.isAlive() && !tasks.isEmpty();
        if (awake) {
            scheduleTurn();
        }
    }

    private long heldUntilNanos() {
        long disk = kind == Kind.WORKER ? process.machine().diskStuckUntilNanos() : 0;
        return Math.max(disk, process.heldUntilNanos(name));
    }

    private void run(Runnable task) {
        running = true;
        Invariants.haltThisThreadWith(process::halt);
        try {
            task.run();
        } catch (PowerCut e) {
            process.cutPower();
        } catch (RuntimeException e) {
            throw new AssertionError(process.machine().name() + "'s " + name + " thread threw " + e, e);
        } finally {
            running = false;
            Invariants.haltThisThreadWith(null);
        }
    }
}
