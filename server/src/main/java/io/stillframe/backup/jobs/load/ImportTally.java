package io.stillframe.backup.jobs.load;

import static java.util.Objects.requireNonNull;

import io.stillframe.backup.api.ImportCalls;
import io.stillframe.backup.api.ImportedFile;
import io.stillframe.backup.jobs.run.PhaseRun;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobOutcome;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.restore.ReportRows;
import io.stillframe.backup.work.Extent;
import io.stillframe.backup.work.ExtentSet;
import io.stillframe.backup.work.Output;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Which rows an import still lacks, during one run of its work. It exists only once the span is fenced and sealed. */
final class ImportTally {
    private static final int SPANS_LISTED_MAX = 512;
    private static final Duration TICK = Duration.ofSeconds(1);
    private static final Duration SILENCE = Duration.ofSeconds(5);
    private static final Duration WARN_AFTER = Duration.ofMinutes(1);

    /** Time enough to run a command again, which first sorts its file. */
    private static final Duration GIVE_UP_AFTER = Duration.ofHours(1);

    private static final String COMMAND =
            "rows from its command. If that has stopped, run `stillframe import` with the same file again, or cancel the job. It is undone after an hour of silence";

    private final Term term;
    private final Loop loop;
    private final JobStore store;
    private final Job job;
    private final ImportedFile file;
    private final PhaseRun run;
    private final ExtentSet missing = new ExtentSet();
    private final CompletableFuture<JobOutcome> loaded = new CompletableFuture<>();
    private long heardAtNanos;

    /** Counted in ticks, since a command cannot be heard while this node is frozen. */
    private Duration withoutCommand = Duration.ZERO;

    ImportTally(Term term, JobStore store, Job job, PhaseRun run) {
        this.term = term;
        this.loop = term.cluster().loop();
        this.store = store;
        this.job = job;
        this.file = requireNonNull(job.order().file());
        this.run = run;
        this.heardAtNanos = loop.nanoTime();
        missing.add(Extent.of(job.order().span()));
        store.checkpoints(job.id()).forEach(output -> output.extents().forEach(missing::remove));
    }

    /** Completes once no row is missing. */
    CompletableFuture<JobOutcome> start() {
        watch();
        finishIfWhole();
        return loaded;
    }

    boolean takesRowsOf(ImportCalls.Ticket ticket) {
        return isOpen() && ticket.checksum() == file.checksum();
    }

    List<Span> someMissing() {
        withoutCommand = Duration.ZERO;
        return missing.toList().stream()
                .map(Extent::span)
                .flatMap(span -> term.leader().routes(span).stream()
                        .map(route -> span.intersect(route.range().span())))
                .limit(SPANS_LISTED_MAX)
                .toList();
    }

    /** Rows may be loaded twice, after a lost answer or by two commands. A report counts only if all of it is new. */
    void add(ReportRows report) {
        withoutCommand = Duration.ZERO;
        heardAtNanos = loop.nanoTime();
        run.proceed(report.waitingFor());
        Output output = report.loaded();
        if (output != null && output.extents().stream().allMatch(missing::contains)) {
            output.extents().forEach(missing::remove);
            store.checkpoint(job.id(), List.of(output));
            finishIfWhole();
        }
    }

    Optional<String> warning() {
        return isOpen() && isSilentFor(WARN_AFTER)
                ? Optional.of("job " + job.id() + ", an import, keeps its keys closed while it waits for " + COMMAND)
                : Optional.empty();
    }

    private void finishIfWhole() {
        if (!missing.isEmpty()) {
            return;
        }
        long keys = store.totals(job.id()).versions();
        if (keys == file.keys()) {
            loaded.complete(run.success());
        } else {
            loaded.completeExceptionally(new StillframeException(
                    ErrorCode.ERR,
                    "the file has %,d keys, but %,d arrived. Run the import again".formatted(file.keys(), keys)));
        }
    }

    private void watch() {
        if (isOpen()) {
            if (isSilentFor(SILENCE)) {
                run.proceed(COMMAND);
            }
            withoutCommand = withoutCommand.plus(TICK);
            if (withoutCommand.compareTo(GIVE_UP_AFTER) > 0) {
                loaded.completeExceptionally(new StillframeException(
                        ErrorCode.ERR, "its command was silent for an hour. Run the import again"));
            }
            loop.schedule(TICK, this::watch);
        }
    }

    private boolean isOpen() {
        return !run.isStopped() && !loaded.isDone();
    }

    private boolean isSilentFor(Duration time) {
        return loop.nanoTime() - heardAtNanos >= time.toNanos();
    }
}
