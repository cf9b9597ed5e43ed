package io.stillframe.meta.leader;

import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fetches the jobs' part of {@code status} for the control loop, which goes on without it if their loop is stuck. */
final class JobReports {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final String STUCK = "the coordinator of jobs is not answering, so jobs wait and history is not"
            + " collected. If that lasts, restart the metadata leader";

    private final Loop loop;
    private final Supplier<CompletableFuture<JobLeader.Report>> source;
    private volatile JobLeader.Report last;

    /** One question that has gone unanswered. No more are piled on it. */
    private @Nullable CompletableFuture<?> overdue;

    JobReports(Loop loop, long gcThreshold, Supplier<CompletableFuture<JobLeader.Report>> source) {
        this.loop = loop;
        this.source = source;
        this.last = new JobLeader.Report(null, gcThreshold, List.of(), null, null, List.of());
    }

    CompletableFuture<JobLeader.Report> fetch() {
        if (overdue != null && !overdue.isDone()) {
            return CompletableFuture.completedFuture(stale());
        }
        CompletableFuture<JobLeader.Report> asked = source.get().thenApply(report -> last = report);
        return Futures.withTimeout(loop, asked, TIMEOUT, "asking the jobs").exceptionallyCompose(failure -> {
            if (asked.isDone()) {
                return Futures.on(loop, asked);
            }
            overdue = asked;
            return CompletableFuture.completedFuture(stale());
        });
    }

    private JobLeader.Report stale() {
        JobLeader.Report known = last;
        List<String> warnings =
                Stream.concat(Stream.of(STUCK), known.warnings().stream()).toList();
        return new JobLeader.Report(
                known.role(),
                known.gcThreshold(),
                known.protections(),
                known.backupLagSeconds(),
                known.unprovedSeconds(),
                warnings);
    }
}
