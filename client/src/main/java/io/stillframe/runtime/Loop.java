package io.stillframe.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;

/** One thread that runs tasks in order and never blocks. Any thread may call these methods. */
public interface Loop extends Executor {
    /** Monotonic time. Only differences mean anything, and all of a node's loops agree. */
    long nanoTime();

    boolean inLoop();

    Timer schedule(Duration delay, Runnable task);

    /** Runs the task again and again, one period after each run, until it is cancelled. */
    Timer repeat(Duration period, Runnable task);

    /** A scheduled task. */
    interface Timer {
        void cancel();
    }
}
