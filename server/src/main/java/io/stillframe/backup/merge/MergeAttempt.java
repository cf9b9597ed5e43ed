package io.stillframe.backup.merge;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.Merges;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.jobs.Term;
import io.stillframe.backup.tasks.Answer;
import io.stillframe.backup.tasks.Crew;
import io.stillframe.backup.tasks.Spread;
import io.stillframe.backup.tasks.Task;
import io.stillframe.backup.work.JobRate;
import io.stillframe.backup.work.Location;
import io.stillframe.meta.NodeStatus;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
    private Answer.@Nullable Planned plan;
    private int slicesDone;
    private boolean stopped;

    public MergeAttempt(Term term, Crew crew, long asOf) {
        this.term = term;
        this.crew = crew;
        this.asOf = asOf;
        location = crew.location();
    }

    public CompletableFuture<Void> start() {
        Loop.Timer renewing = term.cluster().loop().repeat(Merges.RENEW_EVERY, this::renew);
        return run(
                        List.of(new Task.PlanMerge(asOf, term.time())),
                        JobRate.USUAL,
                        (answer, _) -> plan = (Answer.Planned) answer)
                .thenCompose(_ -> merge(requireNonNull(plan)))
                .whenComplete((_, _) -> renewing.cancel());
    }

    public Location location() {
        return location;
    }

    /** From 0 to 1. */
    public double progress() {
        return plan == null ? 0 : (double) slicesDone / Math.max(1, plan.slices());
    }

    public void stop() {
        stopped = true;
        stage.cancel(false);
    }

    /** Also deletes what it has written. If that fails, the files go a day later. */
    public void abandon() {
        stop();
        Answer.Planned planned = plan;
        if (planned != null && planned.slices() > 0) {
            term.archives().run(location, archive -> archive.merges().forget(planned.id()));
        }
    }

    private CompletableFuture<Void> merge(Answer.Planned planned) {
        if (planned.slices() == 0) {
            return CompletableFuture.allOf();
        }
        slicesDone = planned.slices() - planned.slicesLeft().size();
        return run(
                        planned.slicesLeft().stream()
                                .map(slice -> new Task.MergeSlice(planned.id(), asOf, slice))
                                .toList(),
                        rateFor(planned),
                        (_, _) -> slicesDone++)
                .thenCompose(
                        _ -> run(List.of(new Task.CompleteMerge(planned.id(), asOf)), JobRate.USUAL, (_, _) -> {}));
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
                Math.max(LEAST_BYTES_PER_SECOND_MIN, (long) (planned.bytes() * (1 - progress()) / secondsLeft / nodes)),
                0);
    }

    private void renew() {
        Answer.Planned planned = plan;
        long now = term.time();
        if (planned != null) {
            term.archives()
                    .run(
                            location,
                            archive -> archive.merges().renew(archive.merges().open(planned.id(), asOf), now));
        }
    }
}
