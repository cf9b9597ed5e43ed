package io.stillframe.rpc;

import java.time.Duration;

/**
 * Measures how long the other end of a connection has left us waiting. It counts its owner's ticks, not time, so that
 * a pause of this process is not blamed on the other.
 */
public final class Silence {
    public static final Duration TICK = Duration.ofMillis(100);

    /** A ping queues behind what was sent before it, which is assumed to move at 1 MB/s or more. */
    private static final long BYTES_PER_TICK_MIN = 100_000;

    private int ticks;
    private long bytesAhead;

    public void onSent(int bytes) {
        if (ticks < 2) {
            bytesAhead += bytes;
        }
    }

    public void onHeard() {
        ticks = 0;
        bytesAhead = 0;
    }

    /** Returns true once in each silence, when it has lasted a whole tick: the time to send a ping. */
    public boolean tick() {
        return ++ticks == 2;
    }

    public boolean lasted(int limitTicks) {
        return ticks >= limitTicks;
    }

    /** Whether it is over the limit even after allowing for a slow network. */
    public boolean isHopeless(int limitTicks) {
        return ticks >= limitTicks + bytesAhead / BYTES_PER_TICK_MIN;
    }
}
