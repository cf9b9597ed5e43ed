package io.stillframe.backup.jobs;

import io.stillframe.archive.format.Configuration;
import io.stillframe.backup.api.RestoreMode;
import io.stillframe.backup.jobs.ledger.ClusterFence;
import io.stillframe.backup.jobs.ledger.Inheritance;
import io.stillframe.backup.jobs.load.Standby;
import io.stillframe.backup.jobs.state.Following.Promotion;
import io.stillframe.backup.jobs.state.Following.Round;
import io.stillframe.backup.jobs.state.Following.Way;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.RestorePlan;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.restore.Fence;
import io.stillframe.backup.restore.SpanWalk;
import io.stillframe.backup.work.Location;
import io.stillframe.meta.Changes;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.state.FenceToken;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets a switchover load a {@link Standby} with its source's last changes. Each pass is a round, with a token of its own and
 * one row at most for each key, so no late load can undo a later one. The job's time stays where the first pass began until the last is {@linkplain #keep kept}.
 */
public final class Relays {
    /**
     * The job that restores all keys.
     *
     * @param source null until it has chosen its backups
     * @param notReady why no relay can begin yet
     */
    public record Standing(
            long job,
            boolean follows,
            boolean paused,
            @Nullable String source,
            Location collection,
            @Nullable String notReady) {}

    /** The standby holds at least the source's state at {@code from}. */
    public record Pass(long token, long from) {}

    private final Term term;
    private final JobCoordinator coordinator;
    private final JobStore store;
    private final Inheritance inheritance;

    Relays(Term term, JobCoordinator coordinator, JobStore store, Inheritance inheritance) {
        this.term = term;
        this.coordinator = coordinator;
        this.store = store;
        this.inheritance = inheritance;
    }

    public @Nullable Standing standing() {
        Job job = job();
        if (job == null) {
            return null;
        }
        RestoreMode mode = job.order().mode();
        return new Standing(
                job.id(),
                mode == RestoreMode.FOLLOW || mode == RestoreMode.REJOIN,
                job.paused(),
                job.sourceCluster(),
                job.plan() instanceof RestorePlan
                        ? job.expectedCollection()
                        : job.order().collection(),
                notReady(job));
    }

    private static @Nullable String notReady(Job job) {
        if (job.phase().compareTo(Phase.FOLLOWING) < 0) {
            return "job " + job.id() + " has yet to finish its first load";
        }
        if (job.phase() == Phase.FOLLOWING && job.following().isAdrift()) {
            return "job " + job.id() + " has yet to compare its keys with the backups, after `range repair`";
        }
        if (job.phase() == Phase.FOLLOWING && job.following().mixedWith() != null) {
            return "job " + job.id() + " is going over to cluster "
                    + job.following().mixedWith();
        }
        return job.phase() != Phase.FOLLOWING || job.following().promotion() != Promotion.NONE
                ? "job " + job.id() + " is being promoted or cancelled"
                : null;
    }

    /** That of the pass under way, or 0. */
    public long token() {
        Job job = job();
        Round round =
                job == null || notReady(job) != null ? null : job.following().round();
        return job != null && round != null && round.way() == Way.RELAY
                ? FenceToken.ofRound(job.id(), job.following().rounds())
                : 0;
    }

    /** Whether the cluster is a standby of all keys, and has not been told to open. */
    public boolean isFollowing() {
        Job job = job();
        return job != null
                && job.order().mode() == RestoreMode.FOLLOW
                && job.phase().isSteerable()
                && !isOpening();
    }

    /** Whether the standby has been told to open, and has not finished that. */
    public boolean isOpening() {
        Job job = job();
        return job != null
                && (job.succeeds()
                        || (job.phase() == Phase.FOLLOWING && job.following().promotion() != Promotion.NONE));
    }

    /**
     * The first pass takes the place of any unfinished round. Whatever that has written differs from the job's time only in keys that
     * have changed since, and the pass writes all of those.
     */
    public CompletableFuture<Pass> begin(String source, long after) {
        requireReady(source, after);
        return term.cluster().now().thenCompose(now -> {
            Job job = requireReady(source, after);
            long baseline = job.following().round() != null
                    ? job.restore().baselineAt()
                    : Math.max(now, job.restore().baselineAt());
            Job next = job.with(job.restore().withBaselineAt(baseline))
                    .with(job.following().beginning(new Round(Way.RELAY, List.of(), job.asOf(), false)));
            long token = FenceToken.ofRound(next.id(), next.following().rounds());
            Fence fence = new Fence(term.sender(), token);
            coordinator.save(next);
            return term.leader()
                    .changes()
                    .commit()
                    .thenCompose(_ -> SpanWalk.over(
                            term.cluster().loop(),
                            Span.ALL,
                            term.leader().routes(Span.ALL),
                            span -> after == 0 ? fence.raiseAbove(span, baseline) : fence.raise(span),
                            term.leader().ended()::isDone,
                            ClusterFence.RANGES_AT_ONCE))
                    .thenApply(_ -> new Pass(token, job.asOf()));
        });
    }

    /**
     * Makes {@code asOf}, to which the pass has brought every key, the job's time. Giving up, or a promotion by hand, then goes back no
     * further. The relay still stands, with its token.
     */
    public CompletableFuture<Void> keep(String source, long token, long asOf, Configuration configuration) {
        requirePass(source, token);
        return term.cluster().now().thenCompose(now -> {
            Job job = requirePass(source, token);
            if (asOf > job.asOf()) {
                inheritance.expect(job, configuration);
                RestorePlan plan = job.restore();
                coordinator.save(job.with(plan.caughtUpTo(asOf)
                        .withBaselineAt(Math.max(now, plan.baselineAt()))
                        .with(job.following().relayedOnFrom(job.asOf()))));
            }
            return term.leader().changes().commit();
        });
    }

    /** The keys go back to the job's time, and it follows its collection again. */
    public void giveUp() {
        Job job = job();
        if (job != null && token() != 0) {
            coordinator.save(job.with(job.following().beginning(Standby.reversalOf(job))));
        }
    }

    /** Promotes the standby in one commit with the changes. The pass must have brought every key to {@code asOf}, the source's last write. */
    public void open(String source, long token, long asOf, Configuration configuration, Changes changes) {
        Job job = requirePass(source, token);
        inheritance.expect(job, configuration);
        Job exact = job.with(job.restore().caughtUpTo(Math.max(asOf, job.asOf())));
        coordinator.save(exact.with(exact.following().promoted(Promotion.BY_SWITCHOVER)), changes);
    }

    /** Refuses unless that pass is under way. */
    public Job requirePass(String source, long token) {
        if (token == 0) {
            throw new StillframeException(ErrorCode.UNAVAILABLE, "no pass has brought the standby the last write");
        }
        return requireReady(source, token);
    }

    private Job requireReady(String source, long token) {
        Job job = job();
        if (job == null
                || !source.equals(job.sourceCluster())
                || notReady(job) != null
                || job.paused()
                || (token != 0 && token != token())) {
            throw new StillframeException(
                    ErrorCode.UNAVAILABLE, "the standby has given the relay up, or another command has steered it");
        }
        return job;
    }

    private @Nullable Job job() {
        return store.unfinished().stream()
                .filter(job -> job.order().restoresAllKeys())
                .findFirst()
                .orElse(null);
    }
}
