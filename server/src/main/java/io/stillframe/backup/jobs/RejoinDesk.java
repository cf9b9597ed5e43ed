package io.stillframe.backup.jobs;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.format.RangeStarts;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.RejoinCalls;
import io.stillframe.backup.api.RestoreMode;
import io.stillframe.backup.jobs.run.RestoreRanges;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.Order;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.Rejoin;
import io.stillframe.backup.jobs.state.RestorePlan;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Location;
import io.stillframe.meta.MetaLeader;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers the calls of {@code restore --rejoin}. */
record RejoinDesk(Term term, JobCoordinator coordinator, JobStore store, JobView view) {
    /** Enough to keep every node of a large cluster busy. */
    private static final int PARTS_MAX = 256;

    void open() {
        MetaLeader leader = term.leader();
        leader.handle(RejoinCalls.StartRejoin.class, call -> completedFuture(describe(start(call))));
        leader.handle(RejoinCalls.ShowRejoin.class, call -> completedFuture(show(store.require(call.job()))));
        leader.handle(RejoinCalls.ConfirmSaved.class, call -> completedFuture(confirm(store.require(call.job()))));
        leader.addWarnings(() -> store.unfinished().stream()
                .filter(job ->
                        job.order().mode() == RestoreMode.REJOIN && job.phase().isSteerable())
                .map(this::progressOf)
                .toList());
    }

    private Job start(RejoinCalls.StartRejoin call) {
        Location collection = Location.parse(call.uri(), call.keyFile()).withCluster(call.cluster());
        Order order = Order.rejoining(call.requestId(), collection, call.acceptIncomplete(), null);
        for (Job job : store.all()) {
            if (job.order().equals(order)
                    || (isUnsaved(job) && job.order().collection().equals(collection))) {
                return job;
            }
            if (job.order().mode().follows() && job.phase().isSteerable() && !isUnsaved(job)) {
                throw new StillframeException(
                        ErrorCode.ERR,
                        "this cluster is a standby already, and has no writes to save. See `stillframe job show "
                                + job.id() + "`");
            }
        }
        return coordinator.create(order, term.leader().changes());
    }

    private RejoinCalls.Rejoining show(Job job) {
        Rejoin rejoin = awaitingCommand(job);
        if (rejoin == null) {
            if (job.phase().isSteerable() && !isUnsaved(job)) {
                throw new StillframeException(
                        ErrorCode.ERR, "another command has saved the writes, and job " + job.id() + " has gone on");
            }
            return new RejoinCalls.Rejoining(describe(job), null);
        }
        Rejoin.Unsaved unsaved = requireNonNull(rejoin.unsaved());
        Location collection = job.order().collection();
        long forkedAt = rejoin.fork().forkedAt();
        RejoinCalls.Older older = rejoin.reachesFork()
                ? null
                : new RejoinCalls.Older(
                        job.id(),
                        collection.uri(),
                        collection.keyFile(),
                        forkedAt,
                        rejoin.wholeFrom(),
                        unsaved.reference());
        return new RejoinCalls.Rejoining(
                describe(job),
                new RejoinCalls.Dropped(
                        requireNonNull(job.sourceCluster()),
                        forkedAt,
                        rejoin.wholeFrom(),
                        unsaved.closedAt(),
                        older,
                        parts()));
    }

    private List<Span> parts() {
        List<Span> parts = new ArrayList<>();
        Span rest = Span.ALL;
        for (RangeStarts.Start start :
                RestoreRanges.startsIn(term.leader()).atMost(PARTS_MAX).starts()) {
            parts.add(rest.withEnd(start.key()));
            rest = rest.withStart(start.key());
        }
        parts.add(rest);
        return parts;
    }

    private JobInfo confirm(Job job) {
        Rejoin rejoin = awaitingCommand(job);
        if (rejoin != null) {
            coordinator.save(job.with(job.restore().rejoining(rejoin.with(null))));
        } else if (isUnsaved(job) || (job.outcome() != null && !job.succeeds())) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "job " + job.id() + " does not wait for that. See `stillframe job show " + job.id() + "`");
        }
        return describe(store.require(job.id()));
    }

    private String progressOf(Job job) {
        JobInfo shown = describe(job);
        String warning = "job %d is making this cluster a standby: %d%% done%s"
                .formatted(
                        job.id(),
                        (int) (100 * shown.progress()),
                        job.paused()
                                ? ", and paused"
                                : shown.waitingFor() == null ? "" : ", and it waits for " + shown.waitingFor());
        return awaitingCommand(job) == null
                ? warning
                : warning + ". If that command has ended, repeat it, or cancel the job";
    }

    private static boolean isUnsaved(Job job) {
        return job.order().mode() == RestoreMode.REJOIN
                && job.order().fork() == null
                && job.phase().isSteerable()
                && (!(job.plan() instanceof RestorePlan plan)
                        || requireNonNull(plan.rejoin()).unsaved() != null);
    }

    private static @Nullable Rejoin awaitingCommand(Job job) {
        Rejoin rejoin = job.phase() == Phase.FENCING && job.plan() instanceof RestorePlan plan ? plan.rejoin() : null;
        return rejoin != null && rejoin.unsaved() != null && rejoin.unsaved().closedAt() != 0 ? rejoin : null;
    }

    private JobInfo describe(Job job) {
        return view.describe(job, coordinator.runOf(job.id()));
    }
}
