package io.stillframe.storage;

import io.stillframe.environment.Environment;
import io.stillframe.runtime.Loop;
import io.stillframe.storage.base.Engine;
import io.stillframe.storage.compact.StoreThreads;
import io.stillframe.storage.run.StoreSizes;
import java.util.List;
import java.util.random.RandomGenerator;

/** Stands in for a store's directory. Its stores run the real logic, deterministically and without threads. */
public final class MemoryDisk {
    /** Small, so that short tests too evict from the caches, fill tables and merge runs. */
    private static final StoreSizes SIZES = new StoreSizes(16 << 10, 16 << 10, 32 << 10, 16 << 10, 256, 3);

    private StoreSizes usualSizes = SIZES;
    private MemoryFolder folder = new MemoryFolder();

    private MemoryEngine engine = new MemoryEngine(MemoryEngine.State.EMPTY);

    /** Opens a store on all that the last one stored. That one can no longer change the disk. */
    public Store open(Environment environment, Loop timers) {
        return open(environment, timers, usualSizes);
    }

    /** From the next opening on, so that copies send many rows as they are. */
    public void useLargeSegments() {
        usualSizes = new StoreSizes(16 << 10, 16 << 10, 32 << 10, 16 << 20, 256, 3);
    }

    Store open(Environment environment, Loop timers, StoreSizes sizes) {
        engine = new MemoryEngine(engine.survivableStates().getLast());
        folder = folder.copy();
        return new MvccStore(engine, folder, sizes, new StoreThreads(environment, timers));
    }

    /** Loses a random number of the newest batches that were not flushed, and cuts the open store off. */
    public void crash(RandomGenerator random) {
        List<MemoryEngine.State> states = engine.survivableStates();
        engine = new MemoryEngine(states.get(random.nextInt(states.size())));
        folder = folder.copy();
    }

    /** Flips one bit of some whole segment. Returns false if there is none. */
    public boolean damageSegment(RandomGenerator random) {
        return folder.flipSomeBit(random);
    }

    public long segmentBytes() {
        return folder.list().values().stream().mapToLong(Long::longValue).sum();
    }

    Engine engine() {
        return engine;
    }

    MemoryFolder folder() {
        return folder;
    }

    long segmentBytesWritten() {
        return folder.bytesWritten();
    }

    /** Another disk that holds what is durable on this one. */
    public MemoryDisk copy() {
        MemoryDisk copy = new MemoryDisk();
        copy.engine = new MemoryEngine(engine.survivableStates().getFirst());
        copy.folder = folder.copy();
        return copy;
    }
}
