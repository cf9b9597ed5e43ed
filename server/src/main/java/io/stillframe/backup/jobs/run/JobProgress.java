package io.stillframe.backup.jobs.run;

import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.RestoreMode;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.MergingPlan;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.RestorePlan;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Extent;
import io.stillframe.backup.work.Output;
import io.stillframe.meta.placement.SizeMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Estimates how far a job's work has come, and how fast it goes. No right answer relies on it. */
public final class JobProgress {
    private static final Duration WINDOW = Duration.ofSeconds(30);
    private static final double NANOS_PER_SECOND = 1e9;

    /** Only a finished job is all done. */
    private static final double FRACTION_MAX = 0.99;

    /** Of the keyspace. What it has yielded is then a better guide to the rest than the ranges' sizes are. */
    private static final double SAMPLE_SHARE_MIN = 0.05;

    private record Sample(long nanos, long doneBytes) {}

    private final Term term;
    private final JobStore store;
    private final Job job;
    private final Deque<Sample> samples = new ArrayDeque<>();

    private SizeMap sizes = SizeMap.EMPTY;
    private long totalBytes;
    private long coveredBytes;
    private long samplesTaken;

    public JobProgress(Term term, JobStore store, Job job) {
        this.term = term;
        this.store = store;
        this.job = job;
        if (job.kind().loadsKeys()) {
            weigh();
        }
        sample();
    }

    void add(Output output) {
        for (Extent extent : output.extents()) {
            coveredBytes +=
                    sizes.bytesBetween(extent.start().key(), extent.end().key());
        }
    }

    /** Called about once a second. */
    public void sample() {
        if (job.phase() != Phase.WORKING) {
            return;
        }
        // Sizes lag after a bulk load or a new leader. Weighing looks at every range, so it gets ever rarer.
        if (Long.bitCount(++samplesTaken) == 1) {
            weigh();
        }
        samples.add(new Sample(nowNanos(), doneBytes()));
        while (nowNanos() - samples.getFirst().nanos() > WINDOW.toNanos()) {
            samples.removeFirst();
        }
    }

    /** Whole ranges say how far an incremental is; the bytes also show progress inside one large range. */
    public double fraction() {
        return totalBytes == 0 ? 0 : Math.min(FRACTION_MAX, (double) Math.max(coveredBytes, doneBytes()) / totalBytes);
    }

    public long bytesPerSecond() {
        Sample first = samples.peekFirst();
        if (first == null) {
            return 0;
        }
        return (long)
                ((doneBytes() - first.doneBytes()) / Math.max(1, (nowNanos() - first.nanos()) / NANOS_PER_SECOND));
    }

    public @Nullable Long secondsLeft() {
        if (fraction() == 0 || bytesPerSecond() == 0) {
            return null;
        }
        double bytesLeft = doneBytes() / fraction() - doneBytes();
        return (long) Math.ceil(bytesLeft / bytesPerSecond());
    }

    /** The keys and values that are still to be saved; null if there is no telling yet. */
    @Nullable
    Long bytesLeft() {
        if (coveredBytes > SAMPLE_SHARE_MIN * totalBytes) {
            return (long) ((double) doneBytes() * Math.max(0, totalBytes - coveredBytes) / coveredBytes);
        }
        return job.kind() == JobKind.FULL && totalBytes > doneBytes() ? (Long) (totalBytes - doneBytes()) : null;
    }

    boolean hasMeasuredFor(Duration time) {
        return !samples.isEmpty() && nowNanos() - samples.getFirst().nanos() >= time.toNanos();
    }

    private void weigh() {
        // A former source goes through the keys that it has.
        if (job.kind().loadsKeys() && job.order().mode() != RestoreMode.REJOIN) {
            totalBytes = job.plan() instanceof RestorePlan plan ? plan.expectedBytes() : 0;
            return;
        }
        if (job.plan() instanceof MergingPlan plan) {
            totalBytes = plan.expectedBytes();
            return;
        }
        sizes = term.leader().sizes();
        totalBytes = sizes.totalBytes();
        coveredBytes = 0;
        store.checkpoints(job.id()).forEach(this::add);
    }

    private long doneBytes() {
        return store.totals(job.id()).logicalBytes();
    }

    private long nowNanos() {
        return term.cluster().loop().nanoTime();
    }
}
