package io.stillframe.range.replica;

import io.stillframe.runtime.Loop;

/** How long something has been going on. */
public final class Stopwatch {
    private final Loop loop;
    private boolean running;
    private long startNanos;

    public Stopwatch(Loop loop) {
        this.loop = loop;
    }

    /** Starts from zero if the thing goes on, and stops if it does not. */
    public void restartIf(boolean goesOn) {
        running = goesOn;
        startNanos = loop.nanoTime();
    }

    /** Starts unless it is already running. */
    public void start() {
        if (!running) {
            restartIf(true);
        }
    }

    public void stop() {
        running = false;
    }

    /** Zero while stopped. */
    public long elapsedNanos() {
        return running ? loop.nanoTime() - startNanos : 0;
    }
}
