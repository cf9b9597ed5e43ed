package io.stillframe.backup.admission;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Finds the export rate that foreground writes do not notice. It compares their p99 in each period with their usual
 * p99, backs off quickly when that has risen, and speeds up slowly when it has not.
 *
 * <p>The usual p99 is learnt while nothing is exported, and also at the floor: what is still slow there is not slow
 * because of exports. The {@link Floor} holds whatever the latency.
 */
final class AdaptiveRate {
    static final Duration PERIOD = Duration.ofMillis(250);

    private static final double LOWEST_RATE = Floor.PACE;

    /** The floor makes up for versions that are scanned and not saved, but a span of garbage must not lift it far. */
    private static final double SCANNED_PER_SAVED_MAX = 6;

    private static final double LEARNING_WEIGHT_OF_YIELD = 0.6;
    private static final double BACK_OFF = 0.6;
    private static final double SPEED_UP = 1.15;
    private static final double TOLERATED_RISE = 1.25;
    private static final long TOLERATED_RISE_MICROS = 1_000;

    /** Writes this slow have no room to spare under the promised 50 ms, however usual that is. */
    private static final long TOLERATED_MICROS_MAX = 10_000;

    /** The usual p99 falls faster than it rises, so that an occasional spike does not excuse the exports. */
    private static final double LEARNING_WEIGHT_FALLING = 0.3;

    private static final double LEARNING_WEIGHT_RISING = 0.05;
    private static final double LEARNING_WEIGHT_AT_FLOOR = 0.02;
    private static final int SAMPLES_MIN = 20;
    private static final int QUIET_PERIODS = 4;

    /**
     * What exports did in one period.
     *
     * @param exporting whether any page ran or waited for its turn
     * @param owing whether the node had anything to export, even if that waited for something else
     */
    record Period(double seconds, boolean exporting, boolean owing, long scannedBytes, long savedBytes) {}

    private final Floor floor = new Floor();
    private final Recorder recorder = new Recorder(2);
    private final Histogram samples = new Histogram(2);
    private Histogram interval = recorder.getIntervalHistogram();
    private int periodsSampled;
    private double usualMicros;
    private double scannedPerSaved = 1;

    /** In bytes saved. */
    private double rate = ByteRate.UNLIMITED;

    /** Any thread may call this. */
    void recordWriteLatency(long nanos) {
        recorder.recordValue(Math.max(0, TimeUnit.NANOSECONDS.toMicros(nanos)));
    }

    /** In bytes scanned. */
    long bytesPerSecond() {
        return (long) (Math.max(rate, floor.bytesPerSecond()) * scannedPerSaved);
    }

    /** How many pages may run together while this rate is in force. */
    int pagesAtOnce() {
        return floor.pagesAtOnce();
    }

    /** The ceiling is the operator's, in bytes scanned. */
    void endPeriod(Period period, long ceilingBytesPerSecond) {
        double savedBytes = Math.max((double) period.savedBytes(), period.scannedBytes() / SCANNED_PER_SAVED_MAX);
        if (period.scannedBytes() > 0) {
            double lately = Math.max(1, period.scannedBytes() / savedBytes);
            scannedPerSaved += LEARNING_WEIGHT_OF_YIELD * (lately - scannedPerSaved);
        }
        if (period.owing()) {
            floor.account(period.seconds(), savedBytes, ceilingBytesPerSecond / scannedPerSaved);
        } else {
            floor.rest();
        }
        interval = recorder.getIntervalHistogram(interval);
        samples.add(interval);
        periodsSampled++;
        if (samples.getTotalCount() >= SAMPLES_MIN) {
            adapt(samples.getValueAtPercentile(99), period.exporting(), savedBytes / period.seconds());
        } else if (periodsSampled >= QUIET_PERIODS) {
            // With next to no writes, there is nobody to disturb.
            rate = ByteRate.UNLIMITED;
        } else {
            return;
        }
        samples.reset();
        periodsSampled = 0;
    }

    private void adapt(long p99Micros, boolean exporting, double savedPerSecond) {
        if (!exporting) {
            learn(p99Micros, p99Micros < usualMicros ? LEARNING_WEIGHT_FALLING : LEARNING_WEIGHT_RISING);
            // The next export starts gently, because there is traffic.
            rate = LOWEST_RATE;
        } else if (p99Micros <= toleratedMicros()) {
            // Never far above what is in use, or the first steps back would change nothing.
            rate = Math.max(LOWEST_RATE, Math.min(rate * SPEED_UP, 2 * savedPerSecond));
        } else if (rate > LOWEST_RATE) {
            rate = Math.max(LOWEST_RATE, Math.min(rate, savedPerSecond) * BACK_OFF);
        } else {
            learn(p99Micros, LEARNING_WEIGHT_AT_FLOOR);
        }
    }

    private double toleratedMicros() {
        double risen = Math.max(usualMicros * TOLERATED_RISE, usualMicros + TOLERATED_RISE_MICROS);
        return Math.min(risen, TOLERATED_MICROS_MAX);
    }

    private void learn(long p99Micros, double weight) {
        usualMicros = usualMicros == 0 ? p99Micros : usualMicros + weight * (p99Micros - usualMicros);
    }
}
