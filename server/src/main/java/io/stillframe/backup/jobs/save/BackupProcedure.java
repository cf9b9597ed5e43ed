package io.stillframe.backup.jobs.save;

import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Cover;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.SetupException;
import io.stillframe.archive.format.BackupRejected;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.Section;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.export.DestinationCheck;
import io.stillframe.backup.jobs.ledger.ChainsAfterRepair;
import io.stillframe.backup.jobs.ledger.Inheritance;
import io.stillframe.backup.jobs.ledger.Ledger;
import io.stillframe.backup.jobs.ledger.ReadTimes;
import io.stillframe.backup.jobs.run.PhaseRun;
import io.stillframe.backup.jobs.run.Procedure;
import io.stillframe.backup.jobs.run.RestoreRanges;
import io.stillframe.backup.jobs.state.BackupPlan;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobOutcome;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.Order;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.Portion;
import io.stillframe.backup.jobs.state.SavedSchedules;
import io.stillframe.backup.jobs.state.Summary;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Output;
import io.stillframe.backup.work.Trouble;
import io.stillframe.backup.work.Work;
import io.stillframe.environment.Feature;
import io.stillframe.meta.Founding;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Invariants;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * A backup: check the destination and fix the timestamps; export; then publish the manifest. The files are fixed by
 * the commit that ends the export, so every coordinator that comes to publish, even a deposed one, names the same.
 */
