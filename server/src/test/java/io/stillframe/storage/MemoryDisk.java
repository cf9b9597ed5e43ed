package io.stillframe.storage;

import io.stillframe.runtime.Environment;
import io.stillframe.runtime.Loop;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** Stands in for a store's directory. Its stores run the real logic, deterministically and without threads. */
public final class MemoryDisk {
    /** Small, so that entries are evicted in short tests too. */
    private static final int CACHE_BYTES = 16 << 10;

    private MemoryEngine engine = new MemoryEngine(MemoryEngine.State.EMPTY);

    /** Opens a store on all that the last one committed. That one can no longer change the disk. */
    public Store open(Environment environment, Loop timers, Executor writer) {
        engine = new MemoryEngine(engine.survivableStates().getLast());
        return new MvccStore(engine, CACHE_BYTES, new Background(environment, timers, writer));
    }

    /** Loses a random number of the newest batches that were not flushed, and cuts the open store off. */
    public void crash(RandomGenerator random) {
        List<MemoryEngine.State> states = engine.survivableStates();
        engine = new MemoryEngine(states.get(random.nextInt(states.size())));
    }

    /** Another disk that holds what is durable on this one. */
    public MemoryDisk copy() {
        MemoryDisk copy = new MemoryDisk();
        copy.engine = new MemoryEngine(engine.survivableStates().getFirst());
        return copy;
    }
}
