package io.stillframe.backup.schedule;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.Archive;
import io.stillframe.archive.KeyChange;
import io.stillframe.archive.ManifestScrub;
import io.stillframe.archive.chain.Cover;
import io.stillframe.archive.chain.Period;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BorrowedId;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.export.DestinationCheck;
import io.stillframe.backup.jobs.JobCoordinator;
import io.stillframe.backup.jobs.ledger.ChainsAfterRepair;
import io.stillframe.backup.jobs.save.Borrowing;
import io.stillframe.backup.jobs.state.Order;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Trouble;
import io.stillframe.history.Birth;
import io.stillframe.meta.Changes;
import io.stillframe.protocol.Timestamps;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a schedule's collection whenever its row is {@linkplain ScheduleStore#doubt in doubt}, and makes the row agree:
 * the key, where the unsaved history begins, and whether an incremental can start there. So no failure, lost answer or
 * backup by hand needs a rule of its own. Until the collection answers, the row and its hold stay as they are.
 */
final class Surveys {
    private static final Logger LOG = LoggerFactory.getLogger(Surveys.class);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(2);

    /** Long enough for a daily look at {@code status}. */
    private static final Duration GAP_NAMED_FOR = Duration.ofHours(25);

    /** Has no cover if the location must change first, or the schedule has no chain to keep. */
    private record Findings(Location location, @Nullable Cover cover, long newestSound, ManifestScrub scrub) {}

    private record Recovery(
            Optional<BorrowedId> loan,
            boolean lacksFirstMoment,
            @Nullable Period beforeFork) {}

    private final Term term;
    private final JobCoordinator coordinator;
    private final ScheduleStore store;
    private final HeldHistory held;
    private final ContinuousSchedules continuous;
    private final BorrowedFulls borrowed;
    private final SeenKeys seenKeys;
    private final Set<Long> running = new HashSet<>();
    private final Set<Long> withLoss = new HashSet<>();
    private final Set<Long> checkedForLostWrites = new HashSet<>();
    private final Set<Long> askedForFull = new HashSet<>();
    private final Map<Long, Boolean> lacksRecovery = new HashMap<>();
    private final Map<Long, Boolean> onDamage = new HashMap<>();
    private final Map<Long, Period> gaps = new HashMap<>();
    private final Map<Long, Period> gapsBeforeFork = new HashMap<>();
    private final Map<Long, String> keyIds = new HashMap<>();
    private final Map<Long, ManifestScrub> scrubs = new HashMap<>();

    Surveys(
            Term term,
            JobCoordinator coordinator,
            ScheduleStore store,
            HeldHistory held,
            ContinuousSchedules continuous,
            BorrowedFulls borrowed) {
        this.borrowed = borrowed;
        this.term = term;
        this.coordinator = coordinator;
        this.store = store;
        this.held = held;
        this.continuous = continuous;
        this.seenKeys = new SeenKeys(term, store);
    }

    /** One at a time for each schedule, so that a hung destination takes one worker and holds up no other. */
    void runIfDue(Schedule schedule) {
        long id = schedule.id();
        if (!held.hasLost(schedule)) {
            withLoss.remove(id);
        } else if (withLoss.add(id)) {
            // Backups by hand may have saved it.
            store.doubt(id);
        }
        if (running.contains(id) || !store.takeDoubt(id)) {
            return;
        }
        running.add(id);
        if (schedule.location().keyFile() != null) {
            // Without the key, since its id matters most when its file is gone.
            term.archives()
                    .call(
                            schedule.location().withKeyFile(null),
                            archive -> Optional.ofNullable(archive.ownership().keyId()))
                    .thenAccept(found -> found.ifPresent(keyId -> {
                        keyIds.put(id, keyId);
                        seenKeys.note(id, keyId);
                    }));
        }
        String clusterId = term.cluster().clusterId();
        long oldest = coordinator.ledger().breaks().firstUsable(term.leader().gcThreshold());
        long saved = store.reachOf(schedule).saved();
        long keptFrom = store.keptFrom(id);
        ManifestScrub last = scrubs.computeIfAbsent(id, _ -> new ManifestScrub(anyTimeOf(schedule), List.of()));
        ChainsAfterRepair.Snapshot lost = coordinator.chains().snapshotFor(schedule.location());
        lookAtRecovery(schedule);
        if (!lost.windows().isEmpty() && checkedForLostWrites.add(id)) {
            term.archives()
                    .call(
                            schedule.location(),
                            archive -> archive.noteLostWrites(lost.wronglyFollowedIn(archive, clusterId)))
                    .whenComplete((noted, failure) -> {
                        if (failure != null || !noted) {
                            checkedForLostWrites.remove(id);
                        }
                    });
        }
        term.archives()
                .call(
                        schedule.location(),
                        archive -> survey(archive, schedule, clusterId, oldest, keptFrom, lost, last))
                .thenAccept(findings -> adopt(schedule, saved, findings))
                .exceptionallyCompose(failure -> {
                    // A refusal lasts, and the next run will report it.
                    if (!Trouble.of(failure).fatal()) {
                        store.doubt(id);
                    }
                    return Futures.delay(term.cluster().loop(), RETRY_PAUSE).thenAccept(_ -> {});
                })
                .whenComplete((_, _) -> running.remove(id));
    }

