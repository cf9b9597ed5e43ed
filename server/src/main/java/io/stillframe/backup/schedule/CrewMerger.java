package io.stillframe.backup.schedule;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.backup.jobs.save.Merger;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.merge.MergeAttempt;
import io.stillframe.backup.tasks.Answer;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Trouble;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives each merge job to its schedule's crew, one {@link MergeAttempt} at a time. */
final class CrewMerger implements Merger {
    private static final Duration PAUSE_AFTER_REFUSAL = Duration.ofSeconds(5);

    /** One refusal may come of a deletion, a newer full or a change of key meanwhile, which a new plan gets past. */
    private static final int REFUSALS_MAX = 3;

    /** What this term knows of one job. */
    private static final class State {
        private @Nullable MergeAttempt attempt;
        /** From preparing, so that the first attempt need not plan again. */
        private Answer.@Nullable Planned freshPlan;

        private int refusals;
    }

    private final Term term;
    private final ScheduleStore store;
    private final Crews crews;
    private final Map<Long, State> byJob = new HashMap<>();

    CrewMerger(Term term, ScheduleStore store, Crews crews) {
        this.term = term;
        this.store = store;
        this.crews = crews;
    }

    @Override
    public CompletableFuture<Outline> plan(Job job) {
        State state = stateOf(job);
        return attempt(
                job,
                attempt -> attempt.plan().thenApply(plan -> {
                    state.freshPlan = plan;
                    return new Outline(plan.id(), plan.bytes());
                }));
    }

    @Override
    public CompletableFuture<String> merge(Job job, DoubleConsumer progress) {
        Answer.Planned fresh = stateOf(job).freshPlan;
        stateOf(job).freshPlan = null;
        return attempt(
                job,
                attempt -> (fresh == null ? attempt.plan() : completedFuture(fresh))
                        .thenCompose(plan -> attempt.finish(plan, progress).thenApply(_ -> plan.id())));
    }

    /** Has the job try again if its schedule has another key by now. */
    void follow(Job job, Location location) {
        MergeAttempt attempt = stateOf(job).attempt;
        if (attempt != null && !attempt.location().equals(location)) {
            attempt.stop();
        }
    }

    void forget(Job ended) {
        byJob.remove(ended.id());
    }

    private <T> CompletableFuture<T> attempt(Job job, Function<MergeAttempt, CompletableFuture<T>> work) {
        State state = stateOf(job);
        MergeAttempt attempt = new MergeAttempt(term, crews.of(job), job.order().asOf());
        state.attempt = attempt;
        CompletableFuture<T> result = new CompletableFuture<>();
        result.whenComplete((_, _) -> attempt.stop());
        work.apply(attempt).whenComplete((value, failure) -> {
            if (failure == null) {
                result.complete(value);
            } else if (!result.isDone()) {
                store.doubt(job.order().schedule());
                fail(result, state, failure);
            }
        });
        return result;
    }

    private void fail(CompletableFuture<?> result, State state, Throwable failure) {
        Trouble why = Futures.unwrap(failure) instanceof CancellationException
                ? Trouble.passing("its new key")
                : Trouble.of(failure);
        state.refusals = why.fatal() ? state.refusals + 1 : 0;
        boolean mayPass = state.refusals < REFUSALS_MAX;
        term.cluster()
                .loop()
                .schedule(
                        why.fatal() && mayPass ? PAUSE_AFTER_REFUSAL : Duration.ZERO,
                        () -> result.completeExceptionally(new ArchiveException(why.reason(), mayPass, failure)));
    }

    private State stateOf(Job job) {
        return byJob.computeIfAbsent(job.id(), _ -> new State());
    }
}
