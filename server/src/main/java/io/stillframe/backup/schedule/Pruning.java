package io.stillframe.backup.schedule;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Contents;
import io.stillframe.archive.format.ReaderHolds;
import io.stillframe.archive.prune.Evidence;
import io.stillframe.archive.prune.Keep;
import io.stillframe.archive.prune.Past;
import io.stillframe.archive.prune.Retention;
import io.stillframe.archive.prune.RetentionRule;
import io.stillframe.archive.prune.Steward;
import io.stillframe.archive.prune.Surplus;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.continuous.OpeningIds;
import io.stillframe.backup.export.DestinationCheck;
import io.stillframe.backup.jobs.JobCoordinator;
import io.stillframe.backup.jobs.save.Borrowing;
import io.stillframe.backup.jobs.state.BackupPlan;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.Phase;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.readback.ReadBacks;
import io.stillframe.backup.work.Trouble;
import io.stillframe.protocol.Timestamps;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * After each success, deletes the backups that no kept restore point needs, and what ended jobs left behind. Jobs are
 * matched with the collection by their backups' ids, never by its name, of which it may have many.
 */
final class Pruning {
    private static final String NOT_DELETED = "could not delete old backups: ";

    /** Backups are named once they have outlasted {@code --keep} by this and by a quarter. A standby moves its hold each minute. */
    private static final Duration SURPLUS_GRACE = Duration.ofMinutes(2);

    /** What a pass found out about the collection. */
    private record Findings(
            @Nullable String collectionId,
            Collection<String> damaged,
            @Nullable String whyNothingIsFreed,
            @Nullable String whyFilesMayBeLost,
            Optional<Surplus> surplus) {}

    private final Term term;
    private final JobCoordinator coordinator;
    private final ScheduleStore store;
    private final Crews crews;
    private final Set<Long> requested = new HashSet<>();
    private final Map<Long, String> troubles = new HashMap<>();
    private final Map<Long, ReadBacks> readBacks = new TreeMap<>();
    private final Map<Long, Surplus> surpluses = new HashMap<>();
    private final Set<Long> running = new HashSet<>();
    private final DeletionPermits permits;

    /** Those that a pass has wanted, for the next. */
    private final Map<Long, DeletionPermit> granted = new HashMap<>();

    Pruning(Term term, JobCoordinator coordinator, ScheduleStore store, Crews crews, DeletionPermits permits) {
        this.permits = permits;
        this.crews = crews;
        this.term = term;
        this.coordinator = coordinator;
        this.store = store;
    }

    void request(long schedule) {
        requested.add(schedule);
    }

    /** For a schedule with another retention. */
    void startOver(Schedule schedule) {
        request(schedule.id());
        surpluses.remove(schedule.id());
    }

    /** The schedule as the rule of retention needs it. */
    Steward stewardOf(Schedule schedule) {
        boolean isNew = Borrowing.birthOf(term)
                .filter(birth -> schedule.createdAt() >= birth.at())
                .isPresent();
        return new Steward(
                term.cluster().clusterId(),
                coordinator.configuration(),
                schedule.location().uri(),
                isNew);
    }

    /** What the last pass could not do, or found damaged. */
    List<String> troubles(Schedule schedule) {
        ReadBacks reading = readBacks.get(schedule.id());
        String trouble = reading == null || reading.trouble() == null
                ? troubles.get(schedule.id())
                : NOT_DELETED + reading.trouble();
        return Stream.concat(
                        Stream.ofNullable(trouble),
                        Stream.ofNullable(surpluses.get(schedule.id()))
                                .map(surplus -> "keeps backups past --keep, back to "
                                        + Timestamps.toInstant(surplus.since()).truncatedTo(ChronoUnit.SECONDS) + " ("
                                        + TimeUnit.NANOSECONDS.toHours(term.time() - surplus.since())
                                        + " hours ago), because " + surplus.cause()))
                .toList();
    }

