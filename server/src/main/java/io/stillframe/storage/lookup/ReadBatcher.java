package io.stillframe.storage.lookup;

import io.stillframe.runtime.LoopThread;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * Gives all the lookups from one turn of a network loop to one reader. Most find their block in the system's cache,
 * and then waking a thread costs more than the lookup. Callers bound what they queue.
 */
final class ReadBatcher implements Executor {
    /** A lookup this slow has probably waited for the disk, which serves several at once. */
    private static final long SLOW_NANOS = 100_000;

    private final Executor readers;
    private final LongSupplier nanoTime;
    private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean readerWanted = new AtomicBoolean();

    ReadBatcher(Executor readers, LongSupplier nanoTime) {
        this.readers = readers;
        this.nanoTime = nanoTime;
    }

    @Override
    public void execute(Runnable lookup) {
        waiting.add(lookup);
        if (!readerWanted.getAndSet(true)) {
            LoopThread.afterThisTurn(() -> readers.execute(this::runWaiting));
        }
    }

    private void runWaiting() {
        readerWanted.set(false);
        boolean quick = true;
        // Only as many as are waiting now, so that the readers' other work gets its turn.
        for (int left = waiting.size(); left > 0; left--) {
            Runnable lookup = waiting.poll();
            if (lookup == null) {
                return;
            }
            if (quick) {
                quick = runsQuickly(lookup);
            } else {
                readers.execute(lookup);
            }
        }
    }

    private boolean runsQuickly(Runnable lookup) {
        long startNanos = nanoTime.getAsLong();
        lookup.run();
        return nanoTime.getAsLong() - startNanos < SLOW_NANOS;
    }
}
