package io.stillframe.backup.jobs.load;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.backup.api.RejoinCalls;
import io.stillframe.backup.jobs.ledger.Inheritance;
import io.stillframe.backup.jobs.ledger.Ledger;
import io.stillframe.backup.jobs.run.PhaseRun;
import io.stillframe.backup.jobs.state.Fork;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.Rejoin;
import io.stillframe.backup.jobs.state.RestorePlan;
import io.stillframe.backup.jobs.state.SpanClosing;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.OpenCollection;
import io.stillframe.history.Break;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds out how a former source can get its successor's keys: from its own history if that is whole, and otherwise by a comparison. */
record RejoinPlanner(Term term, JobStore store, Ledger ledger, Inheritance inheritance) {
    private static final long MICROSECOND = 1000;

    /** Gives the job with its plan, about to fence. An order that has its fork needs no collection, unless it must compare. */
    CompletableFuture<Job> prepare(Job job, PhaseRun run, RestoreFences fences) {
        Fork told = job.order().fork();
        return fences.check()
                .thenCompose(now -> told != null && wholeFrom(told.forkedAt(), now) == told.forkedAt()
                        ? completedFuture(
                                reverting(job, told, job.order().collection().id(), fences.afterBackups(now)))
                        : fromCollection(job, run, fences));
    }

    private CompletableFuture<Job> fromCollection(Job job, PhaseRun run, RestoreFences fences) {
        run.waitFor("the collection");
        String own = term.cluster().clusterId();
        OpenCollection collection =
                new OpenCollection(term.archives(), job.order().collection());
        return collection
                .call(archive -> RejoinSource.find(archive, job.order(), own))
                .thenCompose(source -> inherit(job, run, source)
                        .thenCompose(_ -> fences.check())
                        .thenCompose(now -> {
                            Fork fork = source.fork();
                            if (source.isOfFirstSuccessor() && wholeFrom(fork.forkedAt(), now) == fork.forkedAt()) {
                                return completedFuture(
                                        reverting(job, fork, source.newest().collectionId(), fences.afterBackups(now)));
                            }
                            return collection
                                    .call(archive -> source.referenceIn(archive, own))
                                    .thenCombine(
                                            fences.check(),
                                            (reference, later) -> comparing(
                                                    job, source, reference.orElse(null), fences.afterBackups(later)));
                        }))
                .whenComplete((_, _) -> collection.close());
    }

    /** A cluster that has been promoted since the fork is the later of the two, and the command has most likely gone to the wrong one. */
    private CompletableFuture<?> inherit(Job job, PhaseRun run, RejoinSource source) {
        if (source.fork().forkedAt() < ledger.forks().bornAt()) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "this cluster has been promoted or restored since cluster %s took its place, as far as the backups of that one show. Check --addr. If that one has been promoted again, wait for its next backup. If this one is the source now, run `stillframe schedule resume ID --take-over` here"
                            .formatted(source.fork().successor()));
        }
        if (!run.isStopped()) {
            inheritance.expect(job, source.configuration());
        }
        return ledger.forks().learnOf(requireNonNull(source.newest().cluster()), job.order(), source.configuration());
    }

    private static Job reverting(Job job, Fork fork, @Nullable String collectionId, long checkedAt) {
        RestorePlan.Source source = new RestorePlan.Source(List.of(), fork.successor(), collectionId, false);
        return planned(job, source, fork.bornAt(), checkedAt, new Rejoin(fork, fork.forkedAt(), unsaved(job, null)));
    }

    private Job comparing(Job job, RejoinSource source, RejoinCalls.@Nullable Reference reference, long checkedAt) {
        Fork fork = source.fork();
        RejoinCalls.Reference best = hasStateAt(fork.forkedAt())
                ? new RejoinCalls.Reference(List.of(), fork.forkedAt(), RejoinCalls.Reference.OF_THE_FORK)
                : reference;
        Rejoin rejoin = new Rejoin(fork, wholeFrom(fork.forkedAt(), checkedAt), unsaved(job, best));
        return planned(job, source.newest(), source.asOf(), checkedAt, rejoin);
    }

    private static Rejoin.@Nullable Unsaved unsaved(Job job, RejoinCalls.@Nullable Reference reference) {
        return job.order().fork() == null ? new Rejoin.Unsaved(0, reference) : null;
    }

    private static Job planned(Job job, RestorePlan.Source source, long asOf, long checkedAt, Rejoin rejoin) {
        RestorePlan plan = RestorePlan.of(source, asOf, new SpanClosing.HoldingUpBackups(checkedAt), job.following());
        return job.with(plan.rejoining(rejoin)).in(Phase.FENCING);
    }

    /** The fork's time, or a later one if the versions since then do not lead back to the state that the successor took. */
    private long wholeFrom(long forkedAt, long now) {
        long threshold = term.leader().gcThreshold();
        // A feed takes whole microseconds from any branch.
        long oldest =
                forkedAt >= threshold ? forkedAt : Math.min(now, Math.ceilDiv(threshold, MICROSECOND) * MICROSECOND);
        boolean broken = term.cluster().tags().isForeign(forkedAt)
                || mayBeFencedAt(oldest)
                || ledger.breaks().all().stream().anyMatch(period -> hidesChangesAfter(oldest, period));
        return broken ? now : oldest;
    }

    /** A later repair stops a feed, but may leave that state. */
    private boolean hasStateAt(long time) {
        return time >= term.leader().gcThreshold()
                && !term.cluster().tags().isForeign(time)
                && !mayBeFencedAt(time)
                && ledger.breaks().all().stream().noneMatch(period -> period.contains(time));
    }

    /**
     * Each range refuses reads from when it raised a load's fence. The ledger's break begins only once all have, and a load that is
     * given up before then leaves none.
     */
    private boolean mayBeFencedAt(long time) {
        return store.all().stream()
                .anyMatch(job -> job.plan() instanceof RestorePlan plan
                        && plan.closure().notBeforeCheck(0) < time
                        && time < plan.visibleAt().orElse(job.hasEnded() ? 0 : Long.MAX_VALUE));
    }

    /** A backup inside a load has none of its rows, although some are stamped earlier. */
    private static boolean hidesChangesAfter(long time, Break period) {
        return switch (period.cause()) {
            case LOAD, ROLLBACK, UNDONE_LOAD -> period.contains(time);
            case LOSS, BIRTH, UNNOTED_BIRTH, FOUNDING, UNKNOWN_LOAD -> time < period.until();
        };
    }
}
