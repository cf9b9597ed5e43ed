package io.stillframe.backup.schedule;

import static java.util.Objects.requireNonNull;

import io.stillframe.access.AuditEvent;
import io.stillframe.access.AuditLog;
import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Contents;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.ReaderHolds;
import io.stillframe.archive.prune.Evidence;
import io.stillframe.archive.prune.Retention;
import io.stillframe.archive.prune.Surplus;
import io.stillframe.archive.prune.Tiers;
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
import io.stillframe.history.Branches;
import io.stillframe.meta.RunningTime;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Timestamps;
import io.stillframe.runtime.Futures;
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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * After each success, deletes the backups that no kept restore point needs, and what ended jobs left behind. Jobs are
 * matched with the collection by their backups' ids, never by its name, of which it may have many.
 */
final class Pruning {
    private static final String NOT_DELETED = "could not delete old backups: ";
    private static final int IDS_PER_EVENT = 40;
    private static final Duration CALL_OFF_WAIT = Duration.ofSeconds(5);

    /** Backups are named once they have outlasted {@code --keep} by this and by a quarter. A standby moves its hold each minute. */
    private static final Duration SURPLUS_GRACE = Duration.ofMinutes(2);

    /** One visit to a collection, and the reading back that it asks for. */
    private record Pass(CompletableFuture<Findings> visit, AtomicBoolean calledOff) {}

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
    private final Map<Long, Pass> running = new HashMap<>();

    Pruning(Term term, JobCoordinator coordinator, ScheduleStore store, Crews crews) {
        this.crews = crews;
        this.term = term;
        this.coordinator = coordinator;
        this.store = store;
    }

    void request(long schedule) {
        requested.add(schedule);
    }

