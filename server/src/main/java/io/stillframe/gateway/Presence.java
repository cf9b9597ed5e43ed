package io.stillframe.gateway;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * For how long a connection's client may have been gone. Once its input has ended, it has either closed the connection or
 * waits for its replies, and only sending tells which: a closed socket answers with a reset, which fails the next send.
 */
final class Presence {
    /** Longer than a reset takes to come back. */
    private static final long ECHO_NANOS = Duration.ofSeconds(1).toNanos();

    /** Asking the kernel is a system call, which a busy connection cannot make for each write. */
    private static final long ASK_GAP_NANOS = Duration.ofMillis(100).toNanos();

    private final LongSupplier clock;
    private final Supplier<@Nullable Duration> sinceEnded;
    private volatile long askedNanos;
    private volatile boolean inputEnded;
    private volatile long seenNanos;

    /** A send that a later one has yet to confirm. */
    private boolean probing;

    private long probedNanos;

    /** Since when replies have been waiting for the socket without a break. */
    private boolean waiting;

    private long waitingSinceNanos;

    /** {@code sinceEnded} gives the kernel's word on when the input ended, which a frozen node is late to notice. */
    Presence(LongSupplier clock, Supplier<@Nullable Duration> sinceEnded) {
        this.clock = clock;
        this.sinceEnded = sinceEnded;
        askedNanos = clock.getAsLong() - ASK_GAP_NANOS;
    }

    /** Any thread may ask. */
    long goneNanos() {
        long nowNanos = clock.getAsLong();
        if (!inputEnded && nowNanos - askedNanos >= ASK_GAP_NANOS) {
            askedNanos = nowNanos;
            Duration ago = sinceEnded.get();
            if (ago != null) {
                endInput(ago);
            }
        }
        return inputEnded ? clock.getAsLong() - seenNanos : 0;
    }

    void onInputEnded() {
        endInput(requireNonNullElse(sinceEnded.get(), Duration.ZERO));
    }

    private synchronized void endInput(Duration ago) {
        if (!inputEnded) {
            waitingSinceNanos = clock.getAsLong();
            seenNanos = waitingSinceNanos - ago.toNanos();
            inputEnded = true;
        }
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
