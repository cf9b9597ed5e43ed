package io.stillframe.storage;

import io.stillframe.runtime.Environment;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.Executor;

/** Runs a store's own tasks. One that fails stops the node, and none runs once the store is closed. */
final class Background {
    private final Environment environment;
    private final Loop timers;
    private final Executor writer;

    /** One thread reads for the fold, while the other may be in a long compaction. */
    private final Executor workers;

    private volatile boolean stopped;

    Background(Environment environment, Loop timers, Executor writer) {
        this.environment = environment;
        this.timers = timers;
        this.writer = writer;
        this.workers = environment.newWorkers("store-gc", 2);
    }

    long nanoTime() {
        return timers.nanoTime();
    }

    void onWriter(Runnable task) {
        writer.execute(guarded(task));
    }

    void onWriterAfter(Duration delay, Runnable task) {
        timers.schedule(delay, guarded(() -> onWriter(task)));
    }

    void onWorker(Runnable task) {
        workers.execute(guarded(task));
    }

    void stop() {
        stopped = true;
    }

    private Runnable guarded(Runnable task) {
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
