package io.stillframe.backup.jobs.load;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.format.RangeStarts;
import io.stillframe.archive.read.RestoreSlice;
import io.stillframe.backup.api.ImportCalls;
import io.stillframe.backup.api.ImportedFile;
import io.stillframe.backup.jobs.run.PhaseRun;
import io.stillframe.backup.jobs.run.Procedure;
import io.stillframe.backup.jobs.run.RestoreRanges;
import io.stillframe.backup.jobs.state.Following;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobOutcome;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.Order;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.RestorePlan;
import io.stillframe.backup.jobs.state.SpanClosing;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.restore.ReportRows;
import io.stillframe.backup.work.Extent;
import io.stillframe.meta.Changes;
import io.stillframe.meta.Setting;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Validation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * An import: a restore whose rows come from a command instead of a collection. It is checked, fenced, opened and undone
 * like a {@link FillProcedure}. While it works, it only keeps count of what the nodes report. See {@code journal/import.md}.
 */
public final class ImportProcedure implements Procedure {
    private final Term term;
    private final JobStore store;
    private final RestoreProcedure restores;
    private final Map<Long, ImportTally> tallies = new TreeMap<>();

    public ImportProcedure(Term term, JobStore store, RestoreProcedure restores) {
        this.term = term;
        this.store = store;
        this.restores = restores;
        term.leader()
                .handle(
                        ImportCalls.ListMissingRows.class,
                        call -> completedFuture(new ImportCalls.Missing(tallyOf(call.ticket())
                                .map(ImportTally::someMissing)
                                .orElse(List.of()))));
        term.leader().handle(ReportRows.class, this::onReport);
        term.leader()
                .addWarnings(() -> tallies.values().stream()
                        .flatMap(tally -> tally.warning().stream())
                        .toList());
    }

    /** That of the job which is importing these rows, if there is one. */
    public static Order orderFor(ImportCalls.StartImport call, Term term, JobStore store) {
        Validation.checkKey(call.span().start());
        Validation.checkSpan(call.span());
        List<Key> cuts = call.file().cuts();
        if (cuts.size() > ImportedFile.CUTS_MAX
                || cuts.stream().anyMatch(cut -> cut.length() > ImportedFile.CUT_BYTES_MAX)) {
            throw new StillframeException(ErrorCode.TOOLARGE, "an import's cuts are too many or too long");
        }
        return store.unfinished().stream()
                .filter(job -> job.outcome() == null || job.succeeds())
                .map(Job::order)
                .filter(order -> order.file() != null
                        && order.file().checksum() == call.file().checksum()
                        && order.span().equals(call.span()))
                .findFirst()
                .orElseGet(() -> Order.importing(call.requestId(), call.span(), call.file()));
    }

    @Override
    public CompletableFuture<Job> step(Job job, PhaseRun run) {
        RestoreFences fences = restores.load().fences(job, run);
        ImportedFile file = requireNonNull(job.order().file());
        return switch (job.phase()) {
            case PREPARING -> prepare(job, file, fences);
            case FENCING ->
                restores.load()
                        .splitAndFence(
                                job,
                                run,
                                nodes -> completedFuture(divide(job.order().span(), file, nodes)));
            case WORKING ->
                fences.seal()
                        .thenCompose(_ -> takeRows(job, run))
                        .thenCompose(outcome -> restores.load().afterLastWrite(job.with(outcome), Phase.FINISHING));
            case FOLLOWING, ERASING, UNFENCING, FINISHING, ENDED -> restores.step(job, run);
        };
    }

    @Override
    public Phase afterGivingUp(Phase phase) {
        return restores.afterGivingUp(phase);
    }

    @Override
    public void onEnd(Job job, Changes changes) {
        tallies.remove(job.id());
        restores.onEnd(job, changes);
    }

    /** It reads no backup, so the time of its plan is merely that of its check. */
    private CompletableFuture<Job> prepare(Job job, ImportedFile file, RestoreFences fences) {
        RestoreSpace.of(term.leader()).require(file.compressedBytes(), "import", "a smaller file");
        RestorePlan.Source none = new RestorePlan.Source(List.of(), null, null, false);
        return fences.check()
                .thenApply(fences::afterBackups)
                .thenApply(at -> job.with(RestorePlan.of(none, at, new SpanClosing.Unfenced(at), Following.START))
                        .in(Phase.FENCING));
    }

    private RestoreRanges.Division divide(Span span, ImportedFile file, int nodes) {
        long bytesMax = term.leader().settings().get(Setting.RANGE_MAX_SIZE) / 2;
        long sliceBytes = RestoreSource.sliceBytes(file.bytes(), nodes, bytesMax);
        long partBytes = file.bytes() / (file.cuts().size() + 1);
        List<RestoreSlice> slices = new ArrayList<>();
        Span rest = span;
        long bytes = partBytes;
        for (Key cut : file.cuts()) {
            if (bytes + partBytes > sliceBytes && Extent.of(rest).straddles(cut)) {
                slices.add(new RestoreSlice(rest.withEnd(cut), bytes));
                rest = rest.withStart(cut);
                bytes = 0;
            }
            bytes += partBytes;
        }
        slices.add(new RestoreSlice(rest, bytes));
        return new RestoreRanges.Division(slices, RangeStarts.NONE);
    }

    private CompletableFuture<JobOutcome> takeRows(Job job, PhaseRun run) {
        if (run.isStopped()) {
            return new CompletableFuture<>();
        }
        ImportTally tally = new ImportTally(term, store, job, run);
        tallies.put(job.id(), tally);
        return tally.start();
    }

    private CompletableFuture<Call.Ok> onReport(ReportRows report) {
        tallyOf(report.ticket())
                .orElseThrow(() -> new StillframeException(
                        ErrorCode.UNAVAILABLE, "job " + report.ticket().job() + " takes no rows at present"))
                .add(report);
        return completedFuture(new Call.Ok());
    }

    private Optional<ImportTally> tallyOf(ImportCalls.Ticket ticket) {
        return Optional.ofNullable(tallies.get(ticket.job())).filter(tally -> tally.takesRowsOf(ticket));
    }
}
