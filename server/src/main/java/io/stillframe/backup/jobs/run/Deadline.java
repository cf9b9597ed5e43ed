package io.stillframe.backup.jobs.run;

import io.stillframe.backup.api.Pace;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.JobRate;
import io.stillframe.backup.work.Location;
import io.stillframe.meta.Setting;
import io.stillframe.protocol.Timestamps;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Turns a job's {@link Pace} into a rate for each node, and says early if a deadline will be missed. The rate is worked
 * out afresh from what is left, so lost time and wrong estimates correct themselves. See {@code journal/governor.md}.
 */
public record Deadline(Term term, Job job) {
    /** The rest is for errors in the estimate, for nodes that end unevenly, and for the manifest. */
    private static final double SHARE_OF_TIME_USED = 0.85;

    private static final long LEAST_BYTES_PER_SECOND_MIN = 256 << 10;

    /** Checkpoints lag by seconds, so a rate that is measured sooner is too low. */
    private static final Duration JUDGE_RATE_AFTER = Duration.ofSeconds(20);

    private static final double NANOS_PER_SECOND = 1e9;

    /** Once the deadline has passed, nothing justifies more than the usual pace. */
    JobRate rate(JobProgress progress, int nodes) {
        Long bytesLeft = progress.bytesLeft();
        if (pace().deadlineNanos() == 0 || bytesLeft == null || secondsLeft(1) <= 0) {
            return new JobRate(0, pace().bytesPerSecondMax());
        }
        double seconds = Math.max(secondsLeft(SHARE_OF_TIME_USED), secondsLeft(1) / 4);
        return new JobRate(Math.max(LEAST_BYTES_PER_SECOND_MIN, (long) (bytesLeft / seconds / nodes)), 0);
    }

    /** The progress is null while the job is paused. */
    public @Nullable String warning(@Nullable JobProgress progress, int nodes) {
        if (pace().deadlineNanos() == 0) {
            return null;
        }
        String deadline = "its deadline of "
                + Timestamps.toInstant(job.startedAt())
                        .plusNanos(pace().deadlineNanos())
                        .truncatedTo(ChronoUnit.SECONDS);
        if (secondsLeft(1) <= 0) {
            return "job " + job.id() + " has missed " + deadline;
        }
        String why = progress == null ? "it is paused" : whyTooSlow(progress, nodes);
        return why == null ? null : "job " + job.id() + " will miss " + deadline + ": " + why;
    }

    private @Nullable String whyTooSlow(JobProgress progress, int nodes) {
        Long bytesLeft = progress.bytesLeft();
        if (bytesLeft == null || job.phase() != Phase.WORKING) {
            return null;
        }
        double needed = bytesLeft / secondsLeft(1) / nodes;
        String needs = "it needs " + megabytes(needed) + " on each node";
        if (needed > term.leader().settings().get(Setting.EXPORT_RATE)) {
            return needs + ", which is more than export.rate allows";
        }
        double reached = (double) progress.bytesPerSecond() / nodes;
        return progress.hasMeasuredFor(JUDGE_RATE_AFTER) && reached < needed * SHARE_OF_TIME_USED
                ? needs + ", and has reached " + megabytes(reached) + ". `job show` says what it waits for"
                : null;
    }

    private double secondsLeft(double shareOfDeadline) {
        return (pace().deadlineNanos() * shareOfDeadline - (term.time() - job.startedAt())) / NANOS_PER_SECOND;
    }

    private Pace pace() {
        Location location = job.order().location();
        return location == null ? Pace.USUAL : location.pace();
    }

    private static String megabytes(double bytesPerSecond) {
        return String.format(Locale.ROOT, "%.2f MB/s", bytesPerSecond / 1e6);
    }
}
