package io.stillframe.backup.admission;

import io.stillframe.backup.work.JobRate;
import io.stillframe.backup.work.RoundNumbers;
import io.stillframe.governor.ByteRate;
import io.stillframe.governor.Flow;
import io.stillframe.governor.Governor;
import io.stillframe.governor.Urgency;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The three rates that a page must fit: the node's ceiling and its job's, in bytes scanned, and the governor's, in
 * bytes saved. Jobs without a deadline share one flow, whose least is the {@link Floor}, so more of them cost the
 * node's clients no more. A job with a deadline has a flow of its own. See {@code journal/governor.md}.
 */
final class ExportRates {
    /** The least rate makes up for versions that are scanned and not saved, but garbage must not lift it far. */
    private static final int SCANNED_PER_SAVED_MAX = 6;

    /**
     * A range's seal, page and second opinion cost about as much as saving this many bytes. Unless a small one counts as that, an
     * export of thousands runs as fast as the cores allow, whatever requests suffer.
     */
    private static final long BYTES_PER_RANGE_MIN = 128 << 10;

    private static final double LEARNING_WEIGHT_OF_YIELD = 0.2;

    /** What holds a page back. */
    enum Limit {
        NODE,
        LOADING,
        JOB,
        GOVERNOR
    }

    /** What was paid for a page in advance. */
    record Advance(long job, long scannedBytes, long savedBytes) {}

    private record OfJob(JobRate given, ByteRate nodeCeiling, ByteRate ceiling, Flow flow) {}

    private final Loop loop;
    private final Governor governor;
    private final ByteRate ceiling;
    private final OfJob usual;
    private final OfJob loadedRows;
    private final Floor floor = new Floor();
    private final Map<Long, OfJob> byJob = new HashMap<>();
    private double savedPerScanned = 1;
    private boolean adaptive;
    private long usualBytesInPeriod;
    private boolean ceilingBoundInPeriod;

    ExportRates(Loop loop, Governor governor) {
        this.loop = loop;
        this.governor = governor;
        this.ceiling = new ByteRate(loop::nanoTime);
        this.usual = new OfJob(JobRate.USUAL, ceiling, new ByteRate(loop::nanoTime), governor.newFlow(Urgency.EXPORT));
        this.loadedRows = new OfJob(JobRate.USUAL, new ByteRate(loop::nanoTime), usual.ceiling(), usual.flow());
    }

    void configure(ExportLimits limits) {
        ceiling.set(limits.bytesPerSecond());
        loadedRows.nodeCeiling().set(limits.loadedBytesPerSecond());
        adaptive = limits.adaptive();
        applyLeast(usual);
        byJob.values().forEach(this::applyLeast);
    }

    void setRate(long job, JobRate given) {
        OfJob before = of(job);
        if (before.given().equals(given)) {
            return;
        }
        boolean hadDeadline = before.flow() != usual.flow();
        Flow flow = given.least() == 0 ? usual.flow() : hadDeadline ? before.flow() : governor.newFlow(Urgency.EXPORT);
        if (hadDeadline && flow != before.flow()) {
            before.flow().close();
        }
        if (given.equals(JobRate.USUAL)) {
            byJob.remove(job);
            return;
        }
        OfJob next = new OfJob(given, ceiling, before == usual ? new ByteRate(loop::nanoTime) : before.ceiling(), flow);
        next.ceiling().set(given.most() == 0 ? ByteRate.UNLIMITED : given.most());
        applyLeast(next);
        byJob.put(job, next);
    }

    /** The size of the job's next page. */
    int pageBytes(long job, int bytesMax) {
        OfJob rates = of(job);
        int underCeilings = rates.ceiling().stepBytes(rates.nodeCeiling().stepBytes(bytesMax));
        return (int) Math.min(underCeilings, rates.flow().stepBytes(underCeilings) / savedPerScanned);
    }

