package io.stillframe.runtime;

import java.util.concurrent.Executor;

/** Marks the threads that run event loops, so that code that may wait can refuse to run on one. */
public interface LoopThread {
    static boolean isCurrent() {
        return Thread.currentThread() instanceof LoopThread;
    }

    /** Runs the task once this thread's loop has handled the input that it has in hand. Off a loop, it runs at once. */
    static void afterThisTurn(Runnable task) {
        currentLoop().execute(task);
    }

    /** Takes tasks, from any thread, for this thread's loop. Off a loop, it runs them at once. */
    static Executor currentLoop() {
        return Thread.currentThread() instanceof LoopThread thread ? thread::enqueue : Runnable::run;
    }

    void enqueue(Runnable task);
}
