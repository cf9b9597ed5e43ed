package io.stillframe.net;

import io.stillframe.runtime.Courtesy;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * Takes turns with the loops that serve requests. Before each slice of work it gives one of them an empty task, and
 * after the slice it sleeps until that has run. So it works without a break beside a loop that keeps up, and frees its
 * core beside one that does not.
 */
final class BackgroundThread extends Thread implements Courtesy {
    private static final long SLICE_NANOS = 500_000;

    /** However far behind the loops are, the work gets about a tenth of a core. */
    private static final int NAPS_MAX = 8;

    private final Executor servingLoops;
    private volatile boolean awaitingTurn;
    private long sliceStartNanos = System.nanoTime();

    BackgroundThread(String name, Runnable work, Executor servingLoops) {
        super(work, name);
        this.servingLoops = servingLoops;
        setDaemon(true);
    }

    @Override
    public void run() {
        Niceness.lowerThisThread();
        TimeSlice.resetForThisThread();
        super.run();
    }

    @Override
    public void giveWayIfDue() {
        if (System.nanoTime() - sliceStartNanos < SLICE_NANOS) {
            return;
        }
        // Being woken by the loop would cost it a system call, and tend to put this thread on its core.
        for (int naps = 0; awaitingTurn && naps < NAPS_MAX; naps++) {
            LockSupport.parkNanos(SLICE_NANOS);
        }
        if (!awaitingTurn) {
            awaitingTurn = true;
            servingLoops.execute(() -> awaitingTurn = false);
        }
        sliceStartNanos = System.nanoTime();
    }
}
