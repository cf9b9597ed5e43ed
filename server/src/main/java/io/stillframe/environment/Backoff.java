package io.stillframe.environment;

import java.time.Duration;

/** Pauses between tries: each twice as long as the last, up to a limit. It has one owner. */
public final class Backoff {
    private final Duration first;
    private final Duration longest;
    private Duration next;

    public Backoff(Duration first, Duration longest) {
        this.first = first;
        this.longest = longest;
        this.next = first;
    }

    public Duration next() {
        Duration pause = next;
        next = Duration.ofNanos(Math.min(2 * pause.toNanos(), longest.toNanos()));
        return pause;
    }

    public void reset() {
        next = first;
    }
}
