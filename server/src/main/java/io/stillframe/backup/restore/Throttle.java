package io.stillframe.backup.restore;

import io.stillframe.governor.ByteRate;
import io.stillframe.governor.Flow;
import java.time.Duration;

/** The bytes that a node may load: at most the operator's rate and, if that is wanted, what the governor allows. */
public record Throttle(Flow flow) {
    /** A restore must end too. This is as fast as a backup is sure to be. */
    private static final long LEAST_BYTES_PER_SECOND = 31_000_000;

    void configure(long bytesPerSecondMax, boolean adaptive) {
        flow.setLimits(adaptive ? LEAST_BYTES_PER_SECOND : bytesPerSecondMax, bytesPerSecondMax);
    }

    /** How long until the next step may start. */
    public Duration delay() {
        return flow.delay();
    }

    /** Pays for a step of at most this size, and returns its size. */
    public int beginStep(int bytesMax) {
        int bytes = flow.stepBytes(bytesMax);
        flow.charge(bytes);
        return bytes;
    }

    public void endStep(int paidBytes, long movedBytes) {
        flow.charge(movedBytes - paidBytes);
    }

    /** It is unless the node has no requests to serve, or the operator wants all that it can do. */
    boolean isLimited() {
        return flow.bytesPerSecond() < ByteRate.UNLIMITED;
    }

    /** For an operator. */
    public String describe() {
        return flow.isGivingWay()
                ? "the adaptive throttle, which gives way to requests (restore.throttle)"
                : "the rate limit (restore.rate)";
    }
}
