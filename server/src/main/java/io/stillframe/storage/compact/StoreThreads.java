package io.stillframe.storage.compact;

import io.stillframe.environment.Environment;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;

/** Runs a store's own tasks. One that fails stops the node, and none runs once the store is closed. */
public final class StoreThreads {
    private final Environment environment;
    private final Loop timers;
    private final Executor flusher;
    private final Executor compactor;

    /** Separate, because it may be in a long compaction of RocksDB. */
    private final Executor reclaimer;

    private final ReentrantLock tidying = new ReentrantLock();
    private volatile boolean stopped;

    public StoreThreads(Environment environment, Loop timers) {
        this.environment = environment;
        this.timers = timers;
        this.flusher = environment.newWorkers("store-flush", 1);
        this.compactor = environment.newBackgroundWorkers("store-compact", 1);
        this.reclaimer = environment.newWorkers("store-tidy", 1);
    }

    /** Threads for gets. Their tasks are not {@link #guarded}. */
    public Executor newReaders(int count) {
        return environment.newWorkers("read", count);
    }

    public long nanoTime() {
        return timers.nanoTime();
    }

    void flush(Runnable task) {
        flusher.execute(guarded(task));
    }

    void compactAfter(Duration delay, Runnable task) {
        if (delay.isZero()) {
            compactor.execute(guarded(task));
        } else {
            timers.schedule(delay, guarded(() -> compactor.execute(guarded(task))));
        }
    }

    void tidyAfter(Duration delay, Runnable task) {
        timers.schedule(delay, guarded(() -> reclaimer.execute(() -> whileTidying(guarded(task)))));
    }

    /** After {@link #stop}, waits for the tidy thread. The others are kept out by the locks of {@link Maintenance}. */
    public void awaitTidying() {
        whileTidying(() -> {});
    }

    /** Returns whether it had been running. */
    public synchronized boolean stop() {
        boolean running = !stopped;
        stopped = true;
        return running;
    }

    private void whileTidying(Runnable task) {
        tidying.lock();
        try {
            task.run();
        } finally {
            tidying.unlock();
        }
    }

    /** Makes a task one of the store's own. */
    public Runnable guarded(Runnable task) {
        return () -> {
            try {
                if (!stopped) {
                    task.run();
                }
            } catch (RuntimeException e) {
                if (!stopped) {
                    environment.halt(e);
                }
            }
        };
    }
}
