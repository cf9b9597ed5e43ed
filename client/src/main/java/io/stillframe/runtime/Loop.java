package io.stillframe.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;

/** Runs tasks in order, one at a time, and never blocks. Any thread may call these methods. */
public interface Loop extends Executor {
    /** Monotonic time. Only differences mean anything, and all of a node's loops agree. */
    long nanoTime();

    /** Whether the caller is a task that may touch this loop's state. */
    boolean inLoop();

    /** Runs the task at once if the caller is {@linkplain #inLoop() in the loop}, and otherwise queues it. */
    default void dispatch(Runnable task) {
        if (inLoop()) {
            task.run();
        } else {
            execute(task);
        }
    }

    /**
     * A loop whose tasks may run beside those of other strands. They never overlap this loop's own tasks, nor change
     * places with them, so those may touch the state of every strand. A loop of one thread is its own only strand.
     */
    default Loop newStrand() {
        return this;
    }

    Timer schedule(Duration delay, Runnable task);

    /** Runs the task again and again, one period after each run, until it is cancelled. */
    Timer repeat(Duration period, Runnable task);

    /** A scheduled task. */
    interface Timer {
        void cancel();
    }
}
