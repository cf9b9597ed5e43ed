package io.stillframe.storage;

import io.stillframe.runtime.Environment;
import io.stillframe.runtime.Loop;
import java.nio.file.Path;
import java.util.concurrent.Executor;

/** Opens stores on disk. */
public final class Stores {
    private Stores() {}

    /**
     * Opens the store in the directory, creating it if there is none.
     *
     * @param memoryBytes about how much to use for caches and write buffers; up to a quarter of it is on the heap
     * @param timers any loop, on which the store only schedules
     * @param writer the thread that commits batches, on which GC also applies its steps
     */
    public static Store open(Path directory, long memoryBytes, Environment environment, Loop timers, Executor writer) {
        long cacheBytes = Math.min(memoryBytes, Runtime.getRuntime().maxMemory()) / 4;
        Engine engine = RocksEngine.open(directory, memoryBytes - cacheBytes);
        try {
            return new MvccStore(engine, cacheBytes, new Background(environment, timers, writer));
        } catch (RuntimeException e) {
            engine.close();
            throw e;
        }
    }
}
