package io.stillframe.archive.format;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks in order on another executor, but only so many at once. Unlike a pool it keeps no thread, so it needs no
 * closing, and over an executor that runs tasks on the spot it does the same. Tasks must not throw.
 */
public final class BoundedExecutor implements Executor {
    private final Executor threads;
    private final int runningMax;
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private int running;

    public BoundedExecutor(Executor threads, int runningMax) {
        this.threads = threads;
        this.runningMax = runningMax;
    }

    @Override
    public void execute(Runnable task) {
        if (mayStart(task)) {
            threads.execute(() -> {
                for (Runnable next = task; next != null; next = nextOrLeave()) {
                    next.run();
                }
            });
        }
    }

    private synchronized boolean mayStart(Runnable task) {
        if (running == runningMax) {
            waiting.add(task);
            return false;
        }
        running++;
        return true;
    }

    private synchronized @Nullable Runnable nextOrLeave() {
        Runnable next = waiting.poll();
        if (next == null) {
            running--;
        }
        return next;
    }
}
