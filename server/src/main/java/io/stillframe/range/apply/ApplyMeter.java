package io.stillframe.range.apply;

import io.stillframe.range.ApplyDelays;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.HdrHistogram.Histogram;

/** Measures the node's {@link ApplyDelays}, on the range loop. */
public final class ApplyMeter {
    public static final Duration WINDOW = Duration.ofSeconds(1);

    private final LongSupplier clusterTime;
    private final Histogram followingMicros = new Histogram(2);
    private final Histogram leadingMicros = new Histogram(2);
    private volatile ApplyDelays delays = ApplyDelays.NONE;

    public ApplyMeter(LongSupplier clusterTime) {
        this.clusterTime = clusterTime;
    }

    /** Of the last whole window. Any thread may ask. */
    public ApplyDelays delays() {
        return delays;
    }

    public void endWindow() {
        delays = new ApplyDelays(followingMicros.getValueAtPercentile(99), leadingMicros.getValueAtPercentile(99));
        followingMicros.reset();
        leadingMicros.reset();
    }

    void onApplied(long timestamp, boolean leading) {
        long micros = TimeUnit.NANOSECONDS.toMicros(clusterTime.getAsLong() - timestamp);
        (leading ? leadingMicros : followingMicros).recordValue(Math.max(1, micros));
    }
}
