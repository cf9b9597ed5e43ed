package io.stillframe.machine;

import io.stillframe.environment.Courtesy;
import java.util.concurrent.locks.LockSupport;

/**
 * Takes turns with the loops that serve requests. Before each slice of work it has a {@link LoopProbe} ask
 * one of them, and after the slice it sleeps while the answer is overdue. So it works without a break beside a loop that keeps up, and frees its
 * core beside one that does not.
 */
final class BackgroundThread extends Thread implements Courtesy {
    private static final long SLICE_NANOS = LoopProbe.PERIOD_NANOS;

    /** However far behind the loops are, the work gets about a tenth of a core. */
    private static final int NAPS_MAX = 8;

    private final LoopProbe loops;
    private long sliceStartNanos = System.nanoTime();

    BackgroundThread(String name, Runnable work, LoopProbe loops) {
        super(work, name);
        this.loops = loops;
        setDaemon(true);
    }

    @Override
    public void run() {
        Niceness.set(Niceness.THIS_THREAD, Niceness.BACKGROUND);
        TimeSlice.resetForThisThread();
        super.run();
    }

    @Override
    public void giveWayIfDue() {
        if (System.nanoTime() - sliceStartNanos < SLICE_NANOS) {
            return;
        }
        // Being woken by the loop would cost it a system call, and tend to put this thread on its core.
        for (int naps = 0; loops.isOverdue() && naps < NAPS_MAX; naps++) {
            LockSupport.parkNanos(SLICE_NANOS);
        }
        loops.askIfDue();
        sliceStartNanos = System.nanoTime();
    }
}
