package io.stillframe.backup.jobs.run;

import io.stillframe.environment.Backoff;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The failures that a run has had since it last got anything done. */
public final class Outage {
    private final Loop loop;
    private final Backoff backoff = new Backoff(Duration.ofMillis(500), Duration.ofSeconds(8));
    private @Nullable String reason;
    private long sinceNanos;

    Outage(Loop loop) {
        this.loop = loop;
    }

    /** Notes one more failure, and says how long to wait before the next try. */
    public Duration note(String newReason) {
        if (reason == null) {
            sinceNanos = loop.nanoTime();
        }
        reason = newReason;
        return backoff.next();
    }

    void end() {
        reason = null;
        backoff.reset();
    }

    public boolean hasLasted(Duration time) {
        return reason != null && loop.nanoTime() - sinceNanos > time.toNanos();
    }

    public @Nullable String reason() {
        return reason;
    }
}