    /** Stops reading for the schedules that have been dropped. */
    void forgetDropped() {
        for (long id : List.copyOf(readBacks.keySet())) {
            if (store.find(id) == null) {
                requireNonNull(readBacks.remove(id)).close();
                troubles.remove(id);
                surpluses.remove(id);
                granted.remove(id);
            }
        }
    }

    /** One pass at a time for each schedule, so that a hung destination takes one worker and holds up no other. */
    void runIfDue(Schedule schedule, long drillFrom) {
        if (running.contains(schedule.id())
                || coordinator.unfinished().stream().anyMatch(job -> mayNeedAnyBackup(job, schedule))
                || !requested.remove(schedule.id())) {
            return;
        }
        List<Job> jobs = coordinator.unfinished();
        Set<String> abandoned = coordinator.abandonedNames();
        Set<Long> savedLoads = schedule.continuous()
                ? coordinator.loadsOverBy(store.reachOf(schedule).saved())
                : Set.of();
        String clusterId = term.cluster().clusterId();
        long now = term.time();
        long succeededAt = lastSucceededAt(schedule);
        long nowForHolds = term.runningTime().forExpiriesWithin(ReaderHolds.LIFETIME);
        // The next rounds, like a slow incremental, must have something to follow.
        long roundsFrom = schedule.continuous() ? store.reachOf(schedule).folded() : now;
        ReadBacks reading =
                readBacks.computeIfAbsent(schedule.id(), id -> new ReadBacks(term, crews.of(schedule), id, "pruning"));
        Evidence evidence = reading.evidence();
        String beingProved = store.proofsOf(schedule.id()).beingProved();
        Keep keep = keepOf(schedule);
        Steward steward = stewardOf(schedule);
        DeletionPermit permit = keep.prunes() && permits.mayPrune(schedule) ? permitFor(schedule) : null;
        CompletableFuture<Findings> visit = term.archives().call(schedule.location(), archive -> {
            Optional<Surplus> surplus = Optional.empty();
            DestinationCheck.requireCollection(archive, schedule.location());
            if (permit != null) {
                Past past = archive.deletions().pastOf(clusterId, steward.configuration());
                Retention asked = new RetentionRule(keep, past, steward).inCollection(succeededAt, now);
                Retention retention = asked.withJobs(
                        keepFrom(Math.min(roundsFrom, drillFrom), jobs, archive), beingRestored(jobs), beingProved);
                archive.deletions().prune(retention, evidence, permit);
                surplus = archive.deletions()
                        .surplus(retention, asked.keepFrom() - Math.max(SURPLUS_GRACE.toNanos(), keep.nanos() / 4));
            }
            archive.merges().sweep(nowForHolds);
            if (!abandoned.isEmpty() || !savedLoads.isEmpty()) {
                archive.deletions().unfinished().stream()
                        .filter(id -> abandoned.contains(id)
                                || OpeningIds.jobOf(id, clusterId)
                                        .filter(savedLoads::contains)
                                        .isPresent())
                        .forEach(archive.deletions()::discard);
            }
            archive.deletions().deletePlainLeftovers(clusterId);
            // Last, since it fails for as long as some file may not be deleted.
            archive.deletions().finishDeleting();
            // Without pruning a collection grows for ever.
            Contents contents = schedule.keepNanos() > 0
                    ? archive.contents()
                    : archive.coverage().recentContents(clusterId, now);
            return new Findings(
                    archive.ownership().collectionId(),
                    contents.warnings(),
                    schedule.keepNanos() > 0 ? archive.deletions().whyDeletesFreeNothing() : null,
                    archive.deletions().whyFilesMayBeLost(contents, keep.neededNanos(), now),
                    surplus);
        });
        running.add(schedule.id());
        visit.whenComplete((findings, failure) -> {
                    troubles.remove(schedule.id());
                    if (failure == null) {
                        note(schedule.id(), findings);
                        if (evidence.isSpent()) {
                            reading.spend();
                        }
                    } else if (permit == null || !permit.isWithdrawn()) {
                        troubles.put(
                                schedule.id(), NOT_DELETED + Trouble.of(failure).reason());
                    }
                })
                .handle((_, _) -> evidence)
                // A pass that refused a damaged full may have asked for a newer one.
                .thenCompose(asked -> afterUse(schedule, permit)
                        .thenCombine(reading.supply(schedule.location(), asked), Boolean::logicalOr))
                .whenComplete((more, failure) -> {
                    running.remove(schedule.id());
                    // A new pass, since other jobs may need the old backups by now.
                    if (failure == null && more) {
                        request(schedule.id());
                    }
                });
    }

