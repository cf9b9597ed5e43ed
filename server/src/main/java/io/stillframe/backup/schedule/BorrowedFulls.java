package io.stillframe.backup.schedule;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.format.BorrowedId;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.jobs.JobCoordinator;
import io.stillframe.backup.jobs.ledger.OwnerWatch;
import io.stillframe.backup.jobs.save.Borrowing;
import io.stillframe.backup.jobs.state.BackupPlan;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Trouble;
import io.stillframe.history.Birth;
import io.stillframe.meta.Changes;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the schedules of a recovered cluster from borrowed fulls, and knows which still rest on one. See journal/borrowed-full.md. */
final class BorrowedFulls {
    private static final Logger LOG = LoggerFactory.getLogger(BorrowedFulls.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    /** What came of a try. Without either, there was no call for one. */
    record Outcome(@Nullable Birth borrowed, @Nullable String refusal) {
        static final Outcome NONE = new Outcome(null, null);
    }

    private final Term term;
    private final JobCoordinator coordinator;
    private final ScheduleStore store;
    private final Map<Long, BorrowedId> loans = new HashMap<>();
    private final Map<Long, String> refusals = new HashMap<>();

    BorrowedFulls(Term term, JobCoordinator coordinator, ScheduleStore store) {
        this.term = term;
        this.coordinator = coordinator;
        this.store = store;
    }

    OwnerWatch watchOver(Location location) {
        return new OwnerWatch(term, coordinator.ledger(), location);
    }

    /** In a collection that has been claimed, for a schedule whose newest backup is of that time. It fails only for an outage. */
    CompletableFuture<Outcome> borrow(Location location, long lastSuccess, boolean takesOver) {
        Borrowing borrowing = Borrowing.prepare(term, coordinator.ledger(), coordinator.configuration())
                .orElse(null);
        if (borrowing == null) {
            // Without a take-over, nobody expects a loan.
            return completedFuture(Borrowing.birthOf(term)
                    .filter(_ -> takesOver)
                    .flatMap(birth -> Borrowing.obstacle(term, coordinator.ledger(), birth))
                    .map(why -> new Outcome(null, why))
                    .orElse(Outcome.NONE));
        }
        if (lastSuccess >= borrowing.birth().at()) {
            return completedFuture(Outcome.NONE);
        }
        return Futures.withTimeout(
                        term.cluster().loop(),
                        term.archives().call(location, borrowing::makeOn),
                        TIMEOUT,
                        "borrowing a full")
                .thenApply(made -> made ? new Outcome(borrowing.birth(), null) : Outcome.NONE)
                .exceptionally(failure -> {
                    Trouble trouble = Trouble.of(failure);
                    if (!trouble.fatal()) {
                        throw new StillframeException(ErrorCode.UNKNOWN, trouble.reason());
                    }
                    LOG.warn("No full is borrowed in {}: {}", location.uri(), trouble.reason());
                    return new Outcome(null, trouble.reason());
                });
    }

    /** Adds the schedule to the commit, going on from its borrowed full if it has got one. */
    Changes put(Schedule schedule, Outcome outcome, Changes changes) {
        if (outcome.refusal() != null) {
            refusals.put(schedule.id(), outcome.refusal());
        }
        Birth birth = outcome.borrowed();
        if (birth == null || schedule.lastSuccess() >= birth.at()) {
            return store.put(schedule, changes);
        }
        refusals.remove(schedule.id());
        loans.put(schedule.id(), BorrowedId.of(birth));
        // A former source's last full would keep the next from starting.
        coordinator.unfinishedOf(schedule.id()).stream()
                .filter(job -> job.phase() == Phase.WORKING && precedesBirth(job))
                .forEach(job -> coordinator.fail(job, "the cluster has since taken another's keys"));
        Schedule next = schedule.borrowingAt(birth.at(), term.time());
        return store.putReach(next, store.reachOf(next), store.put(next, changes));
    }

    /** Whether it saves a moment from before the cluster took another's keys, so that its failure misses nothing. */
    boolean precedesBirth(Job job) {
        return job.kind().isBackup()
                && job.plan() instanceof BackupPlan plan
                && Borrowing.birthOf(term)
                        .filter(birth -> plan.asOf() < birth.at())
                        .isPresent();
    }

    /** What the collection has shown of the schedule's newest full. */
    void note(Schedule schedule, Optional<BorrowedId> loan) {
        loans.compute(schedule.id(), (_, _) -> loan.orElse(null));
    }

    /** A former source may still have the loan of an earlier take-over, on which none of its new writes can rest. */
    ScheduleCalls.@Nullable Borrowed describe(Schedule schedule) {
        BorrowedId loan = loans.get(schedule.id());
        long bornAt = Borrowing.birthOf(term).map(Birth::at).orElse(0L);
        return loan == null || loan.bornAt() < bornAt ? null : new ScheduleCalls.Borrowed(loan.lender(), loan.asOf());
    }

    Optional<String> warning(Schedule schedule) {
        return Borrowing.birthOf(term)
                .filter(birth -> schedule.lastSuccess() < birth.at())
                .map(_ -> refusals.get(schedule.id()))
                .map(why -> schedule
                        + " saves no new write until its first backup ends, since it could not borrow the former cluster's: "
                        + why);
    }
}
