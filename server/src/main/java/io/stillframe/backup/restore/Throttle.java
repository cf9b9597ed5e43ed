package io.stillframe.backup.restore;

import io.stillframe.backup.admission.ByteRate;
import io.stillframe.runtime.Loop;
import java.time.Duration;

/** The bytes that a node may load: at most the operator's rate and, if that is wanted, the {@link Pace}'s. */
final class Throttle {
    private final ByteRate rate;
    private final Pace pace = new Pace();
    private long bytesPerSecondMax = ByteRate.UNLIMITED;
    private boolean adaptive;

    /** It holds nothing back until it has been configured. */
    Throttle(Loop loop) {
        rate = new ByteRate(loop);
    }

    void configure(long newBytesPerSecondMax, boolean newAdaptive) {
        bytesPerSecondMax = newBytesPerSecondMax;
        adaptive = newAdaptive;
        applyRate();
    }

    /** Any thread may call this. */
    void recordWriteLatency(long nanos) {
        pace.recordWriteLatency(nanos);
    }

    void endPeriod() {
        pace.endPeriod();
        applyRate();
    }

    /** How long until the next step may start. */
    Duration delay() {
        return rate.delayFor(0);
    }

    /** Pays for a step of at most this size, and returns its size. */
    int beginStep(int bytesMax) {
        int bytes = Math.clamp(rate.burstBytes(), 1, bytesMax);
        rate.charge(bytes);
        return bytes;
    }

    void endStep(int paidBytes, long movedBytes) {
        rate.charge(movedBytes - paidBytes);
        pace.recordLoaded(movedBytes);
    }

    /** For an operator. */
    String describe() {
        return isGivingWay()
                ? "the adaptive throttle, which gives way to foreground writes (restore.throttle)"
                : "the rate limit (restore.rate)";
    }

    private boolean isGivingWay() {
        return adaptive && pace.bytesPerSecond() < bytesPerSecondMax;
    }

    private void applyRate() {
        rate.set(isGivingWay() ? pace.bytesPerSecond() : bytesPerSecondMax);
    }
}
