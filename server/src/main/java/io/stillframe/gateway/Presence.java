package io.stillframe.gateway;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * For how long a connection's client may have been gone. Once its input has ended, it has either closed the connection or
 * waits for its replies, and only sending tells which: a closed socket answers with a reset, which fails the next send.
 */
final class Presence {
    /** Longer than a reset takes to come back. */
    private static final long ECHO_NANOS = Duration.ofSeconds(1).toNanos();

    private final LongSupplier clock;
    private final LongSupplier waitedNanos;
    private volatile boolean inputEnded;
    private volatile long seenNanos;

    /** A send that a later one has yet to confirm. */
    private boolean probing;

    private long probedNanos;

    /** Since when replies have been waiting for the socket without a break. */
    private boolean waiting;

    private long waitingSinceNanos;

    /** {@code waitedNanos} says how long what is read now may have waited for this node. */
    Presence(LongSupplier clock, LongSupplier waitedNanos) {
        this.clock = clock;
        this.waitedNanos = waitedNanos;
    }

    /** Any thread may ask. */
    long goneNanos() {
        return inputEnded ? clock.getAsLong() - seenNanos : waitedNanos.getAsLong();
    }

    void onInputEnded() {
        waitingSinceNanos = clock.getAsLong();
        seenNanos = waitingSinceNanos - waitedNanos.getAsLong();
        inputEnded = true;
    }

    void onSending() {
        if (!waiting && inputEnded) {
            waitingSinceNanos = clock.getAsLong();
        }
        waiting = true;
    }

    /** The socket has taken a reply. */
    void onSent(boolean moreWaits) {
        waiting = moreWaits;
        if (!inputEnded) {
            return;
        }
        long nowNanos = clock.getAsLong();
        if (nowNanos - waitingSinceNanos >= ECHO_NANOS) {
            // The socket was full, so the client has just read.
            seenNanos = nowNanos;
            probing = false;
        } else if (!probing || nowNanos - probedNanos >= ECHO_NANOS) {
            seenNanos = probing ? probedNanos : seenNanos;
            probing = true;
            probedNanos = nowNanos;
        }
    }
}
