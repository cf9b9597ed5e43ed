package io.stillframe.range.apply;

import io.stillframe.range.ApplyDelays;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.HdrHistogram.Histogram;

/** Measures the node's {@link ApplyDelays}. Range loops record, and the node's loop ends the windows. */
public final class ApplyMeter {
    public static final Duration WINDOW = Duration.ofSeconds(1);

    /** Fewer say more about chance than about the node. */
    private static final int SAMPLES_MIN = 20;

    private static final int LEADING_WINDOWS_MAX = 2;

    private final LongSupplier clusterTime;
    private final Histogram followingMicros = new Histogram(2);
    private final Histogram leadingMicros = new Histogram(2);
    private int leadingWindows;
    private volatile ApplyDelays delays = ApplyDelays.NONE;

    public ApplyMeter(LongSupplier clusterTime) {
        this.clusterTime = clusterTime;
    }

    /** Of the last whole window. Any thread may ask. */
    public ApplyDelays delays() {
        return delays;
    }

    public void endWindow() {
        // A node with few leases would otherwise never be judged as a leader, and be given more.
        boolean gathering = leadingMicros.getTotalCount() < SAMPLES_MIN && ++leadingWindows < LEADING_WINDOWS_MAX;
        delays = new ApplyDelays(p99Of(followingMicros), gathering ? delays.leadingP99Micros() : p99Of(leadingMicros));
        followingMicros.reset();
        if (!gathering) {
            leadingMicros.reset();
            leadingWindows = 0;
        }
    }

    private static long p99Of(Histogram micros) {
        return micros.getTotalCount() < SAMPLES_MIN ? 0 : micros.getValueAtPercentile(99);
    }

    synchronized void onApplied(long timestamp, boolean leading) {
        long micros = TimeUnit.NANOSECONDS.toMicros(clusterTime.getAsLong() - timestamp);
        (leading ? leadingMicros : followingMicros).recordValue(Math.max(1, micros));
    }
}
