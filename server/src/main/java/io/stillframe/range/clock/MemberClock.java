package io.stillframe.range.clock;

import java.nio.ByteBuffer;

/** One member's clock in a {@link Timeline}. It is set once, and after that it never steps: it can only be steered. */
final class MemberClock {
    /** Steering changes its rate by at most 500 parts in a million. */
    private static final long STEERING_ONE_IN = 2_000;

    private long time;
    private long atNanos;
    private long correction;

    MemberClock(long time, long nowNanos) {
        this.time = time;
        this.atNanos = nowNanos;
    }

    static MemberClock readFrom(ByteBuffer in) {
        MemberClock clock = new MemberClock(in.getLong(), in.getLong());
        clock.correction = in.getLong();
        return clock;
    }

    void writeTo(ByteBuffer out) {
        out.putLong(time).putLong(atNanos).putLong(correction);
    }

    /** When it was last set or steered. */
    long steeredNanos() {
        return atNanos;
    }

    long read(long nowNanos) {
        long elapsed = nowNanos - atNanos;
        return time + elapsed + Math.clamp(correction, -elapsed / STEERING_ONE_IN, elapsed / STEERING_ONE_IN);
    }

    /** Heads for the members' mean if it is surely off that, and otherwise for the wall clocks. */
    void steer(Bounds mean, long wallLead) {
        long nowNanos = mean.atNanos();
        time = read(nowNanos);
        atNanos = nowNanos;
        long toMean = Math.clamp(time, mean.earliest(), mean.latest()) - time;
        correction = toMean != 0 ? toMean : wallLead;
    }
}
