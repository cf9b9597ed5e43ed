package io.stillframe.backup.jobs;

import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.work.Extent;
import io.stillframe.backup.work.Output;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Estimates how far a job has come, and how fast it goes. Only operators rely on it. */
final class Progress {
    private static final Duration WINDOW = Duration.ofSeconds(30);
    private static final double NANOS_PER_SECOND = 1e9;

    /** Only a finished job is all done. */
    private static final double FRACTION_MAX = 0.99;

    private record Sample(long nanos, long doneBytes, double fraction) {}

    private final Term term;
    private final Job job;
    private final Deque<Sample> samples = new ArrayDeque<>();

    /** For each range's start when the work began, the bytes in all the ranges before it. */
    private final NavigableMap<Key, Long> bytesBefore = new TreeMap<>();

    private long totalBytes;
    private long coveredBytes;
    private long doneBytes;

    Progress(Term term, Job job) {
        this.term = term;
        this.job = job;
    }

    /** Begins to count, from these checkpoints. */
    void restart(Collection<Output> checkpoints) {
        bytesBefore.clear();
        totalBytes = job.plan().expectedBytes();
        coveredBytes = 0;
        doneBytes = 0;
        if (job.kind() != JobKind.RESTORE) {
            weighRanges();
        }
        checkpoints.forEach(this::add);
        sample();
    }

    private void weighRanges() {
        for (Route route : term.leader().routes(Span.ALL)) {
            bytesBefore.putIfAbsent(route.range().span().start(), totalBytes);
            totalBytes += Math.max(1, term.leader().estimateBytes(route));
        }
    }

    void add(Output output) {
        doneBytes += output.totals().logicalBytes();
        for (Extent extent : output.extents()) {
            Key end = extent.end().key();
            coveredBytes += (end.isEmpty() ? totalBytes : position(end))
                    - position(extent.start().key());
        }
    }

    /** Called about once a second. */
    void sample() {
        samples.add(now());
        while (samples.getLast().nanos() - samples.getFirst().nanos() > WINDOW.toNanos()) {
            samples.removeFirst();
        }
    }

    /** Whole ranges say how far an incremental is; the bytes also show progress inside one large range. */
    double fraction() {
        long bytes = job.kind() == JobKind.RESTORE ? doneBytes : Math.max(coveredBytes, doneBytes);
        return totalBytes == 0 ? 0 : Math.min(FRACTION_MAX, (double) bytes / totalBytes);
    }

    long bytesPerSecond() {
        return samples.isEmpty() ? 0 : (long) ((doneBytes - samples.getFirst().doneBytes()) / sampledSeconds());
    }

    @Nullable
    Long secondsLeft() {
        double gained = samples.isEmpty() ? 0 : fraction() - samples.getFirst().fraction();
        return gained <= 0 ? null : (Long) (long) Math.ceil((1 - fraction()) / gained * sampledSeconds());
    }

    private double sampledSeconds() {
        return Math.max(1, (now().nanos() - samples.getFirst().nanos()) / NANOS_PER_SECOND);
    }

    private Sample now() {
        return new Sample(term.cluster().loop().nanoTime(), doneBytes, fraction());
    }

    private long position(Key key) {
        var range = bytesBefore.floorEntry(key);
        return range == null ? 0 : range.getValue();
    }
}