    /** Whether the newest full is borrowed, and whether the cluster's first moment and its source's last are saved. */
    private void lookAtRecovery(Schedule schedule) {
        long opened = coordinator.ledger().breaks().recoveredAt();
        if (opened == 0 && Borrowing.birthOf(term).isEmpty()) {
            return;
        }
        String clusterId = term.cluster().clusterId();
        Optional<Birth> recent = Borrowing.birthOf(term)
                .filter(birth -> schedule.createdAt() == 0
                        && schedule.incremental() != null
                        && !schedule.paused()
                        && term.time() - birth.at() < GAP_NAMED_FOR.toNanos());
        term.archives()
                .call(
                        schedule.location(),
                        archive -> new Recovery(
                                archive.loans().newestOf(clusterId),
                                opened > 0 && !archive.coverage().covers(clusterId, opened),
                                recent.map(birth -> gapBefore(birth, archive, clusterId))
                                        .orElse(null)))
                .thenAccept(found -> {
                    Schedule present = store.find(schedule.id());
                    if (present != null && present.lastSuccess() == schedule.lastSuccess()) {
                        borrowed.note(schedule, found.loan());
                        lacksRecovery.put(schedule.id(), found.lacksFirstMoment());
                        gapsBeforeFork.compute(schedule.id(), (_, _) -> found.beforeFork());
                    }
                });
    }

    /** Runs on a worker. A source that has crashed in a switchover, or whose schedule was paused, has not saved its last writes. */
    private static @Nullable Period gapBefore(Birth birth, Archive archive, String clusterId) {
        if (archive.coverage().covers(birth.source(), birth.asOf())) {
            return null;
        }
        OptionalLong last = archive.view().newestRestorable(birth.source(), birth.asOf());
        return last.isEmpty() || last.getAsLong() == birth.asOf()
                ? null
                : new Period(last.getAsLong(), Math.max(birth.asOf(), birth.at()), clusterId);
    }

    /** That of the key which opens the collection, once it has been read. */
    @Nullable
    String keyId(Schedule schedule) {
        return keyIds.get(schedule.id());
    }

    Optional<String> keyChange(Schedule schedule) {
        return seenKeys.warning(schedule);
    }

    /** Names a period that the schedule should have saved, and no longer can. */
    Optional<String> warning(Schedule schedule) {
        if (held.hasLost(schedule)) {
            return Optional.of(
                    schedule + " leaves a gap after "
                            + Timestamps.toInstant(store.reachOf(schedule).saved())
                            + ": that history outlasted history.max-hold, or a disk was nearly full. It goes on from a full backup");
        }
        return Optional.ofNullable(gaps.get(schedule.id()))
                .filter(gap -> wasScheduledAt(gap.from(), schedule))
                .or(() -> gapAroundRecovery(schedule))
                .filter(gap ->
                        term.time() - gap.to() < GAP_NAMED_FOR.toNanos() && gap.to() > store.keptFrom(schedule.id()))
                .map(gap -> schedule + " has a gap: no moment between " + Timestamps.toInstant(gap.from()) + " and "
                        + Timestamps.toInstant(gap.to()) + " can be restored");
    }

    private Optional<Period> gapAroundRecovery(Schedule schedule) {
        Period before = gapsBeforeFork.get(schedule.id());
        Optional<Period> after = gapAfterRecovery(schedule);
        return before == null
                ? after
                : Optional.of(new Period(before.from(), after.orElse(before).to(), before.clusterId()));
    }

    /** For a schedule that came from the former cluster, the time before this one's backups begin. */
    private Optional<Period> gapAfterRecovery(Schedule schedule) {
        long opened = schedule.createdAt() == 0 && schedule.incremental() != null
                ? coordinator.ledger().breaks().recoveredAt()
                : 0;
        if (opened == 0 || !lacksRecovery.getOrDefault(schedule.id(), false)) {
            return Optional.empty();
        }
        return coordinator.all().stream()
                .filter(job -> job.kind().isBackup()
                        && job.state() == JobState.COMPLETE
                        && job.order().collection().isSameCollection(schedule.location()))
                .map(job -> job.backup().oldest())
                .min(Long::compare)
                .filter(first -> first > opened)
                .map(first -> new Period(opened, first, term.cluster().clusterId()));
    }

    /** Whether this schedule, or one that it replaces, had begun by then. Backups by hand may have gaps between them. */
    private boolean wasScheduledAt(long time, Schedule schedule) {
        return time >= schedule.createdAt()
                || coordinator.all().stream()
                        .anyMatch(job -> job.kind().isBackup()
                                && job.order().schedule() != Order.BY_OPERATOR
                                && job.startedAt() <= time
                                && job.order().collection().isSameCollection(schedule.location()));
    }

    /** What is wrong with the newest manifest that is known to be bad, or else with the newest chain. */
    Optional<String> damage(Schedule schedule) {
        return Optional.ofNullable(scrubs.get(schedule.id()))
                .flatMap(scrub -> scrub.damage().stream().findFirst())
                .or(() -> Optional.of(
                                "its newest backups build on a damaged one, and need a new full. See `backup list`")
                        .filter(_ -> onDamage.getOrDefault(schedule.id(), false)));
    }

