package io.stillframe.backup.admission;

import io.stillframe.runtime.Loop;
import java.time.Duration;

/**
 * A token bucket that is paid before the work and corrected after it. It saves up only a twentieth of a second, so
 * any second's bytes stay within 10% of the rate, apart from one value larger than that, which is repaid as debt.
 */
public final class ByteRate {
    public static final long UNLIMITED = Long.MAX_VALUE;

    private static final int BURSTS_PER_SECOND = 20;
    private static final double NANOS_PER_SECOND = 1e9;

    private final Loop loop;
    private long bytesPerSecond = UNLIMITED;
    private double tokens;
    private long refilledAtNanos;

    public ByteRate(Loop loop) {
        this.loop = loop;
        this.refilledAtNanos = loop.nanoTime();
    }

    public void set(long newBytesPerSecond) {
        refill();
        bytesPerSecond = newBytesPerSecond;
        tokens = bytesPerSecond == UNLIMITED ? 0 : Math.min(tokens, (double) burstBytes());
    }

    /** The largest piece of work that keeps the flow even. */
    public long burstBytes() {
        return Math.max(1, bytesPerSecond / BURSTS_PER_SECOND);
    }

    /** How long until that many bytes, at most a burst, are saved up; zero if they are. */
    public Duration delayFor(long bytes) {
        refill();
        if (bytesPerSecond == UNLIMITED || tokens >= bytes) {
            return Duration.ZERO;
        }
        return Duration.ofNanos((long) Math.ceil((bytes - tokens) * NANOS_PER_SECOND / bytesPerSecond));
    }

    /** Takes bytes, into debt if need be. A negative number gives back what was not used. */
    public void charge(long bytes) {
        if (bytesPerSecond != UNLIMITED) {
            refill();
            tokens = Math.min(tokens - bytes, (double) burstBytes());
        }
    }

    private void refill() {
        long nowNanos = loop.nanoTime();
        if (bytesPerSecond != UNLIMITED) {
            double earned = (nowNanos - refilledAtNanos) / NANOS_PER_SECOND * bytesPerSecond;
            tokens = Math.min(tokens + earned, (double) burstBytes());
        }
        refilledAtNanos = nowNanos;
    }
}