    Duration delayFor(long job, int pageBytes) {
        OfJob rates = of(job);
        Duration ofCeilings = Collections.max(
                List.of(rates.nodeCeiling().delayFor(pageBytes), rates.ceiling().delayFor(pageBytes)));
        Duration ofGovernor = rates.flow().delay();
        ceilingBoundInPeriod |= rates.flow() == usual.flow() && ofCeilings.compareTo(ofGovernor) > 0;
        return Collections.max(List.of(ofCeilings, ofGovernor));
    }

    /** Whether the node's ceiling, which other jobs share, has no room for the job's page yet. */
    boolean isNodeBound(long job, int pageBytes) {
        return of(job).nodeCeiling() == ceiling && ceiling.delayFor(pageBytes).isPositive();
    }

    Advance payForPage(long job, int pageBytes) {
        Advance advance = new Advance(job, pageBytes, (long) (pageBytes * savedPerScanned));
        charge(of(job), advance.scannedBytes(), advance.savedBytes());
        return advance;
    }

    void settle(Advance advance, long scannedBytes, long savedBytes) {
        OfJob rates = of(advance.job());
        long countedBytes = Math.max(savedBytes, Math.ceilDiv(scannedBytes, SCANNED_PER_SAVED_MAX));
        long paidBytes =
                endsRangeEarly(advance, scannedBytes) ? Math.max(countedBytes, BYTES_PER_RANGE_MIN) : countedBytes;
        charge(rates, scannedBytes - advance.scannedBytes(), paidBytes - advance.savedBytes());
        usualBytesInPeriod += rates.flow() == usual.flow() ? paidBytes : 0;
        if (scannedBytes > 0) {
            double lately = Math.min(1, (double) countedBytes / scannedBytes);
            savedPerScanned += LEARNING_WEIGHT_OF_YIELD * (lately - savedPerScanned);
        }
    }

    /** A round and a job with a deadline are exempt, since they are judged by when they end. */
    private boolean endsRangeEarly(Advance advance, long scannedBytes) {
        return scannedBytes < advance.scannedBytes() / 2
                && !RoundNumbers.isRound(advance.job())
                && !hasDeadline(advance.job());
    }

    void payForRepeat(long job, long bytes) {
        charge(of(job), bytes, bytes);
    }

    /** The lowest of the job's rates. */
    Limit limitOn(long job) {
        OfJob rates = of(job);
        long lowerCeiling =
                Math.min(rates.nodeCeiling().bytesPerSecond(), rates.ceiling().bytesPerSecond());
        if (rates.flow().bytesPerSecond() < lowerCeiling) {
            return Limit.GOVERNOR;
        }
        if (rates == loadedRows) {
            return Limit.LOADING;
        }
        return lowerCeiling == ceiling.bytesPerSecond() ? Limit.NODE : Limit.JOB;
    }

    long usualBytesPerSecond() {
        return Math.min(ceiling.bytesPerSecond(), usual.flow().bytesPerSecond());
    }

    /** What a ceiling held back is not owed. */
    void endPeriod(double seconds, boolean hasWork) {
        if (!hasWork) {
            floor.rest();
        } else {
            floor.account(seconds, (double) usualBytesInPeriod, ceilingBoundInPeriod);
        }
        usualBytesInPeriod = 0;
        ceilingBoundInPeriod = false;
        applyLeast(usual);
    }

    boolean hasDeadline(long job) {
        return of(job).given().least() > 0;
    }

    private void charge(OfJob rates, long scannedBytes, long savedBytes) {
        rates.nodeCeiling().charge(scannedBytes);
        rates.ceiling().charge(scannedBytes);
        rates.flow().charge(savedBytes);
    }

    private void applyLeast(OfJob rates) {
        long least = rates.flow() == usual.flow()
                ? floor.bytesPerSecond()
                : rates.given().least();
        rates.flow().setLimits(adaptive ? least : ByteRate.UNLIMITED, ByteRate.UNLIMITED);
    }

    private OfJob of(long job) {
        return RoundNumbers.isOfLoadedRows(job) ? loadedRows : byJob.getOrDefault(job, usual);
    }
}