public record BackupProcedure(
        Term term,
        JobStore store,
        ReadTimes times,
        Ledger ledger,
        ChainsAfterRepair chains,
        Inheritance inheritance,
        SavedSchedules schedules)
        implements Procedure {
    /** How far a stamp, and so a backup of the newest state, can be ahead of cluster time. */
    private static final long STAMP_LEAD_NANOS_MAX = 2 * ClusterClock.WIDTH_MAX.toNanos();

    private static final Duration DELETION_CHECK_PERIOD = Duration.ofSeconds(5);

    private static final Duration MANIFESTS_PATIENCE = Duration.ofSeconds(30);

    /** Why a backup can never be complete, and whether its files may then be deleted. */
    private record Failure(String reason, boolean sweeps) {}

    /** Its mark may merely look absent, so that is no ground to delete any file. */
    private static final Failure DELETED =
            new Failure("it was deleted from the collection before its job had ended. Run the backup again", false);

    /** The collection that has a backup's mark, and the timestamp that its history should start after, or 0. */
    private record Start(String collectionId, long after) {
        BackupPlan plan(Kind kind, long oldest, long asOf) {
            return new BackupPlan(kind, oldest, asOf, collectionId, false);
        }
    }

    /**
     * The history that a backup can start in.
     *
     * @param heldFrom what its schedule holds of that, or 0
     * @param recoveredAt when the cluster took another's place, if its history is whole since then, or 0
     */
    private record Retained(
            long oldest, long heldFrom, long keptFrom, long recoveredAt, ChainsAfterRepair.Snapshot lost) {
        long firstStartIn(Archive archive, String clusterId) {
            return archive.coverage().firstWanted(clusterId, lost.firstStartIn(archive, clusterId, oldest), keptFrom);
        }
    }

    @Override
    public CompletableFuture<Job> step(Job job, PhaseRun run) {
        if (job.plan() instanceof BackupPlan plan && plan.collectionId() == null && !plan.mayLackKeys()) {
            // A release before 0.6.0 stored this job, so nodes of 0.4.0 may have exported a part of it.
            return CompletableFuture.completedFuture(job.with(plan.doubted()));
        }
        return switch (job.phase()) {
            case PREPARING -> prepare(job, run);
            case WORKING -> export(job, run);
            case FINISHING ->
                publish(job, run)
                        .thenApply(rejection -> rejection
                                .map(why -> failed(job, why))
                                .orElse(job)
                                .in(Phase.ENDED));
            default -> throw Invariants.broken("a backup is never " + job.phase());
        };
    }

    private CompletableFuture<Job> prepare(Job job, PhaseRun run) {
        Location location = job.order().collection();
        long schedule = job.order().schedule();
        Location ofSchedule = schedules.locationOf(schedule);
        if (ofSchedule != null && !ofSchedule.equals(location)) {
            return CompletableFuture.completedFuture(job.with(Order.scheduled(schedule, job.kind(), ofSchedule)));
        }
        // First, so that a wait of hours does not ask the destination and every node twice a second.
        times.requireNoRestoreAhead(job.order());
        run.waitFor("the destination");
        if (chains.needsLookAt(location)) {
            return lookAfterRepair(location).thenCompose(_ -> prepare(job, run));
        }
        Claim claim = new Claim(term, location.takeOver());
        long oldest = ledger.breaks().firstUsable(term.leader().gcThreshold());
        boolean leavesNoGap = schedules.takesIncrementals(schedule);
        long recoveredAt = ledger.breaks().recoveredAt();
        Retained retained = new Retained(
                oldest,
                schedules.heldFrom(schedule),
                schedules.keptFrom(schedule),
                ledger.breaks().wholeSince(Long.MAX_VALUE) <= recoveredAt ? recoveredAt : 0,
                chains.snapshotFor(location));
        Optional<Borrowing> borrowing = job.kind() == JobKind.INCREMENTAL && location.takeOver()
                ? Borrowing.prepare(term, ledger, inheritance.own())
                : Optional.empty();
        boolean waitedEnough = run.outage().hasLasted(MANIFESTS_PATIENCE);
        return term.archives()
                .call(location, archive -> {
                    try {
                        if (borrowing.isPresent()
                                && archive.contents()
                                                .newestAsOf(
                                                        borrowing.get().birth().source())
                                        > 0) {
                            claim.makeOn(archive);
                            borrowing.get().makeOn(archive);
                        }
                        if (job.kind() == JobKind.INCREMENTAL && schedule == Order.BY_OPERATOR) {
                            requireSoundFull(archive, oldest);
                        }
                        return markAndFindStart(archive, job, retained, leavesNoGap, waitedEnough, claim);
                    } catch (ArchiveException failure) {
                        throw ofSchedule == null ? failure : waitIfKeyChanged(archive, location, failure);
                    }
                })
                .whenComplete((_, failure) -> {
                    if (failure != null && ofSchedule != null) {
                        schedules.doubt(schedule);
                    }
                })
                .thenCompose(start -> askNodes(job)
                        .thenCompose(_ -> {
                            run.waitFor("every range's leader to tell the time");
                            return term.cluster().nowForBackup();
                        })
                        .thenApply(now -> job.with(plan(job, start, now)).in(Phase.WORKING)));
    }

    /** No backup has begun there since the repair, so all that it has are from before, whatever their times. */
    private CompletableFuture<?> lookAfterRepair(Location location) {
        String clusterId = term.cluster().clusterId();
        long oldest = term.leader().gcThreshold();
        return term.archives()
                .call(location, archive -> {
                    DestinationCheck.requireCollection(archive, location);
                    return archive.coverage().recentContents(clusterId, oldest).backups().stream()
                            .filter(backup -> backup.clusterId().equals(clusterId))
                            .mapToLong(BackupSummary::asOf)
                            .max()
                            .orElse(0);
                })
                .thenCompose(newest -> chains.noteLook(
                                location, newest, term.leader().changes())
                        .commit());
    }

    /** An operator who waits for the answer is told of any node that is set up wrongly. */
    private CompletableFuture<Void> askNodes(Job job) {
        Location location = job.order().collection();
        return job.order().schedule() == Order.BY_OPERATOR
                ? DestinationCheck.askAll(term.cluster(), term.leader(), location, job.name())
                : DestinationCheck.askMost(term.cluster(), term.leader(), location, job.name());
    }

    /** A schedule takes a new full by itself. */
    private void requireSoundFull(Archive archive, long oldestRetained) {
        if (archive.coverage().cover(term.cluster().clusterId(), oldestRetained).restsOnDoubtfulFull()) {
            throw ArchiveException.refused(
                    "the full that this incremental would build on may lack keys, or be followed by backups"
                            + " that do, since it is from before version 0.5.0. Take a full backup first");
        }
    }

    /** The schedule is about to take the new key, and its job takes it from there. */
    private ArchiveException waitIfKeyChanged(Archive archive, Location location, ArchiveException failure) {
        if (!Trouble.of(failure).fatal()) {
            return failure;
        }
        return archive.ownership()
                .keyChange(term.archives()::readKey)
                .<ArchiveException>map(change -> new SetupException(change.remedy(location.keyFile()), failure))
                .orElse(failure);
    }

    private CompletableFuture<Job> export(Job job, PhaseRun run) {
        CompletableFuture<Job> next = run.read(
                        times.portions(job.backup().selection()),
                        versions -> new Work.Export(
                                job.order().collection(),
                                job.name(),
                                versions,
                                Portion.expiredBy(job.backup().selection(), versions)))
                .thenApply(outcome -> job.with(outcome).in(Phase.FINISHING));
        failOnceDeleted(job, run, next);
        return next;
    }

    /** To a node, a folder that was deleted looks like a share that it has not mounted, so it would wait for ever. */
    private void failOnceDeleted(Job job, PhaseRun run, CompletableFuture<Job> next) {
        if (run.isStopped() || next.isDone()) {
            return;
        }
        Futures.delay(term.cluster().loop(), DELETION_CHECK_PERIOD)
                .thenCompose(_ -> {
                    Location location = expectedAt(job);
                    return run.outage().reason() == null || run.isStopped()
                            ? CompletableFuture.completedFuture(false)
                            : term.archives()
                                    .call(
                                            location,
                                            archive -> DestinationCheck.wasDeleted(archive, location, job.name()));
                })
                .whenComplete((deleted, failure) -> {
                    if (failure == null && deleted) {
                        next.complete(failed(job, DELETED).in(Phase.ENDED));
                    }
                    failOnceDeleted(job, run, next);
                });
    }

    /** The job's location, with the id of the collection that it began in, or that its schedule has since started there. */
    private Location expectedAt(Job job) {
        Location ofSchedule = schedules.locationOf(job.order().schedule());
        String id = ofSchedule == null || ofSchedule.id() == null ? job.backup().collectionId() : ofSchedule.id();
        return id == null ? job.order().collection() : job.order().collection().withId(id);
    }

    /** Runs on a worker. */
    private Start markAndFindStart(
            Archive archive, Job job, Retained retained, boolean leavesNoGap, boolean waitedEnough, Claim claim) {
        DestinationCheck.requireCollection(archive, job.order().collection());
        long start = job.kind() == JobKind.INCREMENTAL
                ? startOfIncremental(archive, job, retained)
                : startOfFull(archive, retained, leavesNoGap, waitedEnough);
        String collectionId = claim.makeOn(archive);
        archive.marks().mark(job.name());
        return new Start(collectionId, start);
    }

    /** No encrypted incremental can follow a plain one, so a schedule's first encrypted full holds the time between. Likewise a recovered cluster's first full. */
    private long startOfFull(Archive archive, Retained retained, boolean leavesNoGap, boolean waitedEnough) {
        if (!leavesNoGap) {
            return 0;
        }
        try {
            String clusterId = term.cluster().clusterId();
            Cover cover =
                    archive.coverage().cover(clusterId, retained.firstStartIn(archive, clusterId), retained.heldFrom());
            if (cover.newest() == 0 && retained.heldFrom() == 0) {
                return retained.recoveredAt();
            }
            return cover.followable() ? 0 : cover.unsavedAfter();
        } catch (ArchiveException failure) {
            if (!waitedEnough || Trouble.of(failure).fatal()) {
                throw failure;
            }
            // Only a full gets past a manifest that cannot be read. Later backups follow it, so it saves what is held.
            return retained.heldFrom();
        }
    }

    private long startOfIncremental(Archive archive, Job job, Retained retained) {
        String clusterId = term.cluster().clusterId();
        return job.order().schedule() == Order.BY_OPERATOR
                ? archive.coverage().parentForIncremental(clusterId).asOf()
                : archive.coverage()
                        .startForSchedule(clusterId, retained.firstStartIn(archive, clusterId), retained.heldFrom());
    }

    private BackupPlan plan(Job job, Start found, long now) {
        long start = found.after();
        long asOf = times.choose(job.order(), now);
        chains.requireNewest(job.order().collection(), now, job.order().schedule() != Order.BY_OPERATOR);
        long oldest = ledger.breaks().firstUsable(term.leader().gcThreshold());
        if (job.order().withHistory()) {
            long wholeSince = Math.max(ledger.breaks().start(), ledger.breaks().wholeSince(asOf));
            return found.plan(Kind.FULL_WITH_HISTORY, Math.min(Math.max(oldest, wholeSince), asOf), asOf);
        }
        if (job.kind() == JobKind.FULL) {
            return start > 0 && oldest <= start && start < asOf
                    ? found.plan(Kind.FULL_WITH_HISTORY, start, endOf(job, start, asOf))
                    : found.plan(Kind.FULL, asOf, asOf);
        }
        chains.requireFollowable(job.order().collection(), start, asOf);
        if (start < oldest) {
            throw new StillframeException(
                    ErrorCode.TOOOLD,
                    "the collection's newest backup is as of " + Timestamps.format(start)
                            + ", but the retained history starts at " + Timestamps.format(oldest)
                            + ". Take a full backup, and use a schedule or a longer history.retention");
        }
        if (asOf <= start && job.order().asOf() == JobCalls.NEWEST && start - asOf <= STAMP_LEAD_NANOS_MAX) {
            throw new StillframeException(
                    ErrorCode.UNAVAILABLE, "the cluster's time to pass that of the collection's newest backup");
        }
        if (asOf <= start) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "the collection already has a backup as of " + Timestamps.format(start)
                            + ". An incremental must end after that");
        }
        return found.plan(Kind.INCREMENTAL, start, endOf(job, start, asOf));
    }

    /** A schedule goes on from an early end at once. An operator would take it for the time that was asked for. */
    private long endOf(Job job, long start, long asOf) {
        if (job.order().schedule() == Order.BY_OPERATOR) {
            return asOf;
        }
        long end = endAtMerge(job, start, asOf);
        return times.earlyEnd(start, end).orElse(end);
    }

    /** An incremental that ran past a merged full's moment would be kept for as long as that full, with all its earlier changes. */
    private long endAtMerge(Job job, long start, long asOf) {
        return store.all().stream()
                .filter(other -> job.kind() == JobKind.INCREMENTAL
                        && other.kind() == JobKind.MERGE
                        && other.order().schedule() == job.order().schedule())
                .mapToLong(merge -> merge.order().asOf())
                .filter(moment -> start < moment && moment < asOf && times.mayEndAt(moment))
                .max()
                .orElse(asOf);
    }

    /** Gives the reason why the backup can never be complete, if there is one. */
    private CompletableFuture<Optional<Failure>> publish(Job job, PhaseRun run) {
        run.waitFor("the destination to store the manifest");
        BackupPlan plan = job.backup();
        Founding founding = term.leader().founding();
        BackupSpec spec = new BackupSpec(
                job.name(),
                term.cluster().clusterId(),
                plan.kind(),
                plan.shownFrom(),
                plan.asOf(),
                times.restoresDuring(plan.oldest(), plan.asOf()),
                // A full without ranges is known as one that may lack keys.
                plan.kind() == Kind.INCREMENTAL || plan.mayLackKeys()
                        ? inheritance.own()
                        : inheritance
                                .own()
                                .withRanges(RestoreRanges.startsIn(term.leader()))
                                .withSoundPast(founding.gated() ? !founding.predatesV06() : existedAt(plan.oldest())));
        List<Section> lists = store.summaries(job.id()).stream()
                .map(Summary::list)
                .map(Objects::requireNonNull)
                .toList();
        List<Piece> unlisted = Output.piecesOf(store.checkpointRows(job.id()).values());
        SplittableRandom random = new SplittableRandom(term.random().nextLong());
        Location location = expectedAt(job);
        boolean leavesTrace = term.cluster().has(Feature.REACH_NOTES);
        return term.archives().call(location, archive -> {
            if (DestinationCheck.wasDeleted(archive, location, job.name())) {
                return Optional.of(DELETED);
            }
            try {
                archive.publishInChain(spec, lists, unlisted, random);
                if (leavesTrace) {
                    archive.traces().noteListed(spec);
                }
                return Optional.empty();
            } catch (BackupRejected rejection) {
                // Files also look missing if the whole destination has just vanished, and that may pass.
                DestinationCheck.requireMark(archive, job.name());
                return Optional.of(new Failure(String.valueOf(rejection.getMessage()), true));
            }
        });
    }

    private Job failed(Job job, Failure failure) {
        Job failed =
                job.with(new JobOutcome(JobState.FAILED, term.time(), store.totals(job.id()), failure.reason(), null));
        return failure.sweeps() ? failed : failed.afterSweep();
    }

    /** Earlier releases did not date the founding, but did date their jobs. */
    private boolean existedAt(long timestamp) {
        return !term.leader().mayPrecedeFounding(timestamp)
                || store.all().stream().anyMatch(job -> job.startedAt() <= timestamp);
    }
}
