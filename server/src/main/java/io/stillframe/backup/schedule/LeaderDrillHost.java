package io.stillframe.backup.schedule;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.Archive;
import io.stillframe.archive.format.Fingerprint;
import io.stillframe.backup.drill.Drill;
import io.stillframe.backup.drill.Trial;
import io.stillframe.backup.jobs.JobCoordinator;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobOutcome;
import io.stillframe.backup.jobs.state.Order;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.merge.LeaderSides;
import io.stillframe.backup.tasks.Answer;
import io.stillframe.backup.tasks.Crew;
import io.stillframe.backup.tasks.Spread;
import io.stillframe.backup.tasks.Task;
import io.stillframe.backup.work.JobRate;
import io.stillframe.backup.work.Trouble;
import io.stillframe.meta.NodeStatus;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Span;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One drill of a schedule, as the metadata leader runs it. The schedule's crew does the restore. */
final class LeaderDrillHost extends LeaderSides implements Drill.Host {
    private static final Duration POLL = Duration.ofMillis(500);

    /** As long as a drill's restore waits for its collection. */
    private static final Duration OUTAGE_MAX = Duration.ofMinutes(5);

    private static final Duration OUTAGE_PAUSE = Duration.ofSeconds(3);

    private final Term term;
    private final JobCoordinator coordinator;
    private final Crew crew;
    private final long schedule;
    private CompletableFuture<Void> restoring = CompletableFuture.allOf();
    private boolean stopped;

    LeaderDrillHost(Term term, JobCoordinator coordinator, Crew crew, long schedule) {
        super(term, crew.location());
        this.term = term;
        this.coordinator = coordinator;
        this.crew = crew;
        this.schedule = schedule;
    }

    long schedule() {
        return schedule;
    }

    void stop() {
        stopped = true;
        restoring.cancel(false);
    }

    boolean isStopped() {
        return stopped || term.leader().ended().isDone();
    }

    /** A short outage says nothing about the backups, and a failed drill raises an alert. */
    @Override
    public <T> CompletableFuture<T> inCollection(Function<Archive, T> work) {
        return Futures.retry(
                term.cluster().loop(),
                OUTAGE_MAX,
                OUTAGE_PAUSE,
                failure -> !isStopped() && !Trouble.of(failure).fatal(),
                () -> super.inCollection(work));
    }

    @Override
    public List<NodeStatus> nodes() {
        return term.leader().nodes();
    }

    @Override
    public CompletableFuture<Fingerprint> fingerprint(Span span, long asOf) {
        if (isStopped()) {
            return whenStopped();
        }
        Job job = coordinator.create(
                Order.fingerprinting(term.random().nextLong(), asOf, span),
                term.leader().changes());
        CompletableFuture<Fingerprint> result = new CompletableFuture<>();
        var polling = term.cluster().loop().repeat(POLL, () -> look(job.id(), result));
        return result.whenComplete((_, _) -> polling.cancel());
    }

    @Override
    public CompletableFuture<Trial.Result> restore(Trial trial) {
        if (isStopped()) {
            return whenStopped();
        }
        CompletableFuture<Trial.Result> result = new CompletableFuture<>();
        restoring = new Spread(
                        crew,
                        List.of(new Task.Restore(trial)),
                        JobRate.USUAL,
                        (answer, _) -> result.complete(((Answer.Restored) answer).result()))
                .start();
        return restoring.thenCompose(_ -> result);
    }

    private void look(long id, CompletableFuture<Fingerprint> result) {
        Job job = coordinator.all().stream()
                .filter(each -> each.id() == id)
                .findFirst()
                .orElse(null);
        if (job != null && !job.hasEnded() && !isStopped()) {
            return;
        }
        JobOutcome outcome = job == null ? null : job.outcome();
        CompletableFuture<Fingerprint> found = outcome != null && outcome.fingerprint() != null
                ? completedFuture(outcome.fingerprint())
                : Futures.failed(
                        ErrorCode.ERR,
                        "job " + id
                                + (outcome == null || outcome.error() == null
                                        ? " was stopped"
                                        : " failed: " + outcome.error()));
        found.whenComplete(Futures.into(result));
    }

    private static <T> CompletableFuture<T> whenStopped() {
        return Futures.failed(ErrorCode.UNAVAILABLE, "the drill was stopped");
    }
}
