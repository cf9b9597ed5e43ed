package io.stillframe.storage;

import java.util.concurrent.atomic.LongAdder;

/**
 * Whether short scans are frequent. A lookup tries only each run's filter, but a scan reads a block of every run, so
 * many scans make it worth merging runs further.
 */
final class ScanDemand {
    /** At about 5 µs for each run, this many scans of 16 runs take a tenth of a core. */
    private static final long HIGH_SCANS_PER_SECOND = 1250;

    private static final int RUNS_DIVISOR = 4;

    private final LongAdder scans = new LongAdder();
    private volatile boolean high;

    void onScan() {
        scans.increment();
    }

    void endPeriod(long seconds) {
        high = scans.sumThenReset() >= HIGH_SCANS_PER_SECOND * seconds;
    }

    int runsWanted(int usual) {
        return high ? Math.ceilDiv(usual, RUNS_DIVISOR) : usual;
    }
}
