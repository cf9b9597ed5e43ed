package io.stillframe.cli;

import io.stillframe.archive.MergeSlice;
import io.stillframe.archive.format.Parallel;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** The threads that merge, and the memory that each may use. Half of them are expected to wait for the store. */
record MergeThreads(int count, long readAheadBytes) {
    private static final long BYTES_PER_THREAD_MIN = 24 << 20;

    static MergeThreads ofThisProcess() {
        long budget = Runtime.getRuntime().maxMemory() / 3;
        int count = Math.clamp(
                budget / BYTES_PER_THREAD_MIN,
                1,
                Math.min(Parallel.UNFINISHED_MAX, 2 * Runtime.getRuntime().availableProcessors()));
        return new MergeThreads(count, budget / count - MergeSlice.FILE_BYTES);
    }

    Executor start() {
        return Executors.newFixedThreadPool(
                count, Thread.ofPlatform().name("merge-", 1).daemon().factory());
    }
}
