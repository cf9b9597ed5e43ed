package io.stillframe.client;

import io.stillframe.protocol.FindBirth;
import java.time.Duration;

/**
 * When the present history of a client's cluster began. A former source may still call itself the successor of an earlier one, and
 * by the time that it is met the client's own cluster is silent. So a client that follows restores asks while it is being served.
 */
final class KnownBirth {
    private static final long PERIOD_NANOS = Duration.ofSeconds(5).toNanos();

    private final Dispatcher dispatcher;
    private volatile long at;
    private volatile long nextNanos;

    KnownBirth(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
        nextNanos = dispatcher.loop.nanoTime();
    }

    /** In that cluster's time, or 0. */
    long at() {
        return at;
    }

    /** Any thread. */
    void onServed() {
        long nowNanos = dispatcher.loop.nanoTime();
        if (nowNanos - nextNanos >= 0) {
            nextNanos = nowNanos + PERIOD_NANOS;
            dispatcher.loop.execute(() ->
                    dispatcher.nodes.askAside(new FindBirth()).thenAccept(reply -> at = Math.max(at, reply.at())));
        }
    }
}
