package io.stillframe.node;

import io.stillframe.range.health.SymptomFigure;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.Arrays;

/**
 * Measures how long a thread that wakes waits for a processor. That shows a stopped process, a limit on CPU and stolen
 * time, but not a node that is merely busy. Its loop must have no other work. See {@code journal/starved-nodes.md}.
 */
final class Pulse {
    private static final Duration SLEEP = Duration.ofMillis(25);
    private static final long WINDOW_NANOS = Duration.ofMillis(500).toNanos();
    /** Their median counts, so one long pause does not. */
    private static final int WINDOWS = 5;

    private final Loop loop;
    private final long[] meanDelayMicros = new long[WINDOWS];
    private int nextWindow;
    private long elapsedNanos;
    private int wakings;
    private volatile SymptomFigure delay = SymptomFigure.NONE;
    private volatile boolean closed;

    Pulse(Loop loop) {
        this.loop = loop;
        loop.execute(this::sleep);
    }

    /** In microseconds. Any thread may ask. */
    SymptomFigure delay() {
        return delay;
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

    private void wake(long sleptNanos) {
        elapsedNanos += sleptNanos;
        wakings++;
        if (elapsedNanos >= WINDOW_NANOS) {
            endWindow(Math.max(0, elapsedNanos / wakings - SLEEP.toNanos()) / 1_000);
            wakings = 0;
            elapsedNanos = 0;
        }
        sleep();
    }

    private void endWindow(long micros) {
        meanDelayMicros[nextWindow] = micros;
        nextWindow = (nextWindow + 1) % WINDOWS;
        long[] sorted = Arrays.stream(meanDelayMicros).sorted().toArray();
        delay = new SymptomFigure(sorted[WINDOWS / 2], Math.max(micros, sorted[WINDOWS - 2]));
    }
}
