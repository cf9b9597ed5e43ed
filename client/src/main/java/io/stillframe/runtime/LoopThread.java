package io.stillframe.runtime;

/** Marks the threads that run event loops, so that code that may wait can refuse to run on one. */
public interface LoopThread {
    static boolean isCurrent() {
        return Thread.currentThread() instanceof LoopThread;
    }

    /** Runs the task once this thread's loop has handled the input that it has in hand. Off a loop, it runs at once. */
    static void afterThisTurn(Runnable task) {
        if (Thread.currentThread() instanceof LoopThread thread) {
            thread.enqueue(task);
        } else {
            task.run();
        }
    }

    void enqueue(Runnable task);
}
