package io.stillframe.range.clock;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A member's clock in the established timeline, kept in memory that outlasts the process but not the machine's power.
 * The steady clock runs on meanwhile, so to the timeline a restart is only a pause.
 */
public final class ClockMemo {
    public static final int BYTES = 6 * Long.BYTES;

    private static final int CHECKSUM_AT = BYTES - Long.BYTES;

    /** Nothing steers the clock meanwhile, so after longer the wall clocks know better. */
    private static final long AGE_NANOS_MAX = Duration.ofMinutes(10).toNanos();

    record Kept(long timeline, long floor, MemberClock clock) {}

    private final Supplier<ByteBuffer> memory;

    /** The memory has {@link #BYTES} bytes, which start as zeros. It may be replaced by such at any time. */
    public ClockMemo(Supplier<ByteBuffer> memory) {
        this.memory = memory;
    }

    @Nullable
    Kept read(long nowNanos) {
        ByteBuffer in = memory.get().duplicate();
        if (in.getLong(CHECKSUM_AT) != checksum(in)) {
            return null;
        }
        Kept kept = new Kept(in.getLong(), in.getLong(), MemberClock.readFrom(in));
        long ageNanos = nowNanos - kept.clock().steeredNanos();
        return ageNanos >= 0 && ageNanos <= AGE_NANOS_MAX ? kept : null;
    }

    /** Call it before anyone hears of the change. A process that dies halfway leaves no clock. */
    void write(@Nullable Kept kept) {
        ByteBuffer out = memory.get().duplicate();
        if (kept == null) {
            out.put(new byte[BYTES]);
            return;
        }
        kept.clock().writeTo(out.putLong(kept.timeline()).putLong(kept.floor()));
        out.putLong(CHECKSUM_AT, checksum(out));
    }

    private static long checksum(ByteBuffer memo) {
        CRC32C sum = new CRC32C();
        sum.update(memo.slice(0, CHECKSUM_AT));
        return sum.getValue();
    }
}
