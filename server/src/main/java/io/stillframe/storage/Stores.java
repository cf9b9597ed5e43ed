package io.stillframe.storage;

import io.stillframe.environment.Environment;
import io.stillframe.runtime.Loop;
import io.stillframe.storage.base.Engine;
import io.stillframe.storage.base.RocksEngine;
import io.stillframe.storage.compact.StoreThreads;
import io.stillframe.storage.run.BlockCompressor;
import io.stillframe.storage.run.DiskFolder;
import io.stillframe.storage.run.SegmentFolder;
import io.stillframe.storage.run.StoreSizes;
import java.nio.file.Path;

/** Opens stores on disk. */
public final class Stores {
    private Stores() {}

    /** Whether the directory holds any of a store's tables. A store writes its first when it is created. */
    public static boolean exists(Path directory) {
        return !RocksEngine.holdsNoData(directory);
    }

    /** About how much of the disk a store would take for these bytes of rows. */
    public static long estimateCompressedBytes(byte[] rows) {
        return BlockCompressor.compressedBytes(rows, StoreMemory.BLOCK_BYTES);
    }

    /**
     * Opens the store in the directory, creating it if there is none.
     *
     * @param memoryBytes about how much to use for caches and write buffers; up to half of it is on the heap
     * @param timers any loop, on which the store only schedules
     */
    public static Store open(Path directory, long memoryBytes, Environment environment, Loop timers) {
        StoreMemory memory = StoreMemory.of(memoryBytes, environment.memory());
        Engine engine = RocksEngine.open(directory, memory.engineBytes());
        try {
            SegmentFolder folder = new DiskFolder(directory.resolve("history"), memory.pageCacheBytes());
            StoreSizes sizes = memory.sizes().onDiskOf(directory.toFile().getTotalSpace());
            return new MvccStore(engine, folder, sizes, new StoreThreads(environment, timers));
        } catch (RuntimeException e) {
            engine.close();
            throw e;
        }
    }
}
