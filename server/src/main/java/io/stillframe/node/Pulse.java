package io.stillframe.node;

import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.function.Consumer;

/** Measures for how much of the time a thread that wakes gets no processor. Its loop must have no other work. */
final class Pulse {
    private static final Duration SLEEP = Duration.ofMillis(25);
    private static final long WINDOW_NANOS = Duration.ofMillis(500).toNanos();

    /** The node's own threads seldom keep a core for this long. */
    private static final long LATE_NANOS = Duration.ofMillis(5).toNanos();

    record Window(long latePercent, long meanDelayNanos) {}

    private final Loop loop;
    private final Consumer<Window> onWindow;
    private long elapsedNanos;
    private long lateNanos;
    private int wakings;
    private volatile boolean closed;

    /** {@code onWindow} is called about twice a second, on the loop. */
    Pulse(Loop loop, Consumer<Window> onWindow) {
        this.loop = loop;
        this.onWindow = onWindow;
        loop.execute(this::sleep);
    }

    void close() {
        closed = true;
    }

    private void sleep() {
        long sinceNanos = loop.nanoTime();
        if (!closed) {
            loop.schedule(SLEEP, () -> wake(loop.nanoTime() - sinceNanos));
        }
    }

    /** A late waking stands for its whole sleep, which may have had more such moments. */
    private void wake(long sleptNanos) {
        elapsedNanos += sleptNanos;
        wakings++;
        if (sleptNanos - SLEEP.toNanos() > LATE_NANOS) {
            lateNanos += sleptNanos;
        }
        if (elapsedNanos >= WINDOW_NANOS) {
            onWindow.accept(new Window(100 * lateNanos / elapsedNanos, elapsedNanos / wakings - SLEEP.toNanos()));
            wakings = 0;
            elapsedNanos = 0;
            lateNanos = 0;
        }
        sleep();
    }
}
