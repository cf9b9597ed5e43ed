package io.stillframe.storage.read;

import java.util.concurrent.atomic.LongAdder;

/**
 * What the store has lately been asked to do, which decides how much compaction is worth. A short scan reads a block of
 * every run, and a lookup tries every run's filter. With neither, compactions can be few and wide.
 */
public final class Demand {
    /** At about 5 µs for each run, this many scans of 16 runs take a tenth of a core. */
    private static final long HIGH_SCANS_PER_SECOND = 1250;

    private static final long LOW_SCANS_PER_SECOND = 10;
    private static final int HIGH_RUNS_DIVISOR = 4;
    private static final int LOW_RUNS_FACTOR = 2;

    /** A store that has been loaded and then left alone gets ready for this many. */
    private static final long ASSUMED_LOOKUPS_PER_SECOND = 100;

    /** Rewriting this many bytes once more takes as long as a lookup saves by trying half as many runs. */
    private static final long WRITTEN_BYTES_PER_LOOKUP = 2048;

    private final LongAdder scans = new LongAdder();
    private final LongAdder lookups = new LongAdder();
    private final LongAdder writtenBytes = new LongAdder();
    private volatile long scansPerSecond;
    private volatile long lookupsPerSecond;
    private volatile long writtenBytesPerSecond;
    private volatile boolean favoursLookups;

    public void onScan() {
        scans.increment();
    }

    /** A read of one key that the memtables and the cache could not answer. */
    public void onLookup() {
        lookups.increment();
    }

    public void onWritten(long bytes) {
        writtenBytes.add(bytes);
    }

    public void endPeriod(long seconds) {
        scansPerSecond = scans.sumThenReset() / seconds;
        lookupsPerSecond = lookups.sumThenReset() / seconds;
        writtenBytesPerSecond = writtenBytes.sumThenReset() / seconds;
        favoursLookups =
                lookupsPerSecond + ASSUMED_LOOKUPS_PER_SECOND >= writtenBytesPerSecond / WRITTEN_BYTES_PER_LOOKUP;
    }

    public long lookupsPerSecond() {
        return lookupsPerSecond;
    }

    public long writtenBytesPerSecond() {
        return writtenBytesPerSecond;
    }

    /** Above this many runs, even a narrow compaction is worth its cost. */
    public int runsWanted(int usual) {
        if (scansPerSecond >= HIGH_SCANS_PER_SECOND) {
            return Math.ceilDiv(usual, HIGH_RUNS_DIVISOR);
        }
        return scansPerSecond < LOW_SCANS_PER_SECOND ? LOW_RUNS_FACTOR * usual : usual;
    }

    /** Whether lookups would gain more from fewer runs than the writes would pay for them. */
    public boolean favoursLookups() {
        return favoursLookups;
    }
}
