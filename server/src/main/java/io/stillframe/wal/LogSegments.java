package io.stillframe.wal;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The segments in use, and the next one, which is prepared in the background. */
final class LogSegments {
    private final SegmentFiles files;
    private final LogThreads threads;
    private final WalOptions options;
    private final NavigableMap<Long, LogSegment> byStart = new TreeMap<>();
    private LogSegment active;
    private long closedDiskBytes;
    private @Nullable SegmentFile next;
    private boolean preparing;

    LogSegments(List<LogSegment> found, SegmentFiles files, LogThreads threads, WalOptions options) {
        this.files = files;
        this.threads = threads;
        this.options = options;
        active = found.getFirst();
        byStart.put(active.start(), active);
        found.stream().skip(1).forEach(this::activate);
    }

    /** Where the next batch goes. If it does not fit and no file is ready, the current one grows: writes never wait. */
    LogSegment forBatch(long location, int bytes) {
        if (next != null && active.offsetOf(location + bytes) > active.source().bytes()) {
            activate(new LogSegment(next, location));
            next = null;
        }
        if (next == null
                && !preparing
                && active.offsetOf(location + bytes) > active.source().bytes() / 4) {
            prepareNext();
        }
        return active;
    }

    LogSegment holding(long location) {
        return requireNonNull(byStart.floorEntry(location)).getValue();
    }

    boolean isOverBudget() {
        return closedDiskBytes > 0 && closedDiskBytes + active.source().bytes() > options.budgetBytes();
    }

    /** Where the oldest segment ends. Only for a log that is over its budget. */
    long oldestEnd() {
        return requireNonNull(byStart.higherKey(byStart.firstKey()));
    }

    void dropOldest(Runnable whenDone) {
        long end = oldestEnd();
        LogSegment oldest = byStart.pollFirstEntry().getValue();
        closedDiskBytes -= oldest.diskBytes(end);
        // Passing through the reading thread lets reads of this file finish first.
        threads.read(() -> () -> threads.manageFiles(() -> {
            files.retire(oldest.source());
            return whenDone;
        }));
    }

    private void activate(LogSegment segment) {
        closedDiskBytes += active.diskBytes(segment.start());
        active = segment;
        byStart.put(segment.start(), segment);
    }

    private void prepareNext() {
        preparing = true;
        long bytes = Math.min(2 * active.source().bytes(), options.segmentBytesMax());
        threads.manageFiles(() -> {
            SegmentFile file = files.prepare(bytes);
            return () -> {
                next = file;
                preparing = false;
            };
        });
    }
}
