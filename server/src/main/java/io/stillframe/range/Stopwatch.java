package io.stillframe.range;

import io.stillframe.runtime.Loop;

/** How long something has been going on. */
final class Stopwatch {
    private final Loop loop;
    private boolean running;
    private long startNanos;

    Stopwatch(Loop loop) {
        this.loop = loop;
    }

    /** Starts from zero if the thing goes on, and stops if it does not. */
    void restartIf(boolean goesOn) {
        running = goesOn;
        startNanos = loop.nanoTime();
    }

    /** Starts unless it is already running. */
    void start() {
        if (!running) {
            restartIf(true);
        }
    }

    void stop() {
        running = false;
    }

    /** Zero while stopped. */
    long elapsedNanos() {
        return running ? loop.nanoTime() - startNanos : 0;
    }
}