    /** Where a term's scrub begins, so that short terms do not all check the same manifests. */
    private long anyTimeOf(Schedule schedule) {
        return schedule.createdAt() + term.random().nextLong(Math.max(1, term.time() - schedule.createdAt()));
    }

    /** A scrub that fails, as on a full share, must not keep the schedule from mending its chain. The next goes on. */
    private static ManifestScrub scrubAfter(ManifestScrub last, Archive archive, String clusterId) {
        try {
            return archive.coverage().scrub(clusterId, last.reached());
        } catch (ArchiveException failure) {
            LOG.info("Could not check a collection's old manifests: {}", failure.getMessage());
            return last;
        }
    }

    /** Runs on a worker. */
    private Findings survey(
            Archive archive,
            Schedule schedule,
            String clusterId,
            long oldestRetained,
            long keptFrom,
            ChainsAfterRepair.Snapshot lost,
            ManifestScrub last) {
        Location location = schedule.location();
        String id = archive.ownership().collectionId();
        // A lost identity is written again with a new id. The schedule's own backup shows that it is the same
        // collection.
        if (id != null
                && !id.equals(location.id())
                && archive.list().stream()
                        .anyMatch(backup ->
                                backup.clusterId().equals(clusterId) && backup.asOf() == schedule.lastSuccess())) {
            return new Findings(location.withId(id), null, 0, last);
        }
        DestinationCheck.requireCollection(archive, location);
        Optional<KeyChange> change =
                archive.ownership().keyChange(term.archives()::readKey).filter(KeyChange::atHand);
        if (change.isPresent()) {
            return new Findings(location.withKeyFile(requireNonNull(change.get().keyFile())), null, 0, last);
        }
        // A new schedule follows the backups that are there.
        boolean isNew = schedule.lastSuccess() == 0;
        if (isNew && schedule.incremental() == null) {
            return new Findings(location, null, 0, last);
        }
        archive.ownership().requireMayWrite(clusterId);
        long firstStart = archive.coverage()
                .firstWanted(clusterId, lost.firstStartIn(archive, clusterId, oldestRetained), keptFrom);
        Cover cover = archive.coverage().cover(clusterId, firstStart, schedule.heldFrom());
        long newestSound = archive.coverage().newestSound(clusterId, cover.newest());
        // A share that went away meanwhile would look like a collection without backups.
        DestinationCheck.requireCollection(archive, location);
        return new Findings(
                location,
                isNew && !cover.followable() ? null : cover,
                newestSound,
                scrubAfter(last, archive, clusterId));
    }

    private void adopt(Schedule asked, long savedBefore, Findings findings) {
        Schedule schedule = store.find(asked.id());
        if (schedule == null || term.leader().ended().isDone()) {
            return;
        }
        scrubs.put(schedule.id(), findings.scrub());
        if (!schedule.location().equals(asked.location())
                || schedule.lastSuccess() != asked.lastSuccess()
                || schedule.coveredTo() != asked.coveredTo()
                || schedule.chained() != asked.chained()) {
            store.doubt(schedule.id());
        } else if (!findings.location().equals(schedule.location())) {
            store.move(schedule, findings.location());
        } else if (findings.cover() != null) {
            adopt(
                    schedule,
                    findings.cover(),
                    findings.newestSound() < findings.cover().newest());
            continuous.noteRestorable(schedule.id(), savedBefore, findings.newestSound());
        }
    }

    private void adopt(Schedule schedule, Cover cover, boolean restsOnDamage) {
        onDamage.put(schedule.id(), restsOnDamage);
        Schedule next = schedule.lastSuccess() == 0 ? schedule.withSuccess(cover.newest()) : schedule;
        if (schedule.incremental() != null) {
            next = next.withChained(cover.followable());
            if (cover.unsavedAfter() > 0) {
                next = next.withCoveredTo(cover.unsavedAfter(), term.time());
            }
            // Nothing holds history for a new schedule, so the backup that it was to follow may be out of reach by now.
            if (schedule.lastSuccess() == 0 && held.hasLost(next)) {
                store.doubt(schedule.id());
                return;
            }
            gaps.compute(schedule.id(), (_, _) -> cover.lastGap());
        }
        // Once a term for each need, so that a full that fails is not tried again and again.
        if (!restsOnDamage && !cover.restsOnDoubtfulFull()) {
            askedForFull.remove(schedule.id());
        } else if (coordinator.unfinishedOf(schedule.id()).stream().noneMatch(job -> job.kind() == JobKind.FULL)
                && askedForFull.add(schedule.id())) {
            next = next.with(JobKind.FULL, next.full().dueAt(term.time()));
        }
        if (!next.equals(schedule)) {
            // The rounds do not go back to an earlier gap, which is for the next incremental to fill.
            Changes changes = store.putReach(
                    schedule, store.reachOf(schedule), term.leader().changes());
            held.put(next, changes).commit();
        }
    }
}