    private static Keep keepOf(Schedule schedule) {
        return new Keep(schedule.keepNanos(), schedule.policy().tiers());
    }

    private DeletionPermit permitFor(Schedule schedule) {
        DeletionPermit earlier = granted.remove(schedule.id());
        // It withdraws one that was granted under other options.
        permits.advance();
        return earlier != null && !earlier.isWithdrawn()
                ? earlier
                : permits.issue(schedule, schedule.location(), Pruning::keepOf, () -> {});
    }

    private CompletableFuture<Boolean> afterUse(Schedule schedule, @Nullable DeletionPermit permit) {
        if (permit == null) {
            return completedFuture(false);
        }
        return permits.afterUse(permit).thenApply(inForce -> {
            if (inForce) {
                granted.put(schedule.id(), permit);
            }
            return inForce;
        });
    }

    /** Ages count from then, or each new coordinator would prune more of a schedule whose runs all fail. */
    private long lastSucceededAt(Schedule schedule) {
        return coordinator.all().stream()
                .filter(job -> job.order().schedule() == schedule.id() && job.state() == JobState.COMPLETE)
                .mapToLong(job -> requireNonNull(job.outcome()).at())
                .reduce(schedule.lastSuccess(), Math::max);
    }

    private void note(long id, Findings findings) {
        surpluses.compute(id, (_, _) -> findings.surplus().orElse(null));
        if (findings.whyNothingIsFreed() != null) {
            troubles.put(id, "frees no space: " + findings.whyNothingIsFreed());
        }
        if (findings.whyFilesMayBeLost() != null) {
            troubles.put(id, "may lose backups: " + findings.whyFilesMayBeLost());
        }
        findings.damaged().stream().findFirst().ifPresent(damage -> troubles.put(id, "found that " + damage));
        Schedule schedule = store.find(id);
        if (schedule != null
                && schedule.location().id() == null
                && findings.collectionId() != null
                && term.leader().isLeading()) {
            store.save(schedule.withLocation(schedule.location().withId(findings.collectionId())));
        }
    }

    /** A job that is preparing has yet to say which backups it reads or follows. */
    private static boolean mayNeedAnyBackup(Job job, Schedule schedule) {
        return job.phase() == Phase.PREPARING
                && (job.kind() == JobKind.RESTORE
                        || (job.kind() == JobKind.INCREMENTAL
                                && job.order().collection().isSameCollection(schedule.location())));
    }

    /** A slow incremental must still have something to follow when it completes. One without a plan may need any backup. */
    private static long keepFrom(long asked, List<Job> jobs, Archive archive) {
        return jobs.stream()
                .filter(job -> isIncrementalInto(archive, job))
                .mapToLong(job -> job.plan() instanceof BackupPlan plan ? plan.oldest() : 0)
                .reduce(asked, Math::min);
    }

    private static boolean isIncrementalInto(Archive archive, Job job) {
        return job.kind() == JobKind.INCREMENTAL && archive.marks().hasStarted(job.name());
    }

    private static Set<String> beingRestored(List<Job> jobs) {
        return jobs.stream().flatMap(job -> job.chain().stream()).collect(Collectors.toSet());
    }
}
