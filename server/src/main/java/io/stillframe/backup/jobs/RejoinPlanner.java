package io.stillframe.backup.jobs;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.Archive;
import io.stillframe.archive.Chain;
import io.stillframe.archive.format.Configuration;
import io.stillframe.backup.work.Strays;
import io.stillframe.history.Break;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds out how a former source can get its successor's keys: from its own history if that is whole, and otherwise by a comparison. */
record RejoinPlanner(Term term, Ledger ledger, Inheritance inheritance) {
    private static final long MICROSECOND = 1000;

    /** The newest state in the collection. */
    private record Newest(
            RestorePlan.Source source, long asOf, @Nullable Configuration configuration) {
        static Newest in(Archive archive, String cluster, Order order) {
            Archive.State state = archive.states().toFollow(cluster, order.acceptsIncomplete());
            Chain chain = state.chain();
            return new Newest(
                    new RestorePlan.Source(chain.ids(), cluster, Strays.idOf(archive), state.mayLackKeys()),
                    chain.asOf(),
                    archive.configurationOf(chain));
        }
    }

    /** Gives the job with its plan, about to fence. */
    CompletableFuture<Job> prepare(Job job, PhaseRun run, RestoreFences fences) {
        Order order = job.order();
        Fork fork = requireNonNull(order.fork());
        return fences.check().thenCompose(now -> {
            Rejoin rejoin = new Rejoin(fork, wholeFrom(fork.forkedAt(), now));
            if (rejoin.reachesFork()) {
                return completedFuture(
                        planned(job, reverting(fork, order.collection().id(), fences.afterBackups(now)), rejoin));
            }
            run.waitFor("the collection");
            return term.archives()
                    .call(order.collection(), archive -> Newest.in(archive, fork.successor(), order))
                    .thenCompose(newest -> inherit(job, run, newest)
                            .thenCompose(_ -> fences.check())
                            .thenApply(later -> planned(
                                    job, comparing(newest, fences.afterBackups(later)), new Rejoin(fork, later))));
        });
    }

    private CompletableFuture<?> inherit(Job job, PhaseRun run, Newest newest) {
        if (!run.isStopped()) {
            inheritance.expect(job, newest.configuration());
        }
        return ledger.forks().learnOf(requireNonNull(newest.source().cluster()), job.order(), newest.configuration());
    }

    private static Job planned(Job job, RestorePlan plan, Rejoin rejoin) {
        return job.with(plan.with(job.following()).rejoining(rejoin)).in(Phase.FENCING);
    }

    private static RestorePlan reverting(Fork fork, @Nullable String collectionId, long checkedAt) {
        return RestorePlan.of(
                new RestorePlan.Source(List.of(), fork.successor(), collectionId, false),
                fork.bornAt(),
                new Closure.HoldingUpBackups(checkedAt),
                Following.START);
    }

    private static RestorePlan comparing(Newest newest, long checkedAt) {
        return RestorePlan.of(newest.source(), newest.asOf(), new Closure.HoldingUpBackups(checkedAt), Following.START);
    }

    /** The fork's time, or a later one if the versions since then do not lead back to the state that the successor took. */
    private long wholeFrom(long forkedAt, long now) {
        long threshold = term.leader().gcThreshold();
        // A feed takes whole microseconds from any branch.
        long oldest =
                forkedAt >= threshold ? forkedAt : Math.min(now, Math.ceilDiv(threshold, MICROSECOND) * MICROSECOND);
        boolean broken = term.cluster().tags().isForeign(forkedAt)
                || ledger.breaks().all().stream().anyMatch(period -> hidesChangesAfter(oldest, period));
        return broken ? now : oldest;
    }

    /** A backup inside a load has none of its rows, although some are stamped earlier. */
    private static boolean hidesChangesAfter(long time, Break period) {
        return switch (period.cause()) {
            case LOAD, ROLLBACK, UNDONE_LOAD -> period.contains(time);
            case LOSS, BIRTH, UNNOTED_BIRTH, FOUNDING, UNKNOWN_LOAD -> time < period.until();
        };
    }
}
