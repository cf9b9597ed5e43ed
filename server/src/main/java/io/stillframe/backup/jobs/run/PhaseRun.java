package io.stillframe.backup.jobs.run;

import io.stillframe.backup.api.JobState;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobOutcome;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.Portion;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Extent;
import io.stillframe.backup.work.ExtentDispatcher;
import io.stillframe.backup.work.ExtentSet;
import io.stillframe.backup.work.JobRate;
import io.stillframe.backup.work.Output;
import io.stillframe.backup.work.Totals;
import io.stillframe.backup.work.Work;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The carrying out of one phase of one job. Any change to the job's row stops it, and its result is then ignored. */
public final class PhaseRun {
    private final Term term;
    private final JobStore store;
    private final Job job;
    private final LongSupplier serials;
    private final JobProgress progress;
    private final Checkpoints checkpoints;
    private final Outage outage;
    private @Nullable ExtentDispatcher dispatcher;
    private CompletableFuture<?> elsewhere = CompletableFuture.allOf();
    private @Nullable String activity;
    private @Nullable String setback;
    private boolean stopped;

    public PhaseRun(Term term, JobStore store, Job job, LongSupplier serials) {
        this.term = term;
        this.store = store;
        this.job = job;
        this.serials = serials;
        this.progress = new JobProgress(term, store, job);
        this.checkpoints = new Checkpoints(term.cluster().loop(), this::checkpoint);
        this.outage = new Outage(term.cluster().loop());
    }

    /** Has the nodes do what is not yet checkpointed of the job's span, and checkpoints what they finish. */
    public CompletableFuture<JobOutcome> work(Work work) {
        return dispatch(work, remainingIn(List.of(job.order().span())), checkpoints::add)
                .thenApply(_ -> success());
    }

    /** The same for portions of the keyspace, with one pass for each selection. */
    public CompletableFuture<JobOutcome> read(List<Portion> portions, Function<Selection, Work> work) {
        Map<Selection, List<Span>> passes = new LinkedHashMap<>();
        for (Portion portion : portions) {
            if (portion.selection() == null) {
                skip(portion.span());
            } else {
                passes.computeIfAbsent(portion.selection(), _ -> new ArrayList<>())
                        .add(portion.span());
            }
        }
        CompletableFuture<Boolean> done = CompletableFuture.completedFuture(true);
        for (Map.Entry<Selection, List<Span>> pass : passes.entrySet()) {
            done = done.thenCompose(
                    _ -> dispatch(work.apply(pass.getKey()), remainingIn(pass.getValue()), checkpoints::add));
        }
        return done.thenApply(_ -> success());
    }

    /** Completes once the nodes have finished every extent. */
    public CompletableFuture<Boolean> dispatch(Work work, List<Extent> extents, Consumer<Output> onOutput) {
        CompletableFuture<Boolean> finished = new CompletableFuture<>();
        if (stopped) {
            return finished;
        }
        dispatcher = new ExtentDispatcher(
                term.cluster(), term.leader(), job.id(), work, extents, serials, new ExtentDispatcher.Listener() {
                    @Override
                    public void onOutputs(List<Output> outputs) {
                        outage.end();
                        outputs.forEach(onOutput);
                    }

                    @Override
                    public void onTrouble(String reason) {
                        outage.note(reason);
                    }

                    @Override
                    public JobRate rate(int nodes) {
                        return new Deadline(term, job).rate(progress, nodes);
                    }

                    @Override
                    public void onFinished() {
                        checkpoints.save();
                        finished.complete(true);
                    }

                    @Override
                    public void onFailed(String reason) {
                        checkpoints.save();
                        finished.completeExceptionally(new StillframeException(ErrorCode.ERR, reason));
                    }
                });
        return finished;
    }

    /** For work that no dispatcher hands out. */
    public <T> CompletableFuture<T> cancellingOnStop(CompletableFuture<T> work) {
        elsewhere = work;
        return work;
    }

    /** Such work has got past its earlier failures. */
    public void goOn() {
        outage.end();
        setback = null;
    }

    /** Says what the step waits for from here on. */
    public void waitFor(String what) {
        activity = what;
    }

    /** Says that the step has got past any setback, and what it waits for now, if anything. */
    public void proceed(@Nullable String waitingFor) {
        setback = null;
        activity = waitingFor;
    }

    /** Says why the step has to be tried again. */
    public void setBack(String reason) {
        setback = reason;
    }

    public @Nullable String deadlineWarning() {
        return new Deadline(term, job).warning(progress, dispatcher == null ? 1 : dispatcher.nodesAtWork());
    }

    public Outage outage() {
        return outage;
    }

    public boolean isSetBack() {
        return setback != null;
    }

    public @Nullable String waitingFor() {
        String ofNodes = dispatcher == null ? null : dispatcher.waitingFor();
        return ofNodes != null ? ofNodes : setback != null ? setback : activity;
    }

    public JobProgress progress() {
        return progress;
    }

    public boolean isStopped() {
        return stopped;
    }

    public void stop() {
        stopped = true;
        checkpoints.discard();
        elsewhere.cancel(false);
        if (dispatcher != null) {
            dispatcher.stop();
        }
    }

    private List<Extent> remainingIn(List<Span> spans) {
        ExtentSet remaining = new ExtentSet();
        remaining.add(Extent.of(job.order().span()));
        for (Output output : store.checkpoints(job.id())) {
            output.extents().forEach(remaining::remove);
        }
        return remaining.toList().stream()
                .flatMap(
                        extent -> spans.stream().filter(extent.span()::overlaps).map(extent::within))
                .toList();
    }

    private void skip(Span span) {
        remainingIn(List.of(span))
                .forEach(extent -> checkpoint(List.of(Output.of(List.of(extent), Totals.NONE, null))));
    }

    private void checkpoint(List<Output> outputs) {
        store.checkpoint(job.id(), outputs);
        outputs.forEach(progress::add);
    }

    public JobOutcome success() {
        return new JobOutcome(JobState.COMPLETE, term.time(), store.totals(job.id()), null, null);
    }
}
