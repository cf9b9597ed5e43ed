package io.stillframe.storage.compact;

import io.stillframe.environment.Environment;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;

/** Runs a store's own tasks. One that fails stops the node, and none runs once the store is closed. */
public final class StoreThreads {
    private final Environment environment;
    private final Loop timers;
    private final Executor flusher;
    private final Executor flushHelpers;
    private final Executor compactor;

    /** Separate, because it may be in a long compaction of RocksDB. */
    private final Executor reclaimer;

    private final ReentrantLock tidying = new ReentrantLock();
    private volatile boolean stopped;

    public StoreThreads(Environment environment, Loop timers) {
        this.environment = environment;
        this.timers = timers;
        this.flusher = environment.newWorkers("store-flush", 1);
        this.flushHelpers = environment.newWorkers("store-flush", environment.rangeLoops());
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

    /** One for each writer. */
    int flushersMax() {
        return environment.rangeLoops();
    }

    /** Works on the parts side by side, and returns once all have ended. The caller does those that no helper has begun. */
    <P, R> List<R> shareFlush(List<P> parts, Function<P, R> work) {
        List<CompletableFuture<R>> results = new ArrayList<>();
        Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
        parts.forEach(part -> results.add(CompletableFuture.supplyAsync(() -> work.apply(part), waiting::add)));
        Runnable worker = () -> {
            for (Runnable next = waiting.poll(); next != null; next = waiting.poll()) {
                next.run();
            }
        };
        parts.stream().skip(1).forEach(_ -> flushHelpers.execute(worker));
        worker.run();
        try {
            CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
        return results.stream().map(CompletableFuture::join).toList();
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
