package io.stillframe.gateway;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * For how long a connection's client may have been gone. Once its input has ended, it has either closed the connection or
 * waits for its replies, and only sending tells which: a closed socket answers with a reset, which fails the next send.
 */
final class Presence {
    /** Longer than a reset takes to come back. */
    private static final long ECHO_NANOS = Duration.ofSeconds(1).toNanos();

    /** Input that a stall has held up. A close may be hidden behind it, until a reply has drawn no reset. */
    private record HeldUp(long sinceNanos, OptionalLong answeredNanos) {}

    private final LongSupplier clock;
    private final LongSupplier waitedNanos;
    private volatile boolean inputEnded;
    private volatile long seenNanos;
    private volatile @Nullable HeldUp heldUp;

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
        return inputEnded ? clock.getAsLong() - seenNanos : Math.max(waitedNanos.getAsLong(), heldUpNanos());
    }

    void onInput() {
        long waited = waitedNanos.getAsLong();
        if (heldUpNanos() == 0) {
            heldUp = waited == 0 ? null : new HeldUp(clock.getAsLong() - waited, OptionalLong.empty());
        }
    }

    /** Nothing that has been read waits any longer. */
    void onIdle() {
        HeldUp input = heldUp;
        if (input != null && input.answeredNanos.isEmpty()) {
            // It held no command, so no reply would ever end the doubt.
            heldUp = null;
        }
    }

    private long heldUpNanos() {
        HeldUp input = heldUp;
        if (input == null) {
            return 0;
        }
        long nowNanos = clock.getAsLong();
        return nowNanos - input.answeredNanos.orElse(nowNanos) >= ECHO_NANOS ? 0 : nowNanos - input.sinceNanos;
    }

    void onInputEnded() {
        waitingSinceNanos = clock.getAsLong();
        seenNanos = waitingSinceNanos - goneNanos();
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
        HeldUp input = heldUp;
        if (input != null && input.answeredNanos.isEmpty()) {
            heldUp = new HeldUp(input.sinceNanos, OptionalLong.of(clock.getAsLong()));
        }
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
