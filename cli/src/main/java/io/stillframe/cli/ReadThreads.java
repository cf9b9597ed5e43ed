package io.stillframe.cli;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * The threads that read a collection. Many can wait for an object store at once, so they are counted by memory. They are
 * virtual so that no more run than there are cores: as many real ones starve the JIT compiler.
 */
final class ReadThreads {
    private static final int THREADS_MAX = 64;
    private static final long HEAP_BYTES_PER_THREAD = 16 << 20;

    static final Executor POOL = Executors.newFixedThreadPool(
            Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD, 1, THREADS_MAX),
            Thread.ofVirtual().factory());

    private ReadThreads() {}
}
