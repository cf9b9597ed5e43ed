package io.stillframe.backup.restore;

import io.stillframe.backup.admission.ByteRate;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/**
 * Finds how fast a node can load while its other keys' writes stay quick. Beside traffic a restore starts at the floor,
 * since one slow moment already spoils a p99. It speeds up while nearly all writes are quick, and backs off otherwise.
 */
final class Pace {
    static final Duration PERIOD = Duration.ofMillis(200);

    /** A restore must end too. This is as fast as a backup is sure to be. */
    static final long FLOOR_BYTES_PER_SECOND = 31_000_000;

    /** Well under the promised 50 ms, since a client also waits for the network and its thread. */
    private static final long SLOW_NANOS = Duration.ofMillis(15).toNanos();

    private static final double SLOW_SHARE_MAX = 0.01;
    private static final double BACK_OFF = 0.6;
    private static final double SPEED_UP = 1.15;
    private static final int QUIET_PERIODS = 10;
    private static final double PERIODS_PER_SECOND = 1000.0 / PERIOD.toMillis();

    private final LongAdder writes = new LongAdder();
    private final LongAdder slowWrites = new LongAdder();
    private long periodsWithoutWrites = QUIET_PERIODS;
    private long loadedBytes;
    private double bytesPerSecond = ByteRate.UNLIMITED;

    /** Any thread may call this. */
    void recordWriteLatency(long nanos) {
        writes.increment();
        if (nanos > SLOW_NANOS) {
            slowWrites.increment();
        }
    }

    void recordLoaded(long bytes) {
        loadedBytes += bytes;
    }

    long bytesPerSecond() {
        return (long) bytesPerSecond;
    }

    void endPeriod() {
        long count = writes.sumThenReset();
        boolean slow = slowWrites.sumThenReset() > count * SLOW_SHARE_MAX;
        double used = loadedBytes * PERIODS_PER_SECOND;
        loadedBytes = 0;
        periodsWithoutWrites = count == 0 ? periodsWithoutWrites + 1 : 0;
        // Never far above what is in use, or the first steps back would change nothing.
        double wanted =
                slow ? Math.min(bytesPerSecond, used) * BACK_OFF : Math.min(bytesPerSecond * SPEED_UP, 2 * used);
        bytesPerSecond =
                periodsWithoutWrites >= QUIET_PERIODS ? ByteRate.UNLIMITED : Math.max(FLOOR_BYTES_PER_SECOND, wanted);
    }
}
