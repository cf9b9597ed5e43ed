package io.stillframe.range.serve;

import io.stillframe.runtime.Loop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Feeds clients' requests to the range loop in order, a slice at a time. If they queued on the loop itself, heartbeats
 * and votes would wait behind all of them, and a node that is only busy would lose its leases. Callers bound the queue.
 */
final class Intake {
    /** Large, since a slice is also the batch that is replicated, and a busy node needs large batches. */
    private static final int SLICE_REQUESTS = 8192;

    private final Loop loop;
    private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean sliceQueued = new AtomicBoolean();

    Intake(Loop loop) {
        this.loop = loop;
    }

    /** Any thread. */
    void add(Runnable request) {
        waiting.add(request);
        queueSlice();
    }

    private void queueSlice() {
        if (!sliceQueued.get() && sliceQueued.compareAndSet(false, true)) {
            loop.execute(this::runSlice);
        }
    }

    private void runSlice() {
        for (int i = 0; i < SLICE_REQUESTS && !waiting.isEmpty(); i++) {
            waiting.remove().run();
        }
        sliceQueued.set(false);
        if (!waiting.isEmpty()) {
            queueSlice();
        }
    }
}
