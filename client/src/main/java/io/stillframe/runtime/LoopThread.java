package io.stillframe.runtime;

/** Marks the threads that run event loops, so that code that may wait can refuse to run on one. */
public interface LoopThread {
    static boolean isCurrent() {
        return Thread.currentThread() instanceof LoopThread;
    }
}
