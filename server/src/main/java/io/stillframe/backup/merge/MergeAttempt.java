package io.stillframe.backup.merge;

import io.stillframe.archive.MergedFulls;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.jobs.run.RestoreRanges;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.tasks.Answer;
import io.stillframe.backup.tasks.Crew;
import io.stillframe.backup.tasks.Spread;
import io.stillframe.backup.tasks.Task;
import io.stillframe.backup.work.JobRate;
import io.stillframe.backup.work.Location;
import io.stillframe.meta.NodeStatus;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleConsumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Has a schedule's crew merge one full. All progress is in the collection, so the next attempt goes on where this one stops. */
public final class MergeAttempt {
    /** As for a job's deadline. */
    private static final double SHARE_OF_TIME_USED = 0.85;

    private static final long LEAST_BYTES_PER_SECOND_MIN = 256 << 10;

    private final Term term;
    private final Crew crew;
    private final Location location;
    private final long asOf;
    private CompletableFuture<Void> stage = CompletableFuture.allOf();

    private int slicesDone;
    private boolean stopped;

    public MergeAttempt(Term term, Crew crew, long asOf) {
        this.term = term;
        this.crew = crew;
        this.asOf = asOf;
        location = crew.location();
    }

    /** Begins the merge, or finds how far it has come. */
    public CompletableFuture<Answer.Planned> plan() {
        CompletableFuture<Answer.Planned> plan = new CompletableFuture<>();
        return run(
                        List.of(new Task.PlanMerge(
                                asOf, term.time(), term.cluster().clusterId())),
                        JobRate.USUAL,
                        (answer, _) -> plan.complete((Answer.Planned) answer))
                .thenCompose(_ -> plan)
                .thenCompose(this::requireOwn);
    }

    /** Does the slices that are left, and completes the full. The listener hears the share that is done. */
    public CompletableFuture<Void> finish(Answer.Planned plan, DoubleConsumer progress) {
        if (plan.slices() == 0) {
            return CompletableFuture.allOf();
        }
        Loop.Timer renewing = term.cluster().loop().repeat(MergedFulls.RENEW_EVERY, () -> renew(plan));
        slicesDone = plan.slices() - plan.slicesLeft().size();
        progress.accept(shareDone(plan));
        List<Task.MergeSlice> slices = plan.slicesLeft().stream()
                .map(slice -> new Task.MergeSlice(plan.id(), asOf, slice))
                .toList();
        return run(slices, rateFor(plan), (_, _) -> {
                    slicesDone++;
                    progress.accept(shareDone(plan));
                })
                .thenCompose(_ -> run(
                        List.of(new Task.CompleteMerge(plan.id(), asOf, packedRanges())), JobRate.USUAL, (_, _) -> {}))
                .whenComplete((_, _) -> renewing.cancel());
    }

    public Location location() {
        return location;
    }

    public void stop() {
        stopped = true;
        stage.cancel(false);
    }

    private CompletableFuture<Answer.Planned> requireOwn(Answer.Planned plan) {
        String clusterId = term.cluster().clusterId();
        return clusterId.equals(plan.clusterId())
                ? CompletableFuture.completedFuture(plan)
                : term.archives()
                        .run(location, archive -> archive.merges().requireOf(clusterId, plan.id(), asOf))
                        .thenApply(_ -> plan);
    }

    private @Nullable Key packedRanges() {
        return RestoreRanges.startsIn(term.leader()).pack();
    }

    private double shareDone(Answer.Planned plan) {
        return (double) slicesDone / plan.slices();
    }

    private CompletableFuture<Void> run(List<? extends Task> tasks, JobRate rate, ObjIntConsumer<Answer> onAnswer) {
        stage = stopped
                ? Futures.failed(ErrorCode.UNAVAILABLE, "the merge was stopped")
                : new Spread(crew, tasks, rate, onAnswer).start();
        return stage;
    }

    private JobRate rateFor(Answer.Planned planned) {
        Pace pace = location.pace();
        double secondsLeft = (pace.deadlineNanos() * SHARE_OF_TIME_USED - (term.time() - asOf)) / 1e9;
        if (pace.deadlineNanos() == 0 || secondsLeft <= 0) {
            return new JobRate(0, pace.bytesPerSecondMax());
        }
        long nodes = Math.max(
                1, term.leader().nodes().stream().filter(NodeStatus::live).count());
        return new JobRate(
                Math.max(LEAST_BYTES_PER_SECOND_MIN, (long)
                        (planned.bytes() * (1 - shareDone(planned)) / secondsLeft / nodes)),
                0);
    }

    private void renew(Answer.Planned plan) {
        long now = term.time();
        term.archives()
                .run(
                        location,
                        archive -> archive.merges().renew(archive.merges().open(plan.id(), asOf), now));
    }
}
