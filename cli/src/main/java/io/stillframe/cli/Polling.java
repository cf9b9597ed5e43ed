package io.stillframe.cli;

import java.time.Duration;

/** Pauses between the rounds of a wait: short at first, so that quick work is seen at once, then longer. */
final class Polling {
    private static final long PAUSE_MILLIS_MIN = 10;
    private static final long PAUSE_MILLIS_MAX = 500;

    private final long startNanos = System.nanoTime();

    void pause() throws InterruptedException {
        Thread.sleep(Math.clamp(elapsed().toMillis() / 100, PAUSE_MILLIS_MIN, PAUSE_MILLIS_MAX));
    }

    boolean hasLasted(Duration limit) {
        return elapsed().compareTo(limit) > 0;
    }

    private Duration elapsed() {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }
}