    /**
     * Calls off the pass that is under way, if any, and asks for another. Completes once that pass can delete no more, unless
     * its destination hangs.
     */
    CompletableFuture<?> startOver(Schedule schedule) {
        request(schedule.id());
        surpluses.remove(schedule.id());
        Pass pass = running.get(schedule.id());
        if (pass == null) {
            return CompletableFuture.allOf();
        }
        pass.calledOff().set(true);
        return Futures.withTimeout(term.cluster().loop(), pass.visit().copy(), CALL_OFF_WAIT, "pruning")
                .handle((_, _) -> true);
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
            }
        }
    }

    /** One pass at a time for each schedule, so that a hung destination takes one worker and holds up no other. */
    void runIfDue(Schedule schedule, long drillFrom) {
        if (running.containsKey(schedule.id())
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
        long keepAsked = new Branches(clusterId, term.leader().settings().branches())
                .skippingRecoveries(
                        term.runningTime().before(lastSucceededAt(schedule), Duration.ofNanos(schedule.keepNanos())));
        long nowForHolds = term.runningTime().forExpiriesWithin(ReaderHolds.LIFETIME);
        // The next rounds, like a slow incremental, must have something to follow.
        long roundsFrom = schedule.continuous() ? store.reachOf(schedule).folded() : now;
        ReadBacks reading =
                readBacks.computeIfAbsent(schedule.id(), id -> new ReadBacks(term, crews.of(schedule), id, "pruning"));
        Evidence evidence = reading.evidence();
        String beingProved = store.proofsOf(schedule.id()).beingProved();
        boolean prunes = schedule.keepNanos() > 0 && !schedule.paused() && !store.isUnconfirmed(schedule.id());
        // The former owners' backups were made under this schedule's retention, unless it is a later one.
        boolean inherited = Borrowing.birthOf(term)
                .filter(birth -> schedule.createdAt() < birth.at())
                .isPresent();
        Tiers tiers = schedule.policy().tiers();
        RunningTime ages = term.runningTime();
        long neededNanos = schedule.keepNanos() == 0
                ? 0
                : Math.max(schedule.keepNanos(), tiers.span().toNanos());
        AtomicBoolean calledOff = new AtomicBoolean();
        CompletableFuture<Findings> visit = term.archives().call(schedule.location(), archive -> {
            Optional<Surplus> surplus = Optional.empty();
            DestinationCheck.requireCollection(archive, schedule.location());
            if (prunes) {
                long keepFrom = keepFrom(Math.min(keepAsked, Math.min(roundsFrom, drillFrom)), jobs, archive);
                Retention retention = new Retention(
                                clusterId, keepFrom, beingRestored(jobs), nowForHolds, beingProved, tiers, ages::ago)
                        .after(
                                inherited
                                        ? archive.deletions()
                                                .predecessorsOf(clusterId, saved -> keepsAsMuch(schedule, saved))
                                        : Set.of())
                        .sparing(archive.deletions().sparedTenuresOf(clusterId, saved -> keepsAsMuch(schedule, saved)));
                prune(schedule, archive, retention, evidence, calledOff);
                surplus = archive.deletions()
                        .surplus(retention, keepAsked - Math.max(SURPLUS_GRACE.toNanos(), schedule.keepNanos() / 4));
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
                    archive.deletions().whyFilesMayBeLost(contents, neededNanos, now),
                    surplus);
        });
        running.put(schedule.id(), new Pass(visit, calledOff));
        visit.whenComplete((findings, failure) -> {
                    troubles.remove(schedule.id());
                    if (failure == null) {
                        note(schedule.id(), findings);
                        if (evidence.wanted().isEmpty()) {
                            reading.spend();
                        }
                    } else if (!calledOff.get()) {
                        troubles.put(
                                schedule.id(), NOT_DELETED + Trouble.of(failure).reason());
                    }
                })
                // A pass that refused a damaged full may have asked for a newer one.
                .handle((_, _) -> evidence)
                .thenCompose(asked -> reading.supply(schedule.location(), asked))
                .whenComplete((more, failure) -> {
                    running.remove(schedule.id());
                    // A new pass, since other jobs may need the old backups by now.
                    if (failure == null && more) {
                        request(schedule.id());
                    }
                });
    }

    /** Whether it keeps all that a former owner's schedule for the collection kept. Without one, that kept everything. */
    private static boolean keepsAsMuch(Schedule schedule, Configuration former) {
        return former.schedules().stream()
                .map(saved -> Json.MAPPER.convertValue(saved, Schedule.class))
                .anyMatch(theirs -> theirs.location().isSameCollection(schedule.location())
                        && theirs.keepNanos() > 0
                        && schedule.keepNanos() >= theirs.keepNanos()
                        && schedule.policy().tiers().keepAllThat(theirs.policy().tiers()));
    }

    /** Ages count from then, or each new coordinator would prune more of a schedule whose runs all fail. */
    private long lastSucceededAt(Schedule schedule) {
        return coordinator.all().stream()
                .filter(job -> job.order().schedule() == schedule.id() && job.state() == JobState.COMPLETE)
                .mapToLong(job -> requireNonNull(job.outcome()).at())
                .reduce(schedule.lastSuccess(), Math::max);
    }

    /** Runs on a worker. A pass that fails may have deleted some. */
    private void prune(
            Schedule schedule, Archive archive, Retention retention, Evidence evidence, AtomicBoolean calledOff) {
        AuditLog log = term.cluster().auditLog();
        try {
            List<String> ids = archive.deletions().prune(retention, evidence, chosen -> {
                eventsOf(schedule, chosen).map(log::save).forEach(CompletableFuture::join);
                if (calledOff.get()) {
                    throw ArchiveException.refused("the schedule was altered");
                }
            });
            eventsOf(schedule, ids).forEach(start -> log.record(start.ended(null)));
        } catch (RuntimeException failure) {
            log.record(eventOf(schedule, List.of()).ended(failure));
            throw failure;
        }
    }

    private Stream<AuditEvent> eventsOf(Schedule schedule, List<String> ids) {
        return ids.stream().gather(Gatherers.windowFixed(IDS_PER_EVENT)).map(some -> eventOf(schedule, some));
    }

    private AuditEvent eventOf(Schedule schedule, List<String> ids) {
        String node = "node " + term.cluster().nodeId();
        return AuditEvent.deletion(
                "schedule:" + schedule.id(), node, schedule.location().uri(), ids);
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
