package io.stillframe.storage;

import io.stillframe.environment.Environment;
import io.stillframe.environment.NodeMemory;
import io.stillframe.environment.ServerNetwork;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** Queues a store's background tasks, so that a test decides exactly what happens between any two of them. */
final class ManualRuntime implements Environment, Loop {
    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::number));
    private final NodeMemory memory = new NodeMemory(1L << 30);
    private long nowNanos;
    private long queued;

    private record Task(long dueNanos, long number, Runnable action) {}

    void runTasks(int count) {
        for (int i = 0; i < count && !tasks.isEmpty(); i++) {
            Task task = tasks.remove();
            nowNanos = task.dueNanos();
            task.action().run();
        }
    }

    /** Work takes no time here, so a second is enough for any fold, and ten for the compaction after it. */
    void runFor(Duration time) {
        long end = nowNanos + time.toNanos();
        while (!tasks.isEmpty() && tasks.element().dueNanos() <= end) {
            runTasks(1);
        }
        nowNanos = end;
    }

    @Override
    public Timer schedule(Duration delay, Runnable action) {
        Task task = new Task(nowNanos + delay.toNanos(), queued++, action);
        tasks.add(task);
        return () -> tasks.remove(task);
    }

    @Override
    public void execute(Runnable action) {
        schedule(Duration.ZERO, action);
    }

    @Override
    public long nanoTime() {
        return nowNanos;
    }

    @Override
    public boolean inLoop() {
        return true;
    }

    @Override
    public Executor newWorkers(String name, int threads) {
        return this;
    }

    @Override
    public NodeMemory memory() {
        return memory;
    }

    @Override
    public void halt(Throwable cause) {
        throw new AssertionError("The store halted its node", cause);
    }

    @Override
    public Timer repeat(Duration period, Runnable task) {
        throw unused();
    }

    @Override
    public Loop newLoop(String name) {
        throw unused();
    }

    @Override
    public RandomGenerator newRandom() {
        throw unused();
    }

    @Override
    public String boot() {
        return "manual";
    }

    @Override
    public long steadyNanos() {
        return nanoTime();
    }

    @Override
    public long wallNanos() {
        throw unused();
    }

    @Override
    public ServerNetwork network() {
        throw unused();
    }

    private static UnsupportedOperationException unused() {
        return new UnsupportedOperationException("A store has no need of this");
    }
}
