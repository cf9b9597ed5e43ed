package io.stillframe.environment;

import io.stillframe.flow.MemoryBudget;
import io.stillframe.net.ClientEnvironment;
import io.stillframe.runtime.Loop;
import java.util.concurrent.Executor;

/** Everything that protocol code may take from the machine. The simulator supplies its own. */
public interface Environment extends ClientEnvironment, Tuning {
    Loop newLoop(String name);

    /** A loop that clients' requests pass through. Under many clients it may gather its tasks for under a millisecond. */
    default Loop newServingLoop(String name) {
        return newLoop(name);
    }

    /** How many range loops, and store writers, the machine's cores are worth. */
    default int rangeLoops() {
        return 1;
    }

    /** Threads for work that may block. With one thread, tasks run in order. Callers bound what they queue. */
    Executor newWorkers(String name, int threads);

    /** Like {@link #newWorkers}, for long work that should give the processor up to clients' requests. */
    default Executor newBackgroundWorkers(String name, int threads) {
        return newWorkers(name, threads);
    }

    /** Like {@link #newWorkers}, for one thread that all writes wait for, and that sleeps far more than it runs. */
    default Executor newUrgentWorker(String name) {
        return newWorkers(name, 1);
    }

    /** Nanoseconds since 1970 by this machine's clock, which may be wrong by any amount. */
    long wallNanos();

    /** Whether a time service has lately told the kernel that the wall clock is right to a few seconds. */
    default boolean isWallClockSynchronised() {
        return false;
    }

    /**
     * The clock for leases and cluster time. Unlike a loop's, it goes on while the machine is suspended, and nothing
     * that sets the wall clock changes its rate. Only differences mean anything.
     */
    long steadyNanos();

    /** Names the steady clock's origin: processes that get the same name can compare their readings. */
    String boot();

    @Override
    ServerNetwork network();

    /** The budgets from which everything that buffers must draw. */
    NodeMemory memory();

    @Override
    default MemoryBudget gatheredReads() {
        return memory().gatheredReads();
    }

    /** Stops the process at once: an invariant is broken, or the disk has failed. */
    void halt(Throwable cause);
}
